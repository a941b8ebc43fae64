"""After a restore, later reports do not list an absent node's accepted gap, if the backup has its run.

The control takes the backup before those nodes start.
"""

from desk import accept_all, add_ring, behind_relay, moment, tokens
from restoring import put_back
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "early")
    relay, folder = behind_relay(rig)
    rig.node("gateway", "gw2", folder=folder)
    rig.node("agent", "h3", folder=folder)
    rig.joined(5)
    rig.run("load", add_ring(rig.plan("a", 1), "west", "h3"), "--amend")
    rig.answer("gw2")
    rig.run("backup", "late")
    relay.cut()  # Only the links of gw2 and h3 to the loader.
    rig.stop("loader")
    put_back(rig, "early" if CONTROL else "late")
    rig.start("loader")
    rig.joined(3)
    print("absent at the recovery:", rig.json("recover", "--yes")["absent"])
    print("accepted:", accept_all(rig))
    since = moment()
    sent = tokens(rig, "gw2", 20, "far")
    report = rig.json("usage", "--by", "tenant", "--since", since, "--until", moment())
    billed = sum(line["completion_tokens"] for line in report["tenants"])
    return billed != sent and report["complete"] and not report["accepted_gaps"], (
        f"in a later period clients got {sent} tokens, and its report has {billed}: "
        f"complete={report['complete']}, gaps={len(report['gaps'])}, accepted_gaps={len(report['accepted_gaps'])}"
    )


main(scenario)
