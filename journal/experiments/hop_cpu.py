"""CPU a row by kind of thread, on shaped hosts at 10 Gbit/s. See decisions/native-hop.md.

    python journal/experiments/hop_cpu.py loops|saturate|chat CORES=CHECKOUT[,NAME=VALUE]... ...

The runs are side by side, each on its own cores. Rows are counted from the bytes on a middle link,
so a short run loses none. Each kind has its µs a row, and its busiest thread's share of a core.
"""

import json
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

LOADS = {
    "loops": "streams --sessions 720 --prompt-tokens 135 --answer-tokens 64 --warm 12 --window 10",
    "saturate": "saturate --warm 5 --window 10",
    "chat": "chat --rate 4300 --seed 1 --warm 40 --window 15",
}
ROW_BITS = 16_512 * 8 * 1514 / 1448


def kind_of(process):
    title = " ".join(process.cmdline()).strip()
    if title.startswith(("ringserve stage", "ringserve sender")):
        return title.split()[1]
    marks = {"agent-r0h0": "head", "agent-r0": "agent", "gateway-": "gateway"}
    return next((kind for mark, kind in marks.items() if mark in title), "")


def threads(bench):
    found = {}
    for process in psutil.Process(bench.pid).children(recursive=True):
        try:
            kind = kind_of(process)
            for each in process.threads() if kind else ():
                name = "receiver" if kind == "agent" and each.id != process.pid else kind
                if Path(f"/proc/{each.id}/comm").read_text() == "row sender\n":
                    name = "sender"
                found[name, each.id] = each.user_time + each.system_time
        except (OSError, psutil.Error):
            pass
    return found


def run(load, where):
    cores, label = where.split("=", 1)
    checkout, *switches = label.split(",")
    words = f"env {' '.join(switches)} taskset -c {cores} {checkout}/.venv/bin/ringserve bench "
    words += LOADS[load]
    words += " --link 10 --tail 0.5 --load-s 0 --json"
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(words.split(), **pipes) as bench:
        said = []
        while "scoring" not in (line := bench.stderr.readline()):
            said.append(line)
            if not line:
                return f"{checkout} failed: {''.join(said)[-300:]}"
        before, began = threads(bench), time.monotonic()
        time.sleep(5)
        after, seconds = threads(bench), time.monotonic() - began
        figures = json.loads(bench.communicate()[0])
    rows = figures["links"]["sent_gbit_per_s"]["r0h1"] * 1e9 / ROW_BITS
    shares = defaultdict(list)
    for key in after.keys() & before.keys():
        shares[key[0]].append((after[key] - before[key]) / seconds)
    kinds = (f"{k} {sum(v) / rows * 1e6:.0f}/{max(v):.0%}" for k, v in sorted(shares.items()))
    return (
        f"{label.split('/')[-1]}: {figures['cores']['total'] / rows * 1e6:.0f} us,"
        f" {figures['tokens_per_s']:.0f} tok/s, {rows:.0f} rows/s,"
        f" gap {figures['gap_ms']['p50']:.0f}, wrong {figures['wrong']},"
        f" steal {figures['machine']['steal']:.1%}; {' '.join(kinds)}"
    )


with ThreadPoolExecutor() as pool:
    print(*pool.map(lambda where: run(sys.argv[1], where), sys.argv[2:]), sep="\n")
