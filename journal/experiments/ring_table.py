"""One turn of journal/measurements/ring-0.14.0.md: four clusters side by side, on 30 cores.

Usage: NEW/.venv/bin/python NEW/journal/experiments/ring_table.py SEED [--brief]

Run it in the old checkout and then in the new one, three times. The first three cases use the
checkout that it runs in, and all others the new one. `--brief` only shows that every case starts.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path

from ringserve.proof.bench.record import Crowd
from ringserve.proof.bench.traffic import MEAN_TURNS, ChatTraffic, crowded

LIMIT_S = 430
LOST = "--fault lose-host --warm 70 --window 45 --event-at 5 --tail 8"
LOOPS = "--warm 40 --window 35 --tail 0 --load-s 0"
# The seed's offset, the options, and the load to offer between two times.
CASES = {
    "reload": (0, "chat --reload --warm 100 --tail 15", (4000, 100, 305)),
    "overload": (1, "overload", None),
    "lost": (2, f"fault {LOST}", None),
    "flex-reload": (3, "flex --reload --warm 90 --tail 10", (3000, 90, 290)),
    "flex-steady": (4, "flex --warm 90 --window 60 --tail 8 --load-s 0", (3000, 90, 150)),
    "flex-lost": (5, f"flex {LOST}", (3000, 70, 115)),
    "no-flex-lost": (5, f"fault {LOST}", (3000, 70, 115)),
    "flex-jump": (6, "flex --jump --warm 25 --window 10 --tail 10 --load-s 0", (3000, 0, 10)),
    "flex-alone": (7, f"flex --rate 0 {LOOPS}", None),
    "plain-alone": (7, f"streams --sessions 1000 --prompt-tokens 256 {LOOPS}", None),
}
CORES = ("0-7", "8-15", "16-22", "23-29")
OLD = ("reload", "overload", "lost flex-lost flex-jump", "flex-reload")
NEW = ("reload", "overload", "lost no-flex-lost", "flex-steady flex-alone plain-alone")
FIELDS = (
    "r={traffic[rate]:.0f} off={offered_tokens_per_s:.0f} good={good_share:.2%}",
    "w10={worst_10_s[good_share]:.0%}@{worst_10_s[from_s]:.0f}",
    "g/s={good_tokens_per_s:.0f} t/s={tokens_per_s:.0f} {why}",
    "len={reload[took_s]:.0f}",
    "flex={flex[tokens_per_s]:.0f},{flex[failed]}",
    "pause={fault[longest_gap_ms][p50]:.0f},{fault[longest_gap_ms][p99]:.0f}",
    "at={fault[at_s]:.0f} tr={fault[trouble_s]} ref={fault[refused]} lost={fault[lost]} {shares}",
    "gap={mean_gap_ms[p50]:.0f} ft={first_token_ms[p50]:.0f},{first_token_ms[p99]:.0f}",
    "cpu={cpu_us_per_row[total]:.0f}",
    "bill={usage[complete]:d},{usage[wrong]!s:.80}",
    "st={machine[steal]:.1%} wr={wrong}/{checked}",
)


def rate_for(seed, offered, start_s, end_s):
    """As in bench/headline.py, but in finer steps. A start of 0 is a jump."""
    traffic = ChatTraffic(seed)
    turns = cache(lambda number: traffic.conversation(number).turns)

    def error(rate):
        tokens = 0
        crowds = [] if start_s else [Crowd(0, 10, MEAN_TURNS)]
        for number, due in enumerate(crowded(traffic.arrivals(rate), crowds)):
            if due >= end_s:
                break
            for turn in turns(number):
                due += turn.pause_s
                tokens += turn.answer_tokens * (start_s <= due < end_s)
                due += 1 + turn.answer_tokens * 0.19
        return abs(tokens / (end_s - start_s) - offered)

    return min(range(offered * 3 // 4, offered * 7 // 5, 20), key=error)


def line(figures):
    shares = figures.get("fault", {}).get("good_shares", ())
    figures["shares"] = "/".join(f"{100 * share:.0f}" for share in shares)
    figures["why"] = ",".join(f"{why[:3]}{n}" for why, n in figures["misses"].items())
    parts = []
    for field in FIELDS:
        with suppress(KeyError, TypeError, ValueError):
            parts.append(field.format_map(figures))
    return " ".join(parts)


def command(name, seed):
    offset, options, load = CASES[name]
    python = Path(".venv/bin/python").absolute() if offset < 3 else sys.executable
    options += f" --seed {seed + offset} --link 10 --set stand_in.device_gb=73 --check-idly --json"
    if load:
        options += f" --rate {rate_for(seed + offset, *load)}"
    if is_brief:
        options += " --warm 2 --window 5 --tail 1 --load-s 0 --event-at 1"
    return [str(python), "-m", "ringserve", "bench", *options.split()]


def take(cores, names):
    for name in names.split():
        start = time.monotonic()
        limit = ["timeout", "-sINT", "-k10", f"{max(1, began + LIMIT_S - start):.0f}"]
        argv = ["taskset", "-c", cores, *limit, *command(name, seed)]
        done = subprocess.run(argv, capture_output=True, text=True)
        try:
            shown = line(json.loads(done.stdout.splitlines()[-1]))
        except (ValueError, IndexError, KeyError):
            shown = "no figures"
        failure = f" FAILED {done.returncode} {done.stderr[-250:]}" if done.returncode else ""
        print(f"{name} {time.monotonic() - start:.0f}s {shown}{failure}", flush=True)


if __name__ == "__main__":
    began, new, is_brief = (
        time.monotonic(),
        Path(__file__).resolve().parents[2],
        "--brief" in sys.argv,
    )
    turns = Path(".turns")
    turn = len(turns.read_text()) if turns.exists() else 0
    turns.write_text("x" * (turn + 1))
    seed = int(sys.argv[1]) + 10 * turn
    if not (is_brief and turn):
        with ThreadPoolExecutor(len(CORES)) as lanes:
            list(lanes.map(take, CORES, NEW if Path.cwd() == new else OLD))
        print("seed", seed)
