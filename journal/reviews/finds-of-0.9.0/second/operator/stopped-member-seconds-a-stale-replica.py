"""A replica that lacks confirmed commits is promoted, if the other two members are stopped.

The primary's link to one replica drops packets. A load is confirmed by the other
two. Those two members get SIGTERM, the replica first, and start again a minute later on their own
disks. With `--empty` both are killed, and the primary returns at once with an empty folder, as
store.md advises for a lost disk. The control drops no packet. Needs root, nft, etcd and `replicated`.
"""

import shutil
import sys
import time

from rig import CONTROL, main, wait_for
from stores import ADDRESS, MACHINES, Store, boot, isolate, sh

MEMBER = ("postgres",)


def scenario(rig):
    store = Store(rig)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    second, primary = rig.plan("b", 2), store.primary()
    fresh, stale = (each for each in MACHINES if each != primary)
    nft = f"nsenter -t {store.holders[stale].pid} -n nft"
    rule = f"ip saddr {ADDRESS[primary]} tcp sport 7432 {'accept' if CONTROL else 'drop'}"
    sh(f"{nft} 'table inet cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")
    saved = rig.json("load", second)["generation"]
    end = store.kill if "--empty" in sys.argv else store.stop
    end(fresh, MEMBER)
    time.sleep(2.5)
    end(primary, MEMBER)
    if "--empty" in sys.argv:
        shutil.rmtree(store.disk(primary) / "postgres")
        store.start(primary)
    print(f"generation {saved} was confirmed; {fresh} and then {primary} (the primary) have ended")
    time.sleep(60)
    print(f"{stale} is now a", (store.ask(stale, 7408, "/patroni") or {}).get("role"))
    sh(f"{nft} delete table inet cut")
    store.start(fresh)
    store.start(primary)
    wait_for("the whole store", store.whole, 240, 1)
    rig.joined(3)
    time.sleep(5)
    problems = [each["text"] for each in rig.status()["problems"] if each["kind"] == "halted"]
    loads = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    return saved not in loads, f"all three are in step again; the journal's loads are {loads}, of [1, {saved}]; {problems}"


isolate()
main(scenario)
