#!/usr/bin/env python3
"""`ringserve load` that is still reading its weights undoes a later `load --amend`.

The first command loads step-2 on h1 and h2, from a slow source. The second moves h2's stage to h3
and exits with 0. With --control the second is a plain `load` of the same plan, and the first is refused.
"""

from order import RING, command, reading, scene
from rig import CONTROL, Broken, main
from scene import hosts_in_use, plan, tell


def scenario(rig):
    server = scene(rig, ("h1", "h2", "h3"))
    slow = command(rig, "slow", "load", plan(rig, "second", f"{server.url}/v2", RING))
    reading(server)
    moved = plan(rig, "moved", f"{server.url}/v1", {"east": ["h1", "h3"]})
    if tell(rig, "load", moved, *([] if CONTROL else ["--amend"])).returncode:
        raise Broken("the later command failed")
    server.go.set()
    code = slow.wait(120)
    print(rig.log("slow"))
    hosts = hosts_in_use(rig)
    return "h2" in hosts, f"the later command left h2; the earlier exited with {code}, and stages run on {hosts}"


main(scenario)
