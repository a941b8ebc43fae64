"""Keeps one node running, records its stages from the process list, and kills or pauses them.

node.py RECORD SEED MEAN_GAP_S FAULTS_FOR_S COMMAND...
While RECORD.hold exists, the node is ended with the signal that it names, and stays down, with
all that it had started.
"""

import contextlib
import ctypes
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

PR_SET_CHILD_SUBREAPER = 36


def descendants(pid):
    """Far cheaper than psutil's walk, which reads every process of the machine."""
    found = []
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{task}/children").read_text().split())
    return {*found, *(each for child in found for each in descendants(child))}


def stages():
    found = []
    for pid in descendants(os.getpid()):
        with contextlib.suppress(psutil.Error):
            title = " ".join(psutil.Process(pid).cmdline()).split()
            if title[:2] == ["ringserve", "stage"] and len(title) == 5:
                found.append([int(title[2]), title[3], int(title[4]), pid])
    return sorted(found)


def strike(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def main(record, seed, gap_s, for_s, *command):
    def note(what, **more):
        with open(record, "a") as file:
            print(json.dumps({"what": what, "at": time.time(), "node": name, **more}), file=file)

    name = command[command.index("--name") + 1]
    port = command[command.index("--listen") + 1].rpartition(":")[2]
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # Orphaned stages stay in sight.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    rng, now = random.Random(f"{seed}/{name}"), time.monotonic()
    until, strike_at = now + float(for_s), now + 10 + rng.expovariate(1 / float(gap_s))
    child, seen, paused, wake_at, start_at, killed = None, None, [], 0, 0, False
    hold = Path(f"{record}.hold")
    try:
        while True:
            now = time.monotonic()
            if child and child.poll() is not None:
                note("exit", status=child.returncode, killed=killed)
                child, start_at = None, now + rng.uniform(0.2, 6)
            if hold.exists():
                start_at = 0
                if child and not killed:
                    killed = True
                    strike([child.pid], signal.Signals[how := hold.read_text()])
                    note("kill node" if how == "SIGKILL" else "stop node")
                if not child:  # Its keeper would wait a minute for another agent.
                    strike(descendants(os.getpid()), signal.SIGKILL)
            elif not child and now > start_at:
                child, killed = subprocess.Popen(command), False
                note("start", pid=child.pid, port=port)
            if (running := stages()) != seen:
                note("stages", stages=(seen := running))
            if paused and now > wake_at:
                strike(paused, signal.SIGCONT)
                paused = []
            if child and not killed and not paused and strike_at < now < until:
                pids = [stage[3] for stage in running]
                targets = {"node": [child.pid]}
                if pids:
                    targets.update(stage=[rng.choice(pids)], host=[child.pid, *pids])
                target = rng.choice(list(targets))
                if rng.random() < 0.5:
                    killed = target != "stage"
                    strike(targets[target], signal.SIGKILL)
                    note(f"kill {target}")
                else:
                    paused, wake_at = targets[target], now + rng.choice([0.5, 1.5, 2.5, 5, 12])
                    strike(paused, signal.SIGSTOP)
                    note(f"pause {target}")
                strike_at = now + rng.expovariate(1 / float(gap_s))
            time.sleep(0.1)
    finally:
        strike([each.pid for each in psutil.Process().children(recursive=True)], signal.SIGKILL)


if __name__ == "__main__":
    main(*sys.argv[1:])
