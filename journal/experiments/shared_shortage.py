"""Three rings and a shared standby get one core, beside busy loops, for a minute. Count the moves.

python shared_shortage.py LOOPS [--spare-standby]
"""

import os
import subprocess
import sys
import time
from contextlib import suppress

import psutil

loops, (*others, core) = int(sys.argv[1]), sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
options = "chat --rings 3 --stages 4 --layers 32 --standby --rate 1500 --load-s 1 --seed 1"
times = "--warm 15 --window 80 --tail 5"
keep = f"/tmp/pause-keep-{os.getpid()}"
print(keep, flush=True)
bench = subprocess.Popen(
    [sys.executable, "-m", "ringserve", "bench", *f"{options} {times}".split(), "--keep", keep]
)
time.sleep(30)
for agent in psutil.Process(bench.pid).children(recursive=True):
    words = " ".join(agent.cmdline())
    if "agent" in words and not ("--spare-standby" in sys.argv and "spare" in words):
        for process in (agent, *agent.children(recursive=True)):
            with suppress(psutil.Error, OSError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, [core])
spin = ["taskset", "-c", str(core), "timeout", "60", "sh", "-c", "while :; do :; done"]
for each in [subprocess.Popen(spin, start_new_session=True) for _ in range(loops)]:
    each.wait()
bench.wait()
