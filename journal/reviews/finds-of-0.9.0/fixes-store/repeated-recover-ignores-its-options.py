"""Within an hour of a recovery, `recover` must not report success for a guard that fails, nor load a plan against it.
--control gives the guard the right number, 0, and expects the load."""
import books
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("v1", 1))
    books.lose_store(rig)
    rig.joined(3)
    [live] = rig.json("recover", "--plan", rig.plan("v2", 2), "--if-generation", 1)["generations"]
    rig.run("unload", live)
    again = rig.run("recover", "--plan", rig.plan("v2", 2), "--if-generation", 0 if CONTROL else 1, check=False)
    status, _ = rig.ask()
    return (status == 200) != CONTROL, f"exit {again.returncode}: {(again.stdout or again.stderr).splitlines()[0]} A request got {status}"


main(scenario)
