#!/usr/bin/env python3
"""A slow `load --hold` starts a canary's weights again after a later, confirmed `unload` of that canary.

With --control the operator ends the canary with `abort`, and the slow command is refused.
"""

import time

from order import RING, command, reading, scene
from rig import CONTROL, Broken, main
from scene import label, plan, tell


def scenario(rig):
    server = scene(rig)
    second = plan(rig, "second", f"{server.url}/v2", RING)
    server.go.set()
    rig.run("load", second, "--hold", "5%", "--label", "step-2")
    server.go.clear()
    slow = command(rig, "slow", "load", second, "--hold", "50%", "--label", "step-2")
    reading(server)
    if tell(rig, *(["abort"] if CONTROL else ["unload", 2])).returncode:
        raise Broken("the canary was not ended")
    server.go.set()
    print("the slow command exits with", slow.wait(120), rig.log("slow")[-400:])
    time.sleep(2)
    tell(rig, "history")
    count = [label(rig) for _ in range(40)].count("step-2")
    return count > 0, f"{count} of 40 new requests get the weights that were ended"


main(scenario)
