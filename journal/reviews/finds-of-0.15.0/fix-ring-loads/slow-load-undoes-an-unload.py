#!/usr/bin/env python3
"""A load that was overtaken by a later load starts the model again after a confirmed `unload`.

A trainer's load of step-2 is reading a slow source. An operator loads step-3, and then unloads the
model. The source answers. With --control there is no unload, and the call is refused. With
--only-unload there is no load of step-3.
"""

import sys
import threading
import time

from order import RING, command, reading, scene
from rig import CONTROL, Broken, healthy, main
from scene import call, label, plan, tell


def scenario(rig):
    server = scene(rig)
    if "--command" in sys.argv:
        second = plan(rig, "second", f"{server.url}/v2", RING)
        wait = command(rig, "slow", "load", second, "--label", "step-2").wait
    else:
        fields = {"weights": f"{server.url}/v2", "label": "step-2", "next": True}
        (thread := threading.Thread(target=call, args=(rig, "load"), kwargs=fields)).start()
        wait = thread.join
    reading(server)
    last = 1
    if "--only-unload" not in sys.argv:
        last = rig.json("load", plan(rig, "third", f"{server.url}/v3", RING), "--label", "step-3")["generation"]
    if not CONTROL and tell(rig, "unload", last).returncode:
        raise Broken("the unload failed")
    server.go.set()
    wait(120)
    time.sleep(15)
    tell(rig, "history")
    answers = label(rig, wait=False)
    return answers == "step-2", f"step-2 was asked for first; a new request now gets {answers}"


main(scenario)
