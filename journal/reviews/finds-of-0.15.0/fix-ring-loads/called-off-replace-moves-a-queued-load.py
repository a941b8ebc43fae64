#!/usr/bin/env python3
"""A `replace` that fails, and moves nothing, still moves a queued `--next` load to the bad host, so that load fails.

With --control there is no `replace`, and the same host dies.
"""

import os
import signal
import time

from order import RING, command, scene
from rig import CONTROL, Broken, main
from scene import call, label, must, plan, tell

TABLES = "[reload]\nplace_s = 20"


def scenario(rig):
    server = scene(rig, ("h1", "h2", "h3"), tables=TABLES)
    code = [503]

    def hook(request):
        is_tensor = request.path.endswith("safetensors") and request.headers["Range"] != "bytes=0-0"
        return code[0] if is_tensor and "/v2/" in request.path else 0

    server.hook = hook
    rig.run("load", plan(rig, "second", f"{server.url}/v2", {"east": ["h1"]}, "[reload]\nplace_s = 200"), "--no-wait")
    third = plan(rig, "third", f"{server.url}/v3", RING, TABLES)
    last = rig.json("load", third, "--next", "--no-wait", "--label", "step-3")["generation"]
    rig.processes["h3"].send_signal(signal.SIGSTOP)
    if not CONTROL:
        replace = command(rig, "replace", "replace", "h2", "--with", "h3")
        time.sleep(3)
    rig.stop("h3", signal.SIGKILL)
    if not CONTROL:
        print("replace:", replace.wait(100), rig.log("replace"))
    code[0] = 0
    status, _ = call(rig, "wait", generation=last, seconds=int(os.environ.get("PATIENCE_S", 100)))
    print(rig.run("status", check=False).stdout)
    tell(rig, "history")
    return status != 200, f"the queued load, whose plan names h1 and h2, got {status}; {label(rig)} answers"


main(scenario)
