"""Where a stage's time goes beside flex work: the table in journal/decisions/flex.md.

Usage: patch -p1 < journal/experiments/flex_steps.patch; python journal/experiments/flex_steps.py

The patch has the head log each step that returns, and why no flex step leaves. A step's time on a
stage is the stand-in's: 8 ms, and 40 us a row. It needs 28 idle cores and 3 minutes.
"""

import json
import os
import secrets
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from ring_table import LOOPS, line, rate_for

SEED = secrets.randbelow(10**9)
STEADY = f"--warm 90 --window 45 --tail 3 --load-s 0 --rate {rate_for(SEED, 3000, 90, 135)}"
# The cores, the options, and the seconds to add up, from the first step.
CASES = {
    "beside": ("0-6", f"flex {STEADY}", 90, 135),
    "chat": ("7-13", f"chat {STEADY}", 90, 135),
    "alone": ("14-20", f"flex --rate 0 {LOOPS}", 40, 74),
    "plain": ("21-27", f"streams --sessions 1000 --prompt-tokens 256 {LOOPS}", 40, 74),
}


def shares(path, start_s, end_s):
    rows = [words for each in path.read_text().splitlines()[:-1] if (words := each.split())]
    began = next(float(row[0]) for row in rows if row[1] == "step" and float(row[3]) > 100)
    rows = [row for row in rows if start_s <= float(row[0]) - began < end_s]
    steps, whys, span_s = defaultdict(list), Counter(), end_s - start_s
    for _, _, kind, count, trip_s in (row for row in rows if row[1] == "step"):
        steps[kind].append((float(count), float(trip_s)))
    for row, following in pairwise(row for row in rows if row[1] == "why"):
        whys[row[2]] += float(following[0]) - float(row[0])
    for kind, own in sorted(steps.items()):
        count, trips_s = map(sum, zip(*own, strict=True))
        fixed, on_rows = len(own) * 0.008 / span_s, count * 40e-6 / span_s
        yield (
            f"{kind} fixed={fixed:.1%} rows={on_rows:.1%} size={count / len(own):.0f} "
            f"trip={trips_s / len(own):.3f} flying={trips_s / span_s:.1f}"
        )
    yield " ".join(f"{why}={seconds / span_s:.0%}" for why, seconds in whys.items())


def take(name):
    cores, options, *span = CASES[name]
    options += f" --seed {SEED} --link 10 --set stand_in.device_gb=73 --check-idly --json"
    with tempfile.NamedTemporaryFile() as log:
        argv = ["taskset", "-c", cores, sys.executable, "-m", "ringserve", "bench"]
        env = os.environ | {"FLEX_STEPS": log.name}
        done = subprocess.run([*argv, *options.split()], capture_output=True, text=True, env=env)
        figures = line(json.loads(done.stdout.splitlines()[-1]))
        return "\n  ".join([f"{name} {done.returncode} {figures}", *shares(Path(log.name), *span)])


with ThreadPoolExecutor() as lanes:
    print(*lanes.map(take, sys.argv[1:] or CASES), f"seed {SEED}", sep="\n")
