"""Two standbys stand in for two lost hosts, but the plan that names all four is refused.

`--control` leaves out `--keep-hosts`, which here changes no stage's host.
"""

from rig import CONTROL, main
from scenes import LIMITS, SETTINGS, bring_back, lose


def plan(rig, seed):
    return rig.plan("plan", seed, ("h1", "h2"), ["s1", "s2"], SETTINGS, LIMITS)


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "s1", "s2"])
    rig.run("load", plan(rig, 1))
    lose(rig, "h1", ["s1", "h2"])
    lose(rig, "h2", ["s1", "s2"])
    bring_back(rig, "h1")
    rig.run("load", plan(rig, 2), *([] if CONTROL else ["--keep-hosts"]))
    lose(rig, "s2", ["s1", "h1"])
    rig.start("s2")
    rig.joined(4)
    lose(rig, "h1", ["s1", "s2"])
    done = rig.run("load", plan(rig, 3), check=False)
    return done.returncode != 0, f"load exited {done.returncode}: {done.stderr.strip()!r}"


main(scenario)
