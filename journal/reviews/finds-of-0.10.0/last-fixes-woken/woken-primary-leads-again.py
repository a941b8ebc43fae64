"""The primary's machine, with etcd's leader, is paused until AFTER s past a failover's first commit.

SLOW=s also holds the other two Patronis for so long at the waking, as a busy machine might.
HOLD=22 instead pauses their PostgreSQL members until the heir's lock has run out, so it is surely free.
LATE=s brings its link and its etcd back so much later than its Patroni, whose view is then old.
ELSEWHERE=1 keeps the leader of etcd on another machine.
The control crashes the machine instead of waking it.
"""
import os, signal, time
from rig import CONTROL, main, wait_for
from scene import Writer, lead_etcd, patroni_of
from stores import MACHINES, Store, isolate, send

AFTER, SLOW, ROUNDS = (float(os.environ.get(k, v)) for k, v in (("AFTER", 6), ("SLOW", 0), ("ROUNDS", 3)))
HOLD = float(os.environ.get("HOLD", 0))
LATE = float(os.environ.get("LATE", 0))

def scenario(rig):
    store = Store(rig)
    writer = Writer(store)
    for turn in range(int(ROUNDS)):
        old = store.primary()
        lead_etcd(store, next(m for m in MACHINES if m != old) if os.environ.get("ELSEWHERE") else old)
        time.sleep(3)
        send(asleep := store.pids(old), signal.SIGSTOP)
        if LATE:
            store.cut(old)
        took = writer.commits()
        time.sleep(AFTER)
        others = [pid for m in MACHINES if m != old and SLOW for pid in patroni_of(store, m)]
        if HOLD:
            others = [pid for m in MACHINES if m != old for pid in store.pids(m, ["postgres"])]
        send(others, signal.SIGSTOP)
        time.sleep(HOLD)
        woke, said = time.monotonic(), len(rig.log(f"postgres-{old}"))
        if CONTROL:
            store.kill(old)
            store.start(old)
        else:
            send(store.pids(old, ["postgres"]), signal.SIGCONT)
            time.sleep(LATE)
            send(asleep, signal.SIGCONT)
        store.heal(old)
        time.sleep(SLOW)
        send(others, signal.SIGCONT)
        time.sleep(8)
        wait_for("a whole store", store.whole, 120, 0.5)
        lost = writer.lost()
        print(time.strftime("%T"), f"round {turn}: failover {took} s, old {old}, now {store.primary()}, gap {writer.gap(woke)} s, lost {len(lost)}")
        print("   ", [l[:130] for l in rig.log(f"postgres-{old}")[said:].splitlines() if "INFO" in l or "ERROR" in l or "WARN" in l][:6], flush=True)
        if lost:
            return True, f"confirmed commits are gone: {lost}"
    return False, f"all {len(writer.acked)} commits are there"

isolate()
main(scenario)
