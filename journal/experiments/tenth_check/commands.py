"""The ninth check's recorded commands, and exports of periods. `ringserve` must be on PATH.

commands.py FUNCTION [ARGUMENT...] calls one, for runs on separate machines. Arguments are literals.
"""

import ast
import csv
import difflib
import io
import json
import random
import subprocess
import sys
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

NINTH = Path(__file__).resolve().parents[1] / "ninth_check"
sys.path.append(str(NINTH))
from common import (  # noqa: E402, F401
    OUTSIDE,
    RING,
    cli,
    conclude,
    expect,
    finish,
    load,
    note,
    placement,
    plan,
    replace,
    report,
    until,
)


def export(*words):
    command = ["ringserve", "usage", "--csv", "--require-complete", *map(str, words)]
    done = subprocess.run(command, capture_output=True, timeout=200)
    return done.returncode, done.stdout.decode(), done.stderr.decode()[-500:]


def keep_exporting():
    """Each period begins where the last complete one ended, and ends just before it is read."""
    since = 0
    while not Path("exported").exists():
        end = round(time.time() - random.choice([0, 0, 1, 3]), 3)
        if end > since:
            by = random.choice(["request", "tenant", "stage", "day,tenant,generation"])
            words = ["--by", by, "--since", since, "--until", end]
            status, text, said = export(*words)
            with open("exports.jsonl", "a") as file:
                entry = {
                    "words": words,
                    "rc": status,
                    "text": text,
                    "said": said,
                    "at": time.time(),
                }
                print(json.dumps(entry), file=file)
            since = since if status else end
        time.sleep(random.uniform(3, 7))


def compare_exports(may_be_refused=False):
    """A complete period never changes, and the periods add up to the whole."""
    tried = list(map(json.loads, Path("exports.jsonl").read_text().splitlines()))
    whole = [each for each in tried if not each["rc"]]
    sums = Counter()
    for each in whole:
        status, text, said = export(*each["words"])
        if status and may_be_refused:
            sums["refused"] += 1
            continue
        changes = difflib.unified_diff(each["text"].splitlines(), text.splitlines(), n=0)
        same = not status and text == each["text"]
        expect("5: a complete period is final", same, each["words"], said, [*changes][2:12])
        if each["words"][1] != "stage":
            for line in csv.DictReader(io.StringIO(each["text"])):
                numbers = [int(v) for k, v in line.items() if k.endswith(("rows", "tokens"))]
                sums["negative"] += min(numbers) < 0
    note("exports", compared=len(whole), incomplete=len(tried) - len(whole), **sums)
    if whole:
        ends = [0, *(each["words"][-1] for each in whole[::4]), time.time()]
        parts = [totals("--since", a, "--until", b) for a, b in pairwise(ends)]
        added, total = Counter(), totals("--until", ends[-1])
        for part in parts:
            added.update(part)
        expect("5: periods add up", added == total, str(added), str(total))


def totals(*words):
    lines = cli("usage", "--by", "tenant", *words).get("tenants", [])
    return Counter({(x["tenant"], k): v for x in lines for k, v in x.items() if k != "tenant"})


def accept_gaps():
    for gap in cli("usage").get("gap_details", []):
        if not gap.get("accepted"):
            done = cli("usage", "--accept", gap["id"], "--reason", "a test")
            note("accepted", gap=gap, rc=done["rc"])
    until("usage is complete once its gaps are accepted", lambda: cli("usage").get("complete"), 10)


def rollback(weights, *generation):
    done = cli("rollback", *generation, "--no-wait")
    expect("rollback succeeds", not done["rc"], done)
    note("load", generation=done["generation"], weights=weights, places=[], rollback=True)
    if not cli("rollback", *generation)["rc"]:
        note("complete", generation=done["generation"])


if __name__ == "__main__":
    print(str(globals()[sys.argv[1]](*map(ast.literal_eval, sys.argv[2:])))[:600])
