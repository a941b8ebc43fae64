#!/usr/bin/env python3
"""etcd's disks and two loaders are lost. One of those is rebuilt, and the other's address stays silent.

`recover` must copy the third loader's log. With --control the silent one is off, so its port refuses. It needs root.
"""

import signal
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    keys = m.confirm_keys(rig, 8)
    time.sleep(2)
    if CONTROL:
        m.wipe(rig, ["l2"])
    else:
        rig.processes["l2"].send_signal(signal.SIGSTOP)
    m.wipe(rig, lost := [*m.MEMBERS, "l1"])
    for name in lost:
        rig.start(name)
    wait_for("the loss to show", lambda: "store_lost" in (rig.problems() or ()), 90)
    rig.joined(3)
    for _ in range(2):
        began = time.monotonic()
        code, said = m.attempt(rig, "recover", "--yes", seconds=70)
        m.say(f"{time.monotonic() - began:.0f} s", code, repr(said))
        if code == 0:
            statuses = m.reuse(rig, keys)
            return statuses != {422: 8}, f"keys got {dict(statuses)}"
    print(rig.log("l1")[-2500:], rig.log("l3")[-1000:])
    return True, f"`recover` never succeeds: {rig.problems()}"


main(scenario)
