"""One turn of journal/measurements/final-release.md: several clusters side by side.

Usage: NEW/.venv/bin/python NEW/journal/experiments/final_release.py SEED LIMIT_S LANE...

A lane is CORES:CASE,CASE... Run it in the old checkout and then in the new one, three times.
The cluster is that of the checkout that it runs in, and the client is always the new one's.
A lane CORES:OLD_CASES/NEW_CASES differs between the two, and `+CASE` is always the new cluster.
Each `@` after a case gives it another seed. TRACE_FILE names Mooncake's trace.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ring_table import rate_for

from ringserve.proof.bench.report import scene_lines

NEW = Path(__file__).resolve().parents[2]
TRACE = os.environ.get("TRACE_FILE", "mooncake_conversation.jsonl")
SHAPED = "--link 10 --set stand_in.device_gb=73"
# `overload` with a rate is chat, in which an answer that outlasts the tail is judged so far.
CHAT = f"overload {SHAPED} --load-s 0"
SHORT = "--warm 40 --window 60 --tail 8"
STALLS = f"{CHAT} {SHORT} --stalled 0.09 --stall-ms 200 --stall-hosts"
RELOAD = f"--reload {SHAPED} --warm 100 --tail 15 --check-idly"
LOST = f"--fault lose-host {SHAPED} --warm 70 --window 45 --event-at 5 --tail 8 --check-idly"
# The options, and the load to offer between two times.
CASES = {
    "single": (f"single {SHAPED} --load-s 0 --window 8", None),
    "streams": (f"streams {SHAPED} --load-s 0 --warm 30 --window 30 --tail 60", None),
    "tenant": (f"tenant {SHAPED} --load-s 0 --warm 30 --window 40 --tail 10", None),
    "agents": ("agents --link 10 --load-s 0 --agents 40 --warm 20 --window 60 --tail 40", None),
    "long": (f"{CHAT} --mix long --rate 3000 --warm 45 --window 150 --tail 25", None),
    "trace": (f"{CHAT} --trace {TRACE} --rate 450 --warm 40 --window 130 --tail 30", None),
    "1gbit": (f"{CHAT} {SHORT} --link 1", (1800, 40, 100)),
    "slow": (f"{CHAT} {SHORT} --slow 5", None),
    "stall-one": (f"{STALLS} one", (2500, 40, 100)),
    "stall-all": (f"{STALLS} all", (2500, 40, 100)),
    "stalled": (f"chat {RELOAD} --stalled 0.09", (3850, 100, 330)),
    "4000": (f"chat {RELOAD}", (4000, 100, 305)),
    "4400": (f"chat {RELOAD}", (4400, 100, 305)),
    "overload": (f"overload {SHAPED} --check-idly", None),
    "lost": (f"fault {LOST}", None),
    "flex-reload": (f"flex {RELOAD} --warm 90 --tail 10", (3000, 90, 290)),
    "flex-lost": (f"flex {LOST}", (3000, 70, 115)),
    "cell-host": ("cell --slowed 8 --scene lose-host", None),
    "cell-sick": ("cell --rings 5 --slowed 5 --scene sick", None),
    "cell-overload": ("cell --rings 2 --slowed 4 --scene overload", None),
    "cell-crowd": ("cell --rings 2 --slowed 4 --scene crowd", None),
    "cell-both": ("cell --rings 4 --slowed 4 --scene ring-and-gateway", None),
    "cell-tenth": ("cell --rings 10 --slowed 3 --scene lose-tenth", None),
}
FIELDS = (
    "off={offered_tokens_per_s:.0f} good={good_share:.1%}",
    "g/s={good_tokens_per_s:.0f} t/s={tokens_per_s:.0f} {why}",
    "small={small_tenant[good_share]:.0%}",
    "{sizes}",
    "w10={worst_10_s[good_share]:.0%} len={reload[took_s]:.0f}",
    "flex={flex[tokens_per_s]:.0f},{flex[failed]}",
    "pause={fault[longest_gap_ms][p50]:.0f},{fault[longest_gap_ms][p99]:.0f}",
    "tr={fault[trouble_s]} ref={fault[refused]} lost={fault[lost]}",
    "bill={usage[complete]:d},{usage[wrong]!s:.60}",
    "gap={mean_gap_ms[p50]:.1f} ft={first_token_ms[p50]:.0f},{first_token_ms[p99]:.0f}",
    "cpu={cpu_us_per_row[total]:.0f}",
    "busy={machine[busy]:.0%}",
    "st={machine[steal]:.1%} wr={wrong}/{checked}",
)


def line(name, figures):
    figures["why"] = ",".join(f"{why[:3]}{n}" for why, n in figures["misses"].items())
    if name in ("long", "trace"):
        figures["sizes"] = " ".join(
            f"{size['requests'] - sum(size['misses'].values())}/{size['requests']}"
            for size in figures["by_prompt_tokens"].values()
        )
    parts = []
    for field in FIELDS:
        with suppress(KeyError, TypeError, ValueError):
            parts.append(field.format_map(figures))
    scenes = (": ".join(each) for scene in figures.get("scenes", ()) for each in scene_lines(scene))
    return "\n".join([" ".join(parts), *scenes])


def command(case):
    name = case.strip("+@")
    options, load = CASES[name]
    own_seed = seed + list(CASES).index(name) + 1000 * case.count("@")
    options += f" --seed {own_seed} --json"
    if load:
        options += f" --rate {rate_for(own_seed, *load)}"
    if "+" not in case and Path.cwd() != NEW:
        options += f" --command {Path.cwd()}/.venv/bin/ringserve"
    options += " " + os.environ.get("MORE_OPTIONS", "")
    return [sys.executable, "-m", "ringserve", "bench", *options.split()]


def take(lane):
    cores, cases = lane.split(":")
    for case in filter(None, cases.split("/")[-(Path.cwd() == NEW)].split(",")):
        start = time.monotonic()
        limit = ["timeout", "-sINT", "-k10", f"{max(1, ends - start):.0f}"]
        argv = ["taskset", "-c", cores, *limit, *command(case)]
        done = subprocess.run(argv, capture_output=True, text=True)
        try:
            shown = line(case.strip("+@"), json.loads(done.stdout.splitlines()[-1]))
        except (ValueError, IndexError, KeyError):
            shown = "no figures"
        failure = f" FAILED {done.returncode} {done.stderr[-120:]}" if done.returncode else ""
        print(f"{case} {time.monotonic() - start:.0f}s {shown}{failure}", flush=True)


if __name__ == "__main__":
    first_seed, limit_s, *lanes = sys.argv[1:]
    ends = time.monotonic() + float(limit_s)
    turns = Path(".turns")
    turn = len(turns.read_text()) if turns.exists() else 0
    turns.write_text("x" * (turn + 1))
    seed = int(first_seed) + 100 * turn
    with ThreadPoolExecutor(len(lanes)) as threads:
        list(threads.map(take, lanes))
    print("seed", seed)
