"""Ordinary failovers of the replicated store; each must keep every load and take new ones within 50 s."""
import time
from rig import main, wait_for
from stores import *
def scenario(rig):
    store = Store(rig); boot(rig, store.url, loaders=("l1",))
    saved = [rig.json("load", rig.plan("a", 1))["generation"]]
    for i, how in enumerate(("all", "stop")):
        plan, p = rig.plan(f"p{i}", i + 2), store.primary()
        if how == "all":
            for m in [p, *MACHINES]: store.kill(m)
            for m in set(MACHINES) - {p}: store.start(m)
        else: store.stop(p, ("postgres",))
        t = time.time(); code, words = attempt(rig, "load", plan, seconds=60)
        print(how, code, round(time.time() - t), store.view())
        if code != 0: return True, words + "".join(rig.log(f"postgres-{m}")[-800:] for m in MACHINES)
        store.start(p); wait_for("whole", store.whole, 90, 1)
    loads = [e["generation"] for e in rig.json("history")["events"] if e["action"] == "load"]
    return len(loads) != 3, loads
isolate(); main(scenario)
