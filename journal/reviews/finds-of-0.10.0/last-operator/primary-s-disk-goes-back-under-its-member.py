"""The primary crashes and restarts on older files, while `ringserve store postgres` runs on.

Both replicas' members are down for 15 s meanwhile, with their disks intact. Two switches of the log
stand for 32 MB of traffic since the copy, and `--young-copy` leaves them out. The control restarts
the primary's whole member on those older files. Run it with the project's Python.
"""

import signal
import sys
import time

import psycopg
from rig import CONTROL, main
from ringserve.loader.replicated.roles import login
from stores import ADDRESS, MACHINES, Store, boot, family, isolate, send, sh


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    primary = store.primary()
    away = [each for each in MACHINES if each != primary]
    data = store.disk(primary) / "postgres" / "data"
    postmaster = int((data / "postmaster.pid").read_text().split()[0])
    send(server := family(postmaster), signal.SIGSTOP)
    sh(f"cp -a {data} {rig.root}/snapshot")
    send(server, signal.SIGCONT)
    with psycopg.connect(login(ADDRESS[primary], store.folder / ADDRESS[primary])) as server:
        for _ in range(0 if "--young-copy" in sys.argv else 2):
            server.execute("SELECT pg_switch_wal()")
            time.sleep(1)
    rig.run("load", rig.plan("b", 2))
    time.sleep(8)
    if store.primary() != primary:
        raise RuntimeError("the primary has changed")
    for each in away:
        store.kill(each, ("postgres",))
    if CONTROL:
        store.kill(primary, ("postgres",))
    send(member := store.pids(primary, ("postgres",)), signal.SIGSTOP)
    send(set(member) & set(family(postmaster)), signal.SIGKILL)
    sh(f"mv {data} {rig.root}/lost; mv {rig.root}/snapshot {data}")
    send(member, signal.SIGCONT)
    store.start(primary)
    time.sleep(15)
    for each in away:
        store.start(each)
    end = time.monotonic() + 120
    while not rig.status():
        if time.monotonic() > end:
            return True, f"the store takes no commit after 120 s: {store.view()}"
        time.sleep(3)
    time.sleep(5)
    saved = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    return 2 not in saved, (
        f"{primary} led, and now {store.view()}; the journal has the loads {saved}; "
        f"{rig.status()['problems'][:1]}"
    )


isolate()
main(scenario)
