"""The store waits for its last primary, which alone has a load, as the manual says.

That member returns with a sound disk, but the other two cannot dial its PostgreSQL port for 60 s.
The control leaves that cut out.
"""

import signal
import time

from rig import CONTROL, main, wait_for
from stores import ADDRESS, MACHINES, Store, boot, family, isolate, send, sh


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    primary = store.primary()
    stale, lagging = others = [each for each in MACHINES if each != primary]

    def rule(how):
        for each in [] if CONTROL else others:
            to = f"to {ADDRESS[primary]} ipproto tcp dport 7432"
            sh(f"nsenter -t {store.holders[each].pid} -n ip rule {how} {to} blackhole")

    plan = rig.plan("b", 2)
    data = store.disk(stale) / "postgres" / "data"
    send(server := family(int((data / "postmaster.pid").read_text().split()[0])), signal.SIGSTOP)
    sh(f"cp -a {data} {rig.root}/snapshot")
    send(server, signal.SIGCONT)
    send(store.pids(lagging, ("postgres",)), signal.SIGSTOP)
    rig.run("load", plan, "--no-wait")
    for each in primary, stale, lagging:
        store.kill(each, ("postgres",))
    sh(f"mv {data} {rig.root}/lost; mv {rig.root}/snapshot {data}")
    for each in others:
        store.start(each)

    def logs(text, machines):
        return any(text in rig.log(f"postgres-{each}") for each in machines)

    wait_for("the store to wait", lambda: logs("which may have commits", others), 90)
    print("waiting:", store.view())
    rule("add")
    store.start(primary)
    time.sleep(60)
    print("then:", store.view())
    rule("del")
    wait_for("a loader", rig.status, 60, 2)
    time.sleep(3)
    saved = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    wiped = logs("so it copies the primary", [primary])
    return 2 not in saved, f"{primary} wiped itself: {wiped}; the journal has the loads {saved}"


isolate()
main(scenario)
