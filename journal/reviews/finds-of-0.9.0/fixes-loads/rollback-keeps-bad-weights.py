"""After a failed swap that changed only the plan, `rollback` exits 0 and the bad weights serve on.

--canary, --pending: no fault; the load of the same weights is held, or still under way.
--control: that load succeeds.
"""
import sys

from desk import Stream
from rig import CONTROL, main, wait_for
from scene import model, plan, tell

SWAP = '[stand_in]\nbatch_ms = 5\n[reload]\nstrategy = "swap"\nplace_s = 8\n'


def scenario(rig):
    rig.boot()
    canary, pending = "--canary" in sys.argv, "--pending" in sys.argv
    tables = "" if canary or pending else SWAP
    rig.run("load", plan(rig, "good", model(rig, 1), {"east": ["h1"]}, tables))
    good = rig.answer()[0]
    rig.run("load", plan(rig, "bad", bad := model(rig, 2), {"east": ["h1"]}, tables))
    slow = "[stand_in]\nload_s = 10" if pending else ""
    wider = plan(rig, "wider", bad, {"east": ["h1", "h2"]}, tables + slow)
    if CONTROL:
        rig.run("load", wider)
    elif canary or pending:
        rig.run("load", wider, "--hold" if canary else "--no-wait")
    else:
        stream = Stream(rig, 700)
        wait_for("a token", lambda: stream.events)
        rig.run("load", wider, "--no-wait")
        wait_for("the drain", lambda: any(r["state"] == "draining" for r in rig.status()["rings"]))
        rig.stop("h2")
        wait_for("the failure", lambda: any(e["state"] == "failed" for e in rig.json("history")["loads"]), 100)
        rig.answer()
    codes = [tell(rig, "rollback").returncode for _ in range(2)]
    text, generation = rig.answer()
    which = "good" if text == good else "bad"
    return text != good and not any(codes), f"two rollbacks exited {codes}; generation {generation} answers with the {which} weights"


main(scenario)
