#!/usr/bin/env python3
"""After a gateway's reboot, switching off a drained ring's hosts, as the guide allows, makes `load` fail for a day.

The gateway is killed, and starts with another boot id. With --control it keeps its boot id.
With --removed an amendment removes the ring, and its hosts are stopped once that command has returned.
With --clean the gateway is stopped cleanly before its reboot.
"""

import signal
import sys

from boots import rebooted
from rig import CONTROL, Broken, main
from scene import model, plan, start_loader, tell

TABLES, RINGS = "[reload]\nplace_s = 15", {"east": ["h1", "h2"], "west": ["h3", "h4"]}


def scenario(rig):
    start_loader(rig)
    for name in "h1", "h2", "h3", "h4":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(5)
    first, second, rings = model(rig, 1), model(rig, 2), RINGS
    rig.run("load", plan(rig, "first", first, rings, TABLES))
    rig.stop("gw1", signal.SIGTERM if "--clean" in sys.argv else signal.SIGKILL)
    argv = [rig.exe, *rig.commands["gw1"]]
    rig.spawn("gw1", argv if CONTROL else rebooted(rig, argv))
    rig.answer()
    rig.joined(5)
    if "--removed" in sys.argv:
        rings = {"east": RINGS["east"]}
        done = tell(rig, "load", plan(rig, "smaller", first, rings, TABLES), "--amend")
    else:
        done = tell(rig, "drain", "--ring", "west")
    if done.returncode:
        raise Broken("the ring was not taken out")
    for name in RINGS["west"]:
        rig.processes[name].terminate()
    for name in RINGS["west"]:
        rig.stop(name)
    done = tell(rig, "load", plan(rig, "second", second, rings, TABLES))
    if done.returncode and "complete by itself" not in done.stderr:
        raise Broken("the load failed for another reason")
    return bool(done.returncode), f"the load exits with {done.returncode}"


main(scenario)
