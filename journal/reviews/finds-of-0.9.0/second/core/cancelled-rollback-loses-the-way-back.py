"""Cancel a rollback that has not served, with `unload`, and run `rollback` again. --control cancels a plain load."""
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1, settings="load_s = 6"))
    good, _ = rig.answer()
    rig.run("load", rig.plan("b", 2))
    change = ("load", rig.plan("c", 3, settings="load_s = 6")) if CONTROL else ("rollback",)
    rig.run("unload", rig.json(*change, "--no-wait")["generation"])
    done = rig.run("rollback", check=False)
    text, generation = rig.answer()
    return text != good, f"rollback exits {done.returncode}, and generation {generation} answers: {done.stderr.splitlines()[0]}"


main(scenario)
