"""After `--keep-hosts`, a `replace` of the stand-in silently dismisses the host that had recovered.

`--control` leaves out `--keep-hosts`, which here changes no stage's host.
"""

from rig import CONTROL, main
from scenes import LIMITS, SETTINGS, bring_back, errors, has_standby, lose, stream


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "h3", "h7"])
    rig.run("load", rig.plan("plan", 1, ("h1", "h2"), ["h3"], SETTINGS, LIMITS))
    lose(rig, "h2", ["h1", "h3"])
    bring_back(rig, "h2")
    plan = rig.plan("plan", 2, ("h1", "h2"), ["h3"], SETTINGS, LIMITS)
    rig.run("load", plan, *([] if CONTROL else ["--keep-hosts"]))
    done = rig.run("replace", "h3", "--with", "h7")
    print(done.stdout, done.stderr)
    rig.stop("h3")
    rig.answer()
    kept = has_standby(rig)
    response = stream(rig, 400)
    rig.stop("h1")
    failed = errors(response)
    print(rig.run("history").stdout)
    return bool(failed), f"status shows no_standby: {not kept}; the stream's errors: {failed}"


main(scenario)
