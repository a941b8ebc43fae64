"""A replica's server crashes and restarts on older files, while `ringserve store postgres` runs on.

The other replica was cut off during a load, and the primary is then lost. The control restarts the
whole member on those older files.
"""

import signal
import time

from rig import CONTROL, main, wait_for
from stores import MACHINES, Store, boot, family, isolate, send, sh


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    primary = store.primary()
    stale, lagging = (each for each in MACHINES if each != primary)
    store.cut(lagging)
    wait_for("one replica", lambda: lagging not in (m for m, _, _ in store.view()), 90, 1)
    data = store.disk(stale) / "postgres" / "data"
    postmaster = int((data / "postmaster.pid").read_text().split()[0])
    send(server := family(postmaster), signal.SIGSTOP)
    sh(f"cp -a {data} {rig.root}/snapshot")
    send(server, signal.SIGCONT)
    rig.run("load", rig.plan("b", 2))
    time.sleep(8)
    store.kill(primary)
    if CONTROL:
        store.kill(stale, ("postgres",))
    send(member := store.pids(stale, ("postgres",)), signal.SIGSTOP)
    send(set(member) & set(family(postmaster)), signal.SIGKILL)
    sh(f"mv {data} {rig.root}/lost; mv {rig.root}/snapshot {data}")
    send(member, signal.SIGCONT)
    store.start(stale)
    store.heal(lagging)
    end, status = time.monotonic() + 100, None
    while not status and time.monotonic() < end:
        time.sleep(5)
        status = rig.status()
    if not status:
        waits = [line for line in rig.log(f"postgres-{stale}").splitlines() if "may have" in line]
        return False, f"the store waits: {store.view()}; {waits[-1:]}"
    time.sleep(5)
    saved = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    return 2 not in saved, f"the journal has the loads {saved}; {rig.status()['problems'][:1]}"


isolate()
main(scenario)
