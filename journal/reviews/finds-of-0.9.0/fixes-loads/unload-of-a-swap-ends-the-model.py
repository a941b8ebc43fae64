"""`unload` of a swap that has never served ends the whole model, if it kept the weights.

--control: the swap brings other weights.
"""
import time

from desk import Stream
from rig import CONTROL, healthy, main, wait_for
from scene import model, plan, tell

SWAP = '[stand_in]\nbatch_ms = 5\n[reload]\nstrategy = "swap"\n'


def scenario(rig):
    rig.boot()
    rig.run("load", plan(rig, "v1", model(rig, 1), {"east": ["h1"]}, SWAP))
    rig.run("load", plan(rig, "v2", weights := model(rig, 2), {"east": ["h1"]}, SWAP))
    before = rig.answer()[0]
    wider = plan(rig, "wider", model(rig, 3) if CONTROL else weights, {"east": ["h1", "h2"]}, SWAP)
    stream = Stream(rig, 1000)
    wait_for("a token", lambda: stream.events)
    rig.run("load", wider, "--no-wait")
    wait_for("the drain", lambda: any(r["state"] == "draining" for r in rig.status()["rings"]))
    tell(rig, "unload", 3)
    stream.join()
    time.sleep(15)
    if healthy(rig.address("gw1")):
        return rig.answer()[0] != before, "the model answers again"
    status = rig.ask()[0]
    tell(rig, "rollback")
    return True, f"requests got {status}; `rollback` then gave the weights that had served: {rig.answer()[0] == before}"


main(scenario)
