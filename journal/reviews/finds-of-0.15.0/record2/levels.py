"""Prints how the memory, descriptors, threads, mappings and /dev/shm of long-lived processes changed in a record.

    levels.py RECORD.jsonl
"""
import json, sys
from collections import defaultdict
series, shm = defaultdict(list), defaultdict(list)
for line in open(sys.argv[1]):
    if line.startswith('{"type": "memory"') and line.endswith("\n"):
        e = json.loads(line)
        for node, pid, title, *values in e["processes"]: series[node, pid, title].append(values)
        for node, values in e["shm"].items(): shm[node].append(values)
def some(values): return [values[round(i * (len(values) - 1) / 6)] for i in range(7)]
longest = max(map(len, series.values()))
for key, values in sorted(series.items()):
    if len(values) > longest / 2:
        kb, fds, threads, maps = zip(*some(values)); print(key[0], key[2][-16:], "MB", [k // 1024 for k in kb], "fds", list(fds), "threads", list(threads), "maps", list(maps))
for node, values in sorted(shm.items()): print(node, "/dev/shm (kB, files)", some(values))
