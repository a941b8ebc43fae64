#!/usr/bin/env python3
"""Every node of a cluster is on one disk, whose reads fail for a moment while the nodes start.
No byte of any file changes. Once reads work again, the cluster must serve. The control has no errors.

It needs strace, which fails reads of the log's files with EIO from each file's fourth read on.
"""

import os
import signal
import time

from rig import CONTROL, RINGSERVE, healthy, main, wait_for

NODES = ["loader", "h1", "h2", "gw1"]


def tracer_of(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("TracerPid"))


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    for number in range(400):  # So that the records leave the write-ahead log.
        rig.answer(headers={"Idempotency-Key": f"order-{number}"}, max_tokens=1)
    wait_for("three holders", lambda: len(rig.status()["holders"]) == 3 and rig.problems() == {})
    rig.stop_all(NODES)
    for name in NODES:
        [path] = rig.state(name).rglob("log.sqlite")
        sick = ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", path, "-e", "trace=pread64"]
        sick += [] if CONTROL else ["-e", "inject=pread64:error=EIO:when=4+"]
        rig.spawn(name, [*sick, RINGSERVE, *rig.commands[name]])
    time.sleep(15)
    for name in NODES:
        os.kill(tracer_of(rig.processes[name].pid), signal.SIGKILL)
    end = time.monotonic() + 25
    while time.monotonic() < end:
        if healthy(rig.addresses["gw1"]):
            return False, "it serves again"
        time.sleep(0.5)
    aside = [str(path.relative_to(rig.root)) for path in rig.root.rglob("log.damaged")]
    print(rig.run("recover", check=False).stderr)
    return True, f"nothing serves; the problems are {rig.problems()}; set aside: {aside}"


main(scenario)
