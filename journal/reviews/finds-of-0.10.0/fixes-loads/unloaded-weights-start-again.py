"""Cancel a swap, and then unload the old generation, which still drains. Its weights start again.

`--control` gives the two `unload` commands in the other order.
"""

import time

from rig import CONTROL, healthy, main, wait_for
from scenes import SETTINGS, SWAP, states, stream


def scenario(rig):
    rig.boot()
    old = rig.json("load", rig.plan("a", 1, extra=SWAP, settings=SETTINGS))["generation"]
    unloaded, _ = rig.answer()
    stream(rig, 9000)
    plan = rig.plan("b", 2, extra=SWAP, settings=SETTINGS)
    new = rig.json("load", plan, "--no-wait")["generation"]
    wait_for("the drain", lambda: states(rig)[old] == "draining")
    for number in (old, new) if CONTROL else (new, old):
        done = rig.run("unload", number)
        print(done.stdout, done.stderr, states(rig))
    time.sleep(10)
    if not healthy(rig.address("gw1")):
        return False, "nothing serves"
    text, generation = rig.answer()
    return text == unloaded, f"generation {generation} serves, after both were unloaded"


main(scenario)
