"""Random kills, pauses and old disks on real members: `python etcd_storm.py VERSION SEED SECONDS`.

Run it with the checkout on PYTHONPATH. A writer commits throughout. After each old disk, all three
members must come back by themselves with every confirmed commit.
"""

import random
import signal
import sys
import tempfile
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

from tests.log.etcd.members import ALL, Members

version, rng, seconds = sys.argv[1], random.Random(int(sys.argv[2])), float(sys.argv[3])
with tempfile.TemporaryDirectory() as root, closing(Members(Path(root), version)) as members:

    def write():
        while True:
            with suppress(RuntimeError):  # A member started or ended meanwhile.
                members.try_commit()
            time.sleep(0.02)

    def check():
        with writing:
            members.commit()
            members.assert_whole()

    writing, try_commit = threading.RLock(), members.try_commit

    def locked(value=b""):
        with writing:
            return try_commit(value)

    members.try_commit = locked
    members.start(*ALL)
    check()
    threading.Thread(target=write, daemon=True).start()
    end, backs, longest = time.monotonic() + seconds, 0, 0
    while time.monotonic() < end:
        victim = rng.choice(ALL)
        old_disk = members.copy_disk(victim)
        for _ in range(3):
            some = rng.sample(ALL, rng.randint(1, 3))
            if rng.random() < 0.3:
                members.signal(signal.SIGSTOP, *some)
                time.sleep(rng.uniform(0, 2))
                members.signal(signal.SIGCONT, *some)
                continue
            members.kill(*some)
            time.sleep(rng.uniform(0, 1))
            members.start(*some)
            time.sleep(rng.uniform(0, 3))
        members.kill(lagging := rng.choice([each for each in ALL if each != victim]))
        time.sleep(rng.uniform(0, 2))
        members.kill(*set(ALL) - {lagging})
        members.put_back(victim, old_disk if rng.random() < 0.7 else None)
        members.start(*ALL)
        began = time.monotonic()
        check()
        backs, longest = backs + 1, max(longest, time.monotonic() - began)
    print(f"RESULT {backs} bad disks, {len(members.confirmed)} commits, whole in {longest:.1f} s")
