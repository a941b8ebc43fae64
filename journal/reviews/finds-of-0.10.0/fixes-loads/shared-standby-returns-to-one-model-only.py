"""Two models share a standby. The host that it relieved then stands by for only one of them.

`--control` leaves out the first model's loss.
"""

from rig import CONTROL, main
from scenes import LIMITS, SETTINGS, bring_back, errors, lose, stream


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "h3", "h4", "h5"])
    rig.run("load", rig.plan("m", 1, ("h1", "h2"), ["h5"], SETTINGS, LIMITS))
    other = rig.plan("n", 2, ("h3", "h4"), ["h5"], SETTINGS, LIMITS)
    other.write_text(other.read_text().replace('name = "m"', 'name = "n"'))
    rig.run("load", other)
    if not CONTROL:
        lose(rig, "h2", ["h1", "h5", "h3", "h4"])
        bring_back(rig, "h2")
    response = stream(rig, 400, "n")
    rig.stop("h4")
    failed = errors(response)
    return bool(failed), f"the second model's errors: {failed}"


main(scenario)
