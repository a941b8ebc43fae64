"""Two rings share a standby. The host that it relieved must then stand by for both.

`--control` leaves out the first ring's loss of a host.
"""

from rig import CONTROL, Broken, main, wait_for

WEST = """[[rings]]
name = "west"
standby = ["h5"]
stages = [{ host = "h3", layers = "0-3" }, { host = "h4", layers = "4-7" }]
"""


def hosts(rig):
    return {each["host"] for each in rig.status()["stages"]}


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "h3", "h4", "h5"])
    plan = rig.plan("plan", 1, standby=["h5"], extra="[limits]\nspare_after_s = 1")
    plan.write_text(plan.read_text() + WEST)
    rig.run("load", plan)
    if not CONTROL:
        rig.stop("h2")
        wait_for("the takeover", lambda: "h2" not in hosts(rig))
        rig.start("h2")
        wait_for("h2's return", lambda: "is a standby" in rig.run("history").stdout)
    rig.stop("h4")
    try:
        wait_for("the takeover", lambda: "h4" not in hosts(rig), 25, 1)
    except Broken:
        return True, [each["text"] for each in rig.status()["problems"]]
    return False, sorted(hosts(rig))


main(scenario)
