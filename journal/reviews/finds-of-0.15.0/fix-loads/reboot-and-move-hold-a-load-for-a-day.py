#!/usr/bin/env python3
"""After a gateway's reboot and a planned move of a ring, `load` fails for a day, though every node is up.

The gateway is killed, and starts with another boot id. With --control it keeps its boot id.
By default a ring of one host gets `replace`. With --amend, an amendment moves both hosts of a ring.
With --stop-old the replaced host is killed once `replace` has returned.
With --addresses nothing moves, but both agents come back on other ports, as after a power cut with new addresses.
"""

import signal
import sys

from boots import rebooted
from rig import CONTROL, Broken, main
from scene import model, plan, start_loader, tell

TABLES = "[reload]\nplace_s = 15"


def scenario(rig):
    start_loader(rig)
    before, after = (["h1"], ["h2"])
    if "--amend" in sys.argv:
        before, after = ["h1", "h2"], ["h3", "h4"]
    if "--addresses" in sys.argv:
        before = after = ["h1", "h2"]
    hosts = sorted({*before, *after})
    for name in hosts:
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(len(hosts) + 1)
    first, second = model(rig, 1), model(rig, 2)
    rig.run("load", plan(rig, "first", first, {"east": before}, TABLES))
    rig.stop("gw1", signal.SIGKILL)
    if "--addresses" in sys.argv:
        for name in ("loader", *hosts):
            rig.stop(name, signal.SIGKILL)
        rig.start("loader")
        for name in hosts:
            del rig.addresses[name]
            rig.node("agent", name)
    argv = [rig.exe, *rig.commands["gw1"]]
    rig.spawn("gw1", argv if CONTROL else rebooted(rig, argv))
    rig.answer()
    rig.joined(len(hosts) + 1)
    if "--amend" in sys.argv:
        rig.run("load", plan(rig, "moved", first, {"east": after}, TABLES), "--amend")
    elif before != after:
        rig.run("replace", "h1", "--with", "h2")
        if "--stop-old" in sys.argv:
            rig.stop("h1", signal.SIGKILL)
    rig.answer()
    done = tell(rig, "load", plan(rig, "second", second, {"east": after}, TABLES))
    tell(rig, "status")
    if done.returncode and "complete by itself" not in done.stderr:
        raise Broken("the load failed for another reason")
    return bool(done.returncode), f"with every node up, the load exits with {done.returncode}"


main(scenario)
