#!/usr/bin/env python3
"""0.14.0 bills a late log in the open period. The cluster is upgraded, and later loses every copy of its store.

--present: the late nodes are there for the recovery. Otherwise they return after the loss was accepted.
--damaged: no upgrade, but the late nodes' receipts are damaged while they restart.
--control: the cluster is on the new release from the start. --old: it stays on 0.14.0.
"""
import sys
import time

import acts
import books
from rig import CONTROL, RINGSERVE, main

NODES = "gw2", "h3"


def scenario(rig):
    acts.boot(rig, rings=acts.APART)
    acts.ask(rig, "gw2", 1)
    acts.look(rig)
    books.crash(rig, "loader")
    sent = acts.ask(rig, "gw2", 10)
    time.sleep(1)
    for name in NODES:
        books.crash(rig, name)
    rig.start("loader")
    acts.accept_all(rig)
    first = acts.tokens(acts.export(rig, 0, t1 := acts.moment()))
    for name in NODES:
        rig.start(name)
    time.sleep(8)
    print("first export:", first, "open period:", acts.tokens(acts.look(rig, "--since", t1, "--by", "tenant")))
    rig.exe = rig.exe if "--old" in sys.argv else RINGSERVE
    for name in list(rig.processes):
        rig.stop(name)
        if "--damaged" in sys.argv and name in NODES:
            (rig.state(name) / "usage/log/receipts").write_bytes(bytes(64))
        rig.start(name)
    time.sleep(15)
    absent = [] if "--present" in sys.argv else NODES
    acts.lose_the_store(rig, absent)
    acts.accept_all(rig)
    for name in absent:
        rig.start(name)
    time.sleep(8)
    acts.accept_all(rig)
    again, later = acts.export(rig, 0, t1), acts.export(rig, t1, acts.moment())
    print(*later["accepted_gaps"], sep="\n")
    return acts.tokens(later) < sent, (
        f"clients got {sent + 10} tokens; the first export had {first}, and now has {acts.tokens(again)}; "
        f"the next has {acts.tokens(later)}"
    )


main(scenario, RINGSERVE if CONTROL or "--damaged" in sys.argv else acts.OLD)
