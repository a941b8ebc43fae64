"""After a restore, `load` completes though an absent gateway serves a load that the backup lacks.

The control restores a backup from after that load.
"""

from desk import behind_relay
from restoring import put_back
from rig import CONTROL, main


def scenario(rig):
    rig.boot(("h1",), ())
    relay, folder = behind_relay(rig)
    rig.node("gateway", "gw1", folder=folder)
    rig.node("agent", "h2", folder=folder)
    rig.joined(3)
    rig.run("load", rig.plan("a", 1, hosts=("h1",)))
    rig.run("backup", "early")
    rig.run("load", rig.plan("b", 2, hosts=("h2",)))
    rig.run("backup", "late")
    relay.cut()  # Only the links of gw1 and h2 to the loader.
    rig.stop("loader")
    put_back(rig, "late" if CONTROL else "early")
    rig.start("loader")
    rig.node("gateway", "gw2")
    rig.joined(2)
    print("absent at the recovery:", rig.json("recover", "--yes")["absent"])
    done = rig.run(
        "load", rig.plan("c", 3, hosts=("h1",)), "--timeout", 30, check=False
    )
    said = (done.stderr + done.stdout).strip().splitlines()[-2:]
    generation = rig.answer("gw1")[1]
    return done.returncode == 0 and generation == 2, (
        f"load exits {done.returncode}: {said}; then generation {generation} answers at gw1"
    )


main(scenario)
