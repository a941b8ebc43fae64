"""The store's members are upgraded in turn, and the primary's machine is lost half-way.

RINGSERVE_OLD is 0.9.0. It shows only if the upgraded replica wins the lock, so repeat it.
The control upgrades both replicas first.
"""

import os
import time

from rig import CONTROL, RINGSERVE, main, wait_for
from stores import MACHINES, Store, attempt, boot, isolate


def scenario(rig):
    rig.exe = os.environ["RINGSERVE_OLD"]
    store = Store(rig)
    rig.exe = RINGSERVE
    primary = store.primary()
    heir, other = (each for each in MACHINES if each != primary)
    for machine in (heir, other) if CONTROL else (heir,):
        store.stop(machine, ("postgres",))
        store.start(machine)
        time.sleep(5)
        wait_for("the store", store.whole, 90, 0.5)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    store.kill(primary)
    began, code = time.monotonic(), None
    while code != 0 and time.monotonic() < began + 90:
        code, words = attempt(rig, "unload", 1, seconds=20)
    waits = [
        line for line in rig.log(f"postgres-{heir}").splitlines() if "may have commits" in line
    ]
    return code != 0, (
        f"after {time.monotonic() - began:.0f} s unload exits {code}: {words!r}; "
        f"{store.view()}; {waits[-1:]}"
    )


isolate()
main(scenario)
