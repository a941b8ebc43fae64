#!/usr/bin/env python3
"""Each host of a ring has had the runbook's maintenance. Later one of two gateways is lost, and forgotten.

Every host that the ring ever had is up and in contact, so the next loads should complete.
With --control there is no maintenance.
"""

import signal
import time

from rig import CONTROL, main

HOSTS = ["h1", "h2", "h7"]


def scenario(rig):
    rig.boot(hosts=HOSTS, gateways=("gw1", "gw2"))
    plans = [rig.plan(f"v{n}", n, standby=["h7"], extra="[reload]\nplace_s = 20") for n in (1, 2, 3)]
    rig.run("load", plans[0])
    for host in () if CONTROL else HOSTS[:2]:
        rig.run("replace", host, "--with", "h7", "--reason", "new kernel")
        rig.stop(host)
        rig.start(host)
        rig.joined(5)
        rig.run("replace", "h7", "--with", host)
    rig.stop("gw2", signal.SIGKILL)
    time.sleep(3)
    rig.run("forget", "gateway", "gw2")
    ends = []
    for command in ["load", plans[1]], ["load", plans[2]], ["rollback"]:
        done = rig.run(*command, "--timeout", 60, check=False)
        print(command[0], "exits", done.returncode, done.stderr.strip().splitlines()[-1])
        ends.append(done.returncode)
    up = sorted(node["name"] for node in rig.status()["nodes"] if node["connected"])
    return any(ends), f"two loads and a rollback exit with {ends}; connected: {up}; problems: {rig.problems()}"


main(scenario)
