"""Load A and B. C serves on one of two rings. Load D, cancel it, and roll back: B must return.

`--control` leaves out D and its `unload`.
"""

from rig import CONTROL, Broken, main, wait_for
from scenes import SETTINGS, SWAP, states, stream

WEST = '[[rings]]\nname = "west"\nstages = [{ host = "h2", layers = "0-7" }]\n'


def load(rig, seed, *options):
    plan = rig.plan("plan", seed, ("h1",), extra=SWAP, settings=SETTINGS)
    plan.write_text(plan.read_text() + WEST)
    return rig.json("load", plan, *options)["generation"]


def scenario(rig):
    rig.boot()
    names = {}
    for seed, name in enumerate("AB", 1):
        good = load(rig, seed)
        names[rig.answer()[0]] = name
    rig.run("drain", "--ring", "east")  # So that the long answer runs on west.
    response = stream(rig, 700)
    rig.run("undrain", "--ring", "east")
    bad = load(rig, 3, "--no-wait")
    wait_for("west's drain", lambda: states(rig)[good] == "draining")
    if not CONTROL:
        rig.run("unload", load(rig, 4, "--no-wait"))
    if rig.answer()[1] != bad:
        raise Broken("C does not serve")
    said = rig.run("rollback").stderr.splitlines()[0]
    response.close()
    text, generation = rig.answer()
    print(rig.run("history").stdout)
    return names[text] != "B", f"{said!r}; generation {generation} has {names[text]}"


main(scenario)
