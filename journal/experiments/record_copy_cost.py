"""Times a stage's usage record for one step, with each way of getting it to the disk.

    python journal/experiments/record_copy_cost.py FOLDER [FREEZE]

`FOLDER` is on the disk. With `FREEZE`, it must be a mount of its own, which is frozen for a second.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from ringserve.protocol.fence import RingId
from ringserve.rows import ENTRY
from ringserve.usage import log, record
from ringserve.usage.record_reader import new_record
from ringserve.usage.scribe import Scribe

LABEL = record.Label(RingId(1, 1, "r"), 7)
SESSIONS, ROWS = 800, 64
FREEZE = 'sleep 0.5; fsfreeze -f "$0"; sleep 1; fsfreeze -u "$0"'
"""Another process must thaw it, since a store that faults holds the interpreter's lock."""


def steps(stage, device_s):
    table, took = np.zeros(ROWS, ENTRY), []
    if sys.argv[2:]:
        subprocess.Popen(["sh", "-c", FREEZE, sys.argv[1]])
    cpu, until = time.process_time(), time.monotonic() + 3
    while time.monotonic() < until:
        seats = (np.arange(ROWS) + len(took) * ROWS) % SESSIONS
        table["seat"], table["session"], table["position"] = seats, seats + 1, len(took)
        began = time.perf_counter()
        stage.add(table)
        added = time.perf_counter()
        if device_s:
            time.sleep(device_s)
        woke = time.perf_counter()
        stage.await_copy()
        took.append(added - began + time.perf_counter() - woke)
    typical, slow, worst = np.percentile(took, [50, 99, 100]) * 1e6
    cpu = (time.process_time() - cpu) / len(took) * 1e6
    return f"{typical:.1f} us, slowest 1% {slow:.0f}, worst {worst:.0f}; CPU {cpu:.0f} us a step"


for way in "memory alone", "copied by a thread", "mapped on the disk":
    for device_s in (0.004,) if sys.argv[2:] else (0.004, 0):
        with (
            tempfile.TemporaryDirectory(dir=sys.argv[1]) as disk,
            tempfile.TemporaryDirectory(dir="/dev/shm") as memory,
        ):
            own = log.Disk(memory=Path(memory), has_threads="thread" in way)
            scribe = Scribe(Path(disk), "agent", "h", 1, own)
            scribe.watch(1, reader := new_record(scribe.roster, LABEL))
            path = record.reopened(reader.mapping.fileno())
            if "mapped" in way:
                (path := Path(disk, "r")).write_bytes(record.empty(msgspec.msgpack.encode(LABEL)))
            print(f"{way}, device {device_s * 1000:.0f} ms:", steps(record.Record(path), device_s))
            scribe.close()
