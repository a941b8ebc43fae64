"""`up PLAN` retires a model that the operator loaded beside it, on other hosts.

The control leaves the plan's own model loaded.
"""

from rig import CONTROL, main


def scenario(rig):
    rig.up(rig.plan("a", 1), "--spare-hosts", "h3,h4")
    other = rig.plan("other", 5, hosts=("h3", "h4"))
    other.write_text(other.read_text().replace('name = "m"', 'name = "other"'))
    rig.run("load", other)
    if not CONTROL:
        rig.run("unload", 1)
    rig.stop("up")
    gateway = rig.up(rig.plan("a", 2))
    status, body = rig.ask(gateway, model="other")
    loads = [(row["generation"], row["name"], row["state"]) for row in rig.json("history")["loads"]]
    return status != 200, f"model 'other' gives {status}; {loads}"


main(scenario)
