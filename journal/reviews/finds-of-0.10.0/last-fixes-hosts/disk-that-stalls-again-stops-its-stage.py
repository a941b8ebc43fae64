"""A host's ext4 keeps stalling, and answers for a few milliseconds in between.

Its stage must serve on in every stall. Needs root and a loop device.
With --control it answers for 0.2 s each time.
"""

import fcntl
import os
import random
import time

import disks
import rig as rigs

FREEZE, THAW = 0xC0045877, 0xC0045878


def scenario(rig):
    folder = disks.mount(rig, "h2")
    rig.boot()
    rig.run("load", rig.plan("one", 1))
    clients = disks.Clients(rig, tokens=10)
    clients.during(3)
    disk = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(disk, FREEZE, 0)
    try:
        for stall in range(1, 121):
            time.sleep(0.8)
            if not clients.during(0.7) and not clients.during(10):
                return True, f"no answer for 11 s in stall {stall}: {disks.problems(rig)}"
            fcntl.ioctl(disk, THAW, 0)
            time.sleep(0.2 if rigs.CONTROL else random.uniform(0, 0.004))
            fcntl.ioctl(disk, FREEZE, 0)
    finally:
        fcntl.ioctl(disk, THAW, 0)
        os.close(disk)
        print("thawed:", clients.during(3))
        clients.stop()
    return False, f"it served through {stall} stalls"


rigs.main(scenario)
