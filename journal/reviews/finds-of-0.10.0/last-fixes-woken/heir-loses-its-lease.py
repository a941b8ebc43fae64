"""The primary's PostgreSQL member dies while its etcd, the leader, is paused. etcd wakes at the
heir's first commit, and ends every lease. REVOKE=1 ends them through etcd's API instead, for exact
timing. The control waits 6 s first. A bug is a lost commit, or 30 s without one."""
import os, signal, time
from rig import CONTROL, main, wait_for
from scene import Writer, lead_etcd
from stores import MACHINES, Store, isolate, send

def scenario(rig):
    store = Store(rig)
    writer = Writer(store)
    for turn in range(2):
        old = store.primary()
        other = next(m for m in MACHINES if m != old)
        lead_etcd(store, old)
        send(asleep := store.pids(old, ["etcd"]), signal.SIGSTOP)
        store.kill(old, ["postgres"])
        time.sleep(1)
        writer.commits()
        time.sleep(6 * CONTROL)
        began = time.monotonic()
        if os.environ.get("REVOKE"):
            for lease in store.ask(other, 7479, "/v3/lease/leases", {})["leases"]:
                store.ask(other, 7479, "/v3/lease/revoke", lease)
        send(asleep, signal.SIGCONT)
        time.sleep(35)
        gap = writer.gap(began)
        print(time.strftime("%T"), "gap", gap, store.view(), flush=True)
        store.start(old)
        lost = writer.lost()
        if lost or gap > 30:
            return True, f"no commit for {gap} s, lost {lost}"
        wait_for("a whole store", store.whole, 90, 0.5)
    return False, "nothing lost"

isolate()
main(scenario)
