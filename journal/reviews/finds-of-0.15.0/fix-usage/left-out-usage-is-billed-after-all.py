#!/usr/bin/env python3
"""A gateway and its ring are absent from a recovery. It returns after the loss was accepted, and its exported usage is rightly left out.

The loader's disk then fails, before the ledger has logged that. The holders have the whole log.
--failover: the store is PostgreSQL, and the loader is only stopped. A standby loader takes over.
--control: the loader's disk fails 15 s later.
"""
import shutil
import sys
import time

import acts
import books
from rig import CONTROL, main, wait_for

FAILOVER = "--failover" in sys.argv


def scenario(rig):
    if FAILOVER:
        acts.postgres(rig)
    acts.boot(rig, rings=acts.APART, loaders=("loader", "standby")[: 1 + FAILOVER])
    sent = acts.ask(rig, "gw2", 10)
    first = acts.tokens(acts.export(rig, 0, t1 := acts.moment()))
    owed = acts.ask(rig, "gw2", 1)
    time.sleep(6)
    acts.lose_the_store(rig, absent=["gw2", "h3"])
    if FAILOVER:
        rig.node("loader", "standby")
    acts.accept_all(rig)
    acts.look(rig)  # Any report closes the time before it.
    time.sleep(12)
    receipts = rig.state("gw2") / "usage/log/receipts"
    was = receipts.read_bytes()
    rig.start("gw2")
    wait_for("gw2 to be told of its late log", lambda: receipts.read_bytes() != was, step=0.02)
    time.sleep(15 * CONTROL)
    if FAILOVER:
        rig.stop("loader")
    else:
        books.crash(rig, "loader")
        shutil.rmtree(rig.state("loader"))
        rig.start("loader")
    time.sleep(12)
    acts.accept_all(rig)
    later = acts.export(rig, t1, acts.moment())
    print(*later["accepted_gaps"], sep="\n")
    return acts.tokens(later) > owed, (
        f"clients got {sent} tokens before the first export, and {owed} after it; the first export has {first}, and the next {acts.tokens(later)}"
    )


main(scenario)
