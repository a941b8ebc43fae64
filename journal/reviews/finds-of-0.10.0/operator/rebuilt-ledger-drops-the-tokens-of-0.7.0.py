"""Tokens that gateways logged under 0.7.0 are dropped when the new release reads those logs.

RINGSERVE_OLD is 0.7.0. Back up, serve, export, upgrade, restore that backup, recover and export again.
With `--unreported` there is no restore: the old loader is stopped before the last requests.
The control runs the new release throughout.
"""

import sys
import time

from desk import accept_all, moment, tokens
from restoring import restore
from rig import CONTROL, RINGSERVE, main
from upgrading import OLD, stop_all


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "b")
    unreported = "--unreported" in sys.argv
    if unreported:
        rig.stop("loader")
    sent = tokens(rig, "gw1", 20, "x")
    words = "usage", "--by", "tenant", "--until", moment()
    if not unreported:
        print("exported:", rig.json(*words, "--require-complete")["tenants"])
    stop_all(rig)
    for name in rig.commands:
        rig.start(name)
    rig.joined(3)
    time.sleep(5)
    if not unreported:
        restore(rig, "b")
        rig.run("recover", "--yes")
        time.sleep(3)
        print("accepted:", accept_all(rig))
    report = rig.json(*words)
    print(report, rig.json("usage", "--by", "tenant")["tenants"])
    billed = sum(line["completion_tokens"] for line in report["tenants"])
    return (
        billed != sent,
        f"{sent} tokens sent, {billed} billed, complete={report['complete']}",
    )


main(scenario, RINGSERVE if CONTROL else OLD)
