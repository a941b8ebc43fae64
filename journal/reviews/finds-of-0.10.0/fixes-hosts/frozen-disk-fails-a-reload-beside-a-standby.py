"""One host's disk freezes under load, in a ring with a standby. A reload should complete."""

import time

from disks import Clients, mount, sh
from rig import CONTROL, main

SETTINGS = "load_s = 0\nbatch_ms = 2\nrow_us = 1.0"


def scenario(rig):
    folder = mount(rig, "h2")
    rig.boot(hosts=("h1", "h2", "h3"))
    rig.run("load", rig.plan("a", 1, standby=["h3"], settings=SETTINGS))
    plan = rig.plan("b", 2, standby=["h3"], settings=SETTINGS)
    clients = Clients(rig)
    clients.during(2)
    try:
        if not CONTROL:
            sh(f"fsfreeze -f {folder}")
        clients.during(6)
        began = time.monotonic()
        done = rig.run("load", plan, "--keep-hosts", "--timeout", 35, check=False)
        took = time.monotonic() - began
    finally:
        sh(f"fsfreeze -u {folder}", check=False)
    return bool(done.returncode), f"exit {done.returncode} in {took:.0f} s: {done.stderr[-500:]}"


main(scenario)
