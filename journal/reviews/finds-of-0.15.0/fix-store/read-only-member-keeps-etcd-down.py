#!/usr/bin/env python3
"""After a blackout, the member of etcd that went down last has a disk that is read-only, as after errors in its file system.

The other two are sound.

With --first that member is the one that went down first. With --control no disk is read-only.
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
        path = rig.state(victim)
        m.sh(f"mount --bind {path} {path}; mount -o remount,bind,ro {path}")
        rig.cleanups.append(lambda: m.sh(f"umount -l {path}"))
    for name in m.MEMBERS:
        rig.start(name)
    began = time.monotonic()
    while time.monotonic() < began + 75:
        if (problems := rig.problems()) is not None and "store_down" not in problems:
            if m.reuse(rig, keys) == {422: 5}:
                return False, f"the store was back after {time.monotonic() - began:.0f} s, with every key"
        time.sleep(1)
    m.say([rig.log(name)[-300:] for name in ("m1", victim)])
    without = ["store", "start", rig.root / "store" / m.MEMBERS[others[0]], "--without", m.MEMBERS[victim]]
    said = rig.run(*without, check=False, cluster=False).stderr.strip()
    return True, f"after 75 s: {rig.problems()}; `store start --without` says: {said}"


main(scenario)
