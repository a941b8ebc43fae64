"""`recover` with no backup takes down a serving ring, if one host cannot reach the new loader.

`--tail` cuts the last host, and not the head. The control has the same cut, and keeps the store.
"""

import shutil
import sys
import time

from desk import behind_relay
from rig import CONTROL, main


def scenario(rig):
    near, far = ("h1", "h2") if "--tail" in sys.argv else ("h2", "h1")
    rig.boot(hosts=(near,))
    relay, folder = behind_relay(rig)
    rig.node("agent", far, folder=folder)
    rig.joined(3)
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    rig.stop("loader", 9)
    relay.cut()
    if not CONTROL:
        shutil.rmtree(rig.state("loader"))
        rig.run("recover", "--state-dir", rig.state("loader"))
    rig.start("loader")
    rig.joined(2)
    time.sleep(10)
    rig.answer()
    if not CONTROL:
        print(rig.run("recover", "--yes").stdout)
    time.sleep(15)
    status, body = rig.ask()
    return status != 200, f"the ring served with {far} cut off from the loader; now: {status} {body.get('error')}"


main(scenario)
