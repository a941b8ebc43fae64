#!/usr/bin/env python3
"""A trainer's checkpoint that fails, or is rolled back, undoes an operator's confirmed amendment.

step-2 is saved, and its hosts are fetching it. The operator amends the plan that `plan show` prints:
the standby h3 gives way to h4, `drain_s` and `queue_s` are set. The command's result is noted. Then step-2's files
are gone (404), so it fails. With --rollback the trainer cancels it instead. With --control the
amendment comes before the checkpoint.
"""

import sys
import time

from order import RING, scene
from rig import CONTROL, Broken, main
from scene import call, must, plan, tell

TABLES = "[reload]\ndrain_s = 77\n[limits]\nqueue_s = 33"


def scenario(rig):
    server = scene(rig, ("h1", "h2", "h3", "h4"), standby=["h3"])
    code = [503]

    def hook(request):
        is_tensor = request.path.endswith("safetensors") and request.headers["Range"] != "bytes=0-0"
        return code[0] if is_tensor and "/v2/" in request.path else 0

    def amend(step):
        amended = plan(rig, "amended", f"{server.url}/v{step}", RING, TABLES, standby=["h4"])
        if tell(rig, "load", amended, "--amend", "--no-wait").returncode:
            raise Broken("the amendment failed")

    server.hook = hook
    if CONTROL:
        amend(1)
    saved = must(rig, "load", weights=f"{server.url}/v2", label="step-2", next=True)
    time.sleep(2)
    if not CONTROL:
        amend(2)
    if "--rollback" in sys.argv:
        saved = must(rig, "rollback")
    else:
        code[0] = 404
    call(rig, "wait", generation=saved["generation"])
    tell(rig, "history")
    shown = rig.run("plan", "show").stdout
    print(shown)
    lost = [each for each in ('"h4"', "drain_s = 77", "queue_s = 33") if each not in shown]
    return bool(lost), f"of the amendment, the plan in force lacks {lost}"


main(scenario)
