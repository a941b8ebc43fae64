"""Load A, load B, cancel a swap that changes only the plan, and roll back: B must go.

`--control` leaves out the swap and its `unload`.
"""

import http.client
import json

from rig import CONTROL, main, wait_for

SWAP = '[reload]\nstrategy = "swap"\n'
SETTINGS = "load_s = 0\nbatch_ms = 10"


def cancel_a_swap(rig, serving):
    """A long answer keeps the old ring draining, so the new generation never starts."""
    body = {"model": "m", "prompt": "x", "max_tokens": 9000, "ignore_eos": True, "stream": True}
    connection = http.client.HTTPConnection(rig.address("gw1"), timeout=60)
    connection.request("POST", "/v1/completions", json.dumps(body))
    response = connection.getresponse()
    extra = SWAP + "[limits]\ncache_rows = 100000"
    plan = rig.plan("c", 2, extra=extra, settings=SETTINGS)
    number = rig.json("load", plan, "--no-wait")["generation"]

    def drains():
        states = {each["generation"]: each["state"] for each in rig.status()["loads"]}
        return (states[serving], states[number]) == ("draining", "placing")

    wait_for("the drain", drains)
    rig.run("unload", number)
    response.close()
    connection.close()
    wait_for("B's return", lambda: rig.status()["loads"][-1]["state"] == "serving")


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1, extra=SWAP, settings=SETTINGS))
    good, _ = rig.answer()
    rig.run("load", rig.plan("b", 2, extra=SWAP, settings=SETTINGS))
    bad, serving = rig.answer()
    if not CONTROL:
        cancel_a_swap(rig, serving)
    said = rig.run("rollback").stderr.strip()
    text, generation = rig.answer()
    weights = {good: "A", bad: "B"}[text]
    seen = f"rollback exited 0 ({said!r}); generation {generation} has {weights}"
    return weights == "B", seen


main(scenario)
