"""After `recover`, a later period is complete while a known gateway and ring serve and cannot report.

`--backup` restores a backup from before that site was added. The control has the same cut, and
keeps the store.
"""

import shutil
import sys

from desk import accept_all, add_ring, behind_relay, moment, tokens
from restoring import put_back
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "copy")
    relay, folder = behind_relay(rig)
    rig.node("gateway", "gw2", folder=folder)
    rig.node("agent", "h3", folder=folder)
    rig.joined(5)
    rig.run("load", add_ring(rig.plan("a", 1), "west", "h3"), "--amend")
    rig.answer("gw2")
    relay.cut()  # Only the links of gw2 and h3 to the loader.
    rig.stop("loader")
    if not CONTROL and "--backup" in sys.argv:
        put_back(rig, "copy")
    elif not CONTROL:
        shutil.rmtree(rig.state("loader"))
        rig.run("recover", "--state-dir", rig.state("loader"))
    rig.start("loader")
    rig.joined(3)
    if not CONTROL:
        print("absent at the recovery:", rig.json("recover", "--yes")["absent"])
        print("all the gaps that `usage` names, now accepted:", accept_all(rig))
    since = moment()
    sent = tokens(rig, "gw2", 40, "far")
    period = "usage", "--by", "tenant", "--since", since, "--until", moment()
    report = rig.json(*period)
    billed = sum(line["completion_tokens"] for line in report["tenants"])
    seen = (
        f"in a period after all that, clients got {sent} tokens, and its report has {billed}: "
        f"complete={report['complete']}, gaps={len(report['gaps'])}, "
        f"accepted_gaps={len(report['accepted_gaps'])}"
    )
    return billed != sent and report["complete"] and not report["accepted_gaps"], seen


main(scenario)
