"""After a blackout of the store, a replica that is still replaying its log lets a staler one lead.

One replica misses the last few seconds (its link to the primary drops packets). A load and a key
are confirmed by the other two. All three machines are killed, and no disk is lost or put back.
The two replicas return, the stale one first. The trigger: the fresh one's disk takes READ_MS (5)
for each read, as with a cold cache, so that its replay lasts some seconds. The control has the same
faults and a quick disk. Needs root, nft, cc, etcd and the extra `replicated`.
"""

import os
import subprocess
import threading
import time
import uuid

from rig import CONTROL, Broken, main, wait_for
from stores import ADDRESS, MACHINES, Store, boot, isolate, send, sh

SLOW = """
#define _GNU_SOURCE
#include <unistd.h>
#include <sys/syscall.h>
ssize_t pread(int f, void *b, size_t n, off_t at) { usleep(US); return syscall(SYS_pread64, f, b, n, at); }
"""


def traffic(rig, seconds):
    end, done = time.monotonic() + seconds, []

    def client():
        while time.monotonic() < end:
            key = uuid.uuid4().hex
            done.append(rig.ask(prompt=key[:6], headers={"Idempotency-Key": key}, max_tokens=1)[0])

    threads = [threading.Thread(target=client) for _ in range(8)]
    [each.start() for each in threads]
    [each.join() for each in threads]
    return done.count(200)


def scenario(rig):
    slow, delay = rig.root / "slow.so", int(1000 * float(os.environ.get("READ_MS", 5)))
    subprocess.run(["cc", "-shared", "-fPIC", f"-DUS={delay}", "-xc", "-", "-o", slow], input=SLOW, text=True, check=True)
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    second = rig.plan("b", 2)
    print("requests answered:", traffic(rig, float(os.environ.get("TRAFFIC_S", 45))))
    primary = store.primary()
    fresh, stale = (each for each in MACHINES if each != primary)
    nft = f"nsenter -t {store.holders[stale].pid} -n nft"
    sh(f"{nft} 'table inet cut {{ chain in {{ type filter hook input priority 0; ip saddr {ADDRESS[primary]} tcp sport 7432 drop; }}; }}'")
    saved = rig.json("load", second)["generation"]
    if rig.ask(headers={"Idempotency-Key": "last"})[0] != 200:
        raise Broken("the last key was not answered")
    send([pid for each in MACHINES for pid in store.pids(each)], 19)
    for each in MACHINES:
        store.kill(each)
    sh(f"{nft} delete table inet cut")
    print(f"generation {saved} is on {primary} (the primary) and {fresh}, and not on {stale}; all are killed")

    store.start(stale)
    store.start(fresh, ("etcd",))
    wait_for("the old lock to end", lambda: store.view() and all(m == stale and s == "running" for m, _, s in store.view()), 120, 1)
    if not CONTROL and delay:
        rig.env["LD_PRELOAD"] = str(slow)
    store.start(fresh)
    wait_for("the member", lambda: store.pids(fresh, ("postgres",)))
    rig.env.pop("LD_PRELOAD", None)
    leads = wait_for("a primary", lambda: store.having("/primary"), 150)[0]
    print("promoted:", leads)
    store.start(primary)
    wait_for("the whole store", store.whole, 240, 1)
    rig.joined(3)
    time.sleep(5)
    problems = [each["text"] for each in rig.status()["problems"] if each["kind"] == "halted"]
    loads = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    return saved not in loads, f"{leads} leads, and all three are in step again; the journal's loads are {loads}, of [1, {saved}]; {problems}"


isolate()
main(scenario)
