"""One turn of journal/decisions/late-prompts-behind-a-shut-door.md: two commits, side by side.

Usage: NEW/.venv/bin/python NEW/journal/experiments/door_pairs.py OLD SEED TURN

Each case runs on both commits with one seed. The commits swap cores from one turn to the next.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ring_table import line, rate_for

old, new = Path(sys.argv[1]).resolve(), Path(__file__).resolve().parents[2]
turn = int(sys.argv[3])
seed = int(sys.argv[2]) + turn
RELOAD = "chat --reload --stalled 0.09 --warm 80 --tail 15"
CASES = {
    "overload": ("0-6", "7-13"),
    f"{RELOAD} --rate {rate_for(seed, 3700, 80, 290)}": ("14-21", "22-29"),
}


def take(options, root, cores):
    common = f"--seed {seed} --link 10 --set stand_in.device_gb=73 --check-idly --json"
    limit = ["taskset", "-c", cores, "timeout", "-sINT", "-k10", "480", root / ".venv/bin/python"]
    argv = [*limit, "-m", "ringserve", "bench", *f"{options} {common}".split()]
    done = subprocess.run(argv, capture_output=True, text=True, cwd=root)
    try:
        figures = json.loads(done.stdout.splitlines()[-1])
    except (ValueError, IndexError):
        return f"{options[:8]} FAILED {done.returncode} {done.stderr[-250:]}"
    sizes = "/".join(f"{100 * s['good_share']:.0f}" for s in figures["by_prompt_tokens"].values())
    firsts = ",".join(f"{key}={ms:.0f}" for key, ms in figures["first_token_ms"].items())
    who = "old" if root == old else "new"
    return f"{options[:8]} {who} {line(figures)} {firsts} sizes={sizes} {figures['failed']}"


roots = (old, new)[:: 1 if turn % 2 else -1]
runs = [(case, *each) for case, cores in CASES.items() for each in zip(roots, cores, strict=True)]
with ThreadPoolExecutor(len(runs)) as lanes:
    print(*lanes.map(take, *zip(*runs, strict=True)), f"seed {seed}", sep="\n")
