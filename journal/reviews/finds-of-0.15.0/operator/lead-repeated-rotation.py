#!/usr/bin/env python3
"""Ctrl-C ends the first step of a rotation, and the command is run again, on the replicated store.

Each machine then gets its folder, 6 s after the last. With --control the first run is not interrupted or repeated.
"""

import collections
import signal
import subprocess
import time

import site_
from rig import CONTROL, RINGSERVE, Broken, main


def scenario(rig):
    site_.boot(rig, "etcd", ["h1", "h2"], ["gw1"])
    rig.run("load", site_.plan(rig, 1, {"east": (["h1", "h2"], [])}))
    traffic = site_.Traffic(rig, ["gw1"], 3, keyed=0.5, lengths=(5,))
    rotate = ["credentials", "rotate", "--store-folder", rig.root / "store"]
    if not CONTROL:
        trusted = rig.cluster / "credentials/trusted.pem"
        size = trusted.stat().st_size
        first = subprocess.Popen([RINGSERVE, *rotate, "--cluster", rig.cluster], env=rig.env, stdout=subprocess.PIPE,
                                 preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))  # A background job ignores it.
        while trusted.stat().st_size == size and first.poll() is None:
            pass
        first.send_signal(signal.SIGINT)
        if first.communicate()[0] or first.returncode != 130:
            raise Broken(f"Ctrl-C came too late: exit {first.returncode}")
    step = rig.json(*rotate)["step"]
    for name in rig.roles:
        site_.export(rig, name)
        time.sleep(6)
    time.sleep(5)
    errors = collections.Counter((each["status"], each["error"][:110]) for each in traffic.stop() if each["error"])
    return bool(errors), f"the first step to report success was {step!r}; of {len(traffic.record)} requests, these failed: {dict(errors)}; {rig.problems()}"


main(scenario)
