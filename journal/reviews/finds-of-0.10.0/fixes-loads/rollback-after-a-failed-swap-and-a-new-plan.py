"""Load A and B. A swap to C fails. Load B with another limit, and roll back: B should go.

`--control` leaves out the swap that fails.
"""

from rig import CONTROL, main, wait_for
from scenes import SETTINGS, SWAP, states, stream

RELOAD = SWAP + "place_s = 5\n"


def fail_a_swap(rig):
    response = stream(rig, 600)
    plan = rig.plan("c", 3, ("h1", "h3"), extra=RELOAD, settings=SETTINGS)
    rig.run("load", plan, "--no-wait")
    wait_for("the drain", lambda: states(rig)[2] == "draining")
    rig.stop("h3")
    response.read()
    wait_for("B's return", lambda: states(rig).get(4) == "serving")


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "h3"])
    rig.run("load", rig.plan("a", 1, extra=SWAP, settings=SETTINGS))
    first, _ = rig.answer()
    rig.run("load", rig.plan("b", 2, extra=SWAP, settings=SETTINGS))
    if not CONTROL:
        fail_a_swap(rig)
    extra = SWAP + "[limits]\ncache_rows = 100000"
    rig.run("load", rig.plan("b", 2, extra=extra, settings=SETTINGS))
    said = rig.run("rollback").stderr.strip()
    text, generation = rig.answer()
    return text != first, f"{said!r}; generation {generation} has {'A' if text == first else 'B'}"


main(scenario)
