"""The replicated store takes no command while one machine's PostgreSQL port is cut, and etcd's is not.

By default the primary's port is closed to the two replicas. With `--loaders` it is closed to the
loaders, and with `--etcd` only etcd's ports are. The control closes a replica's port to all.
Needs root, nft, etcd and the extra `replicated`.
"""

import sys
import time
import uuid

from rig import CONTROL, main
from stores import MACHINES, Store, attempt, boot, isolate, sh

PATIENCE_S = 100


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url)
    rig.run("load", rig.plan("a", 1))
    second, primary = rig.plan("b", 2), store.primary()
    victim = next(m for m in MACHINES if m != primary) if CONTROL else primary
    rule = "ip saddr != 10.77.0.1 tcp dport 7432"
    if "--loaders" in sys.argv:
        rule = "ip saddr 10.77.0.1 tcp dport 7432"
    elif "--etcd" in sys.argv:
        rule = "ip saddr != 10.77.0.1 tcp dport != 7432"
    elif CONTROL:
        rule = "tcp dport 7432 drop; iif eth0 tcp sport 7432"
    nft = f"nsenter -t {store.holders[victim].pid} -n nft"
    sh(f"{nft} 'table inet cut {{ chain in {{ type filter hook input priority 0; iif eth0 {rule} drop; }}; }}'")
    began, keys, saved = time.monotonic(), [], False
    while not saved and time.monotonic() < began + PATIENCE_S:
        key = {"Idempotency-Key": uuid.uuid4().hex}
        if (status := rig.ask(headers=key)[0]) == 200:
            keys.append(key)
            time.sleep(0.1)
        if time.monotonic() > began + 40:
            saved = attempt(rig, "load", second, "--no-wait", seconds=15)[0] == 0
    unload = attempt(rig, "unload", 1, seconds=15)[0]
    seen = (
        f"{time.monotonic() - began:.0f} s after the cut at {victim}: load saved={saved}, "
        f"unload exit={unload}, keyed request={status}, members={store.view()}"
    )
    sh(f"{nft} delete table inet cut")
    rig.run("load", second)
    lost = sum(rig.ask(headers=key)[0] == 200 for key in keys)
    return not saved or lost > 0, f"{seen}; once healed, {lost} of {len(keys)} keys were lost"


isolate()
main(scenario)
