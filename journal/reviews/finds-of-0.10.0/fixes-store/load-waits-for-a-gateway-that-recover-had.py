"""Every node is in contact at a recovery. Later one gateway is down, and the loader restarts.

With `--stop` the gateway is stopped in order. The control does not restart the loader.
"""

import signal
import sys
import time

from restoring import restore
from rig import CONTROL, Broken, main


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "nightly")
    restore(rig, "nightly", 4)
    if absent := rig.json("recover", "--yes")["absent"]:
        raise Broken(f"absent: {absent}")
    time.sleep(5)
    rig.answer("gw2")
    rig.stop("gw2", signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
    if not CONTROL:
        rig.stop("loader")
        rig.start("loader")
        rig.joined(3)
    began = time.monotonic()
    done = rig.run("load", rig.plan("b", 2), "--timeout", 100, check=False)
    said = (done.stderr + done.stdout).strip().splitlines()[-2:]
    return done.returncode != 0, (
        f"after {time.monotonic() - began:.0f} s load exits {done.returncode}: {said}; "
        f"{rig.status()['problems']}"
    )


main(scenario)
