#!/usr/bin/env python3
"""After a blackout, the member of etcd that went down last has a damaged file. The other two are sound.

With --control nothing is damaged. With --first the damaged member is the one that went down first.
It needs root.
"""

import signal
import sys
import time

import machines as m
from rig import CONTROL, main, wait_for

m.isolate()


def scenario(rig):
    m.boot(rig, m.replicated(rig))
    rig.run("load", rig.plan("a", 1))
    keys = m.confirm_keys(rig, 5)
    last = wait_for("etcd's leader", lambda: m.etcd_leader(rig))
    others = [name for name in m.MEMBERS if name != last]
    rig.stop_all(others, signal.SIGKILL)
    time.sleep(0.7)  # The loader's next heartbeat reaches only this member.
    rig.stop(last, signal.SIGKILL)
    time.sleep(0.5)
    victim = others[0] if "--first" in sys.argv else last
    if not CONTROL:
        path = rig.state(victim) / "etcd/data/member/snap/db"
        with path.open("r+b") as file:
            file.write(bytes(8192))
    for name in m.MEMBERS:
        rig.start(name)
    began = time.monotonic()
    while time.monotonic() < began + 120:
        if (problems := rig.problems()) is not None and "store_down" not in problems:
            if m.reuse(rig, keys) == {422: 5}:
                return False, f"the store was back after {time.monotonic() - began:.0f} s, with every key"
        time.sleep(1)
    without = ["store", "start", rig.root / "store" / m.MEMBERS[others[0]], "--without", m.MEMBERS[victim]]
    said = rig.run(*without, check=False, cluster=False).stderr.strip()
    return True, f"after 120 s: {rig.problems()}; `store start --without` says: {said}"


main(scenario)
