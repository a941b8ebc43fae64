"""After a blackout, the last primary's disk lacks a load that its Patroni had yet to note.

Pausing that Patroni stretches the second between two notes. The control keeps the primary's disk.
"""

import signal
import time
from pathlib import Path

from rig import CONTROL, main, wait_for
from stores import MACHINES, Store, boot, family, isolate, send, sh


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    second = rig.plan("b", 2)
    primary = store.primary()
    data = store.disk(primary) / "postgres" / "data"
    server = family(int((data / "postmaster.pid").read_text().split()[0]))
    member = store.pids(primary, ("postgres",))
    send([member[0], *(p for p in member if b"patroni" in Path(f"/proc/{p}/cmdline").read_bytes())], signal.SIGSTOP)
    send(server, signal.SIGSTOP)
    sh(f"cp -a {data} {rig.root}/snapshot")
    send(server, signal.SIGCONT)
    rig.run("load", second)
    send([pid for machine in MACHINES for pid in store.pids(machine)], signal.SIGSTOP)
    for machine in MACHINES:
        store.kill(machine)
    if not CONTROL:
        sh(f"mv {data} {rig.root}/lost; mv {rig.root}/snapshot {data}")
    began = time.monotonic()
    for machine in MACHINES:
        store.start(machine, ("etcd",))
    store.start(primary)
    time.sleep(12)  # Its replicas are slower to start.
    for machine in MACHINES:
        store.start(machine)
    wait_for("a loader", rig.status, 150, 1)
    took = time.monotonic() - began
    time.sleep(5)
    saved = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    problems = rig.status()["problems"][:2]
    return 2 not in saved, f"after {took:.0f} s the journal has the loads {saved}; {problems}"


isolate()
main(scenario)
