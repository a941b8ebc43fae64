#!/usr/bin/env python3
"""A gateway's log is late, but the ring's first host has logged the same bills, so the export has them.

Then the disks of the loader and of the log's three holders are destroyed. The gateway, which is no holder, is there for
the recovery, which follows the manual. Its receipt moves the exported requests into the next period.
--control: the gateway is back before the export. --old: all runs on 0.14.0.
"""
import shutil
import sys
import time

import acts
import books
from rig import CONTROL, RINGSERVE, Broken, main


def scenario(rig):
    acts.boot(rig)
    acts.look(rig)
    books.crash(rig, "loader")  # Only so that the gateway has a stretch that is not booked. A cut link does the same.
    sent = acts.ask(rig, "gw2", 10)
    time.sleep(1)
    books.crash(rig, "gw2")
    rig.start("loader")
    if CONTROL:
        rig.start("gw2")
        time.sleep(8)
    acts.accept_all(rig)
    first = acts.tokens(acts.export(rig, 0, t1 := acts.moment()))
    if not CONTROL:
        rig.start("gw2")
    time.sleep(8)
    second = acts.tokens(acts.export(rig, t1, t2 := acts.moment()))
    print("holders:", rig.status()["holders"])
    if (first, second) != (sent, 0) or "gw2" in str(rig.status()["holders"]):
        raise Broken(f"the exports have {first} and {second} tokens")

    for name in "loader", "h1", "h2", "gw1":
        books.destroy(rig, name)
    for name in "loader", "h1", "h2", "gw1":
        shutil.rmtree(rig.state(name))
    shutil.copytree(rig.backup, rig.state("loader"))
    for name in "loader", "h1", "h2", "gw1":
        rig.start(name)
    acts.recover(rig, "--yes")
    acts.accept_all(rig)
    again = [acts.tokens(acts.export(rig, *period)) for period in ((0, t1), (t1, t2))]
    return again != [first, second], f"clients got {sent} tokens; the exports had {[first, second]}, and now have {again}"


main(scenario, acts.OLD if "--old" in sys.argv else RINGSERVE)
