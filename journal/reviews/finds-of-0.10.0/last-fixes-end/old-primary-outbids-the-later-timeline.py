"""The primary's machine crashes, and the other two crash just after the failover.

The old primary and the third machine return with sound disks, and the new primary stays away.
After 30 s it starts with an empty folder, as the manual says. The control keeps its disk.
"""

import contextlib
import os
import shutil
import threading
import time

import psycopg

from rig import CONTROL, Broken, main
from stores import MACHINES, Store, isolate


def commit(store, value, seconds):
    """Every value that the store has after this one, or None."""
    found, end = [], time.monotonic() + seconds

    def keep_trying():
        options = {"connect_timeout": 2, "target_session_attrs": "read-write", "autocommit": True}
        while not found and time.monotonic() < end:
            with contextlib.suppress(psycopg.Error), psycopg.connect(store.url, **options) as link:
                link.execute("CREATE TABLE IF NOT EXISTS t (n int)")
                link.execute("INSERT INTO t VALUES (%s)", [value])
                found.append({n for (n,) in link.execute("SELECT n FROM t")})
                return
            time.sleep(0.1)

    thread = threading.Thread(target=keep_trying, daemon=True)
    thread.start()
    thread.join(seconds)
    return found[0] if found else None


def scenario(rig):
    store = Store(rig)
    commit(store, 1, 30)
    first = store.primary()
    store.kill(first)
    if not commit(store, 2, 90):
        raise Broken("no failover")
    second = store.primary()
    [third] = set(MACHINES) - {first, second}
    for machine in third, second:
        store.kill(machine)
    began = time.monotonic()
    for machine in first, third:
        store.start(machine)
    time.sleep(30)
    if not CONTROL:
        shutil.rmtree(store.disk(second) / "postgres")
    store.start(second)
    values = commit(store, 3, int(os.environ.get("PATIENCE", "120")))
    print(third, "said:", rig.log(f"postgres-{third}").splitlines()[-1])
    seen = f"after {time.monotonic() - began:.0f} s the store has {values}: {store.view()}"
    return values != {1, 2, 3}, seen


isolate()
main(scenario)
