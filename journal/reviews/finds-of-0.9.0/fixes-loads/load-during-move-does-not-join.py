"""`load` of the plan that an amendment is moving to makes a new generation.

--control: the move has ended.
"""
from rig import CONTROL, main
from scene import model, plan, tell
T = '[stand_in]\nload_s = 8\n[reload]\nstrategy = "swap"\n'
def scenario(rig):
    rig.boot(hosts=("h1","h2","h3"))
    rig.run("load", plan(rig, "a", w := model(rig, 1), {"east": ["h1", "h2"]}, T))
    b = plan(rig, "b", w, {"east": ["h1", "h3"]}, T)
    tell(rig, "load", b, "--amend", *([] if CONTROL else ["--no-wait"]))
    tell(rig, "load", b)
    g = rig.answer()[1]
    return g != 1, f"generation {g} answers"
main(scenario)
