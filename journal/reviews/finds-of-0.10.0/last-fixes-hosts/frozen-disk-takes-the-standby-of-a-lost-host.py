"""One host's disk is frozen, and it serves on. 25 s later the other host is lost. One standby.

Needs root and a loop device. --control leaves the disk sound.
"""

import time

import disks
import rig as rigs


def scenario(rig):
    folder = disks.mount(rig, "h2")
    rig.boot(hosts=("h1", "h2", "h3"))
    rig.run("load", rig.plan("one", 1, standby=["h3"]))
    clients = disks.Clients(rig, count=1)
    clients.during(3)
    if not rigs.CONTROL:
        disks.sh(f"fsfreeze -f {folder}")
    try:
        print("before the loss:", clients.during(25))
        rig.stop("h1")
        time.sleep(15)
        ends, problems = clients.during(30), disks.problems(rig)
    finally:
        disks.sh(f"fsfreeze -u {folder}", check=False)
    return 200 not in ends, f"15 to 45 s after the loss: {ends} {problems}"


rigs.main(scenario)
