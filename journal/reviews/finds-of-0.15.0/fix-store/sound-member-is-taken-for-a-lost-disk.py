#!/usr/bin/env python3
"""One member's etcd crashes in three separate incidents, and serves well in between. Its disk is sound.

In each incident a second member restarts, so the store starts cold. In the last one that second
member returns on an old disk, and the third had been away for some seconds.
With --control only the last incident happens. It needs root.
"""

import os
import shutil
import signal
import time

import machines as m
from rig import CONTROL, Broken, main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))

    def crash_etcd():
        os.kill(m.family(rig.processes["m1"].pid)[1], signal.SIGKILL)

    def whole():
        m.confirm_keys(rig, 2)
        time.sleep(5)
        wait_for("three members", lambda: rig.problems() == {}, 90)

    whole()
    run = 0
    for _ in range(0 if CONTROL else 8):
        seen = len(rig.log("m1"))
        rig.stop("m2", signal.SIGKILL)
        crash_etcd()
        rig.start("m2")
        time.sleep(2)
        whole()
        said = rig.log("m1")[seen:]
        run = run + 1 if "starting cold" in said and "starting warm" not in said and "as a new member" not in said else 0
        m.say("the store is whole again; m1 was in the first pair", run, "times in a row")
        if run == 2:
            break
    if run < 2 and not CONTROL:
        raise Broken("m1 was not in the first pair twice in a row")
    rig.stop("m2", signal.SIGKILL)
    time.sleep(0.3)
    shutil.copytree(rig.state("m2"), old := rig.root / "old")
    rig.start("m2")
    whole()
    rig.stop("m3", signal.SIGKILL)
    keys = m.confirm_keys(rig, 8)
    rig.stop("m2", signal.SIGKILL)
    crash_etcd()
    time.sleep(0.3)
    shutil.rmtree(rig.state("m2"))
    old.rename(rig.state("m2"))
    rig.start("m2")
    rig.start("m3")
    time.sleep(25)
    problems = wait_for("a loader", rig.status) and rig.problems()
    statuses = m.reuse(rig, keys)
    m.say([line[-60:] for line in rig.log("m1").splitlines() if "starting cold" in line or "starting warm" in line or "as a new member" in line])
    return statuses != {422: 8}, f"{problems}; confirmed keys, with another prompt, got {dict(statuses)}"


main(scenario)
