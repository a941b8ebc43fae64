"""Real processes: traffic and exports while loaders and their ledgers die or lose their disks.

    pytest -p tests.conftest -s journal/experiments/ledger_chaos.py

Every export must read the same ever after, and the exports must add up to what clients got.
"""

import json
import os
import random
import signal
import time
from collections import Counter
from contextlib import suppress

import psutil
import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.processes import title
from tests.usage.bills import COLUMNS, RING, ask

FAULTS = "kill", "kill the ledger", "old disk", "empty disk", "old cache", "no cache", "pause"


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 4))))
def test_exports_outlive_the_loader(cluster, seed):
    def export(by, since, until):
        period = "--since", since, "--until", until, "--require-complete", "--json"
        return wait_for(lambda: cluster.run("usage", "--by", by, *period, check=False).stdout, by)

    choose, got, exports, since = random.Random(seed), Counter(), {}, time.time()
    cluster.up(cluster.plan(RING))
    disks = [cluster.copy_disk("loader")]
    for fault in choose.sample(FAULTS * 2, 2 * len(FAULTS)):
        got += ask(cluster, 10)
        time.sleep(choose.uniform(0, 2))
        loader = cluster.node("loader")
        if fault == "kill the ledger":
            for each in loader.family():
                with suppress(psutil.Error):
                    title(each) == "ringserve ledger" and each.send_signal(signal.SIGKILL)
        elif fault == "pause":
            with cluster.paused(loader):
                got += ask(cluster, 10)
        else:
            cluster.kill(loader)
            got += ask(cluster, 10)
            if "disk" in fault:
                cluster.wipe(loader, choose.choice(disks) if fault == "old disk" else None)
            for path in loader.state_dir.glob("usage.sqlite*") if "cache" in fault else ():
                path.unlink()
            for path in choose.choice(disks).glob("usage.sqlite*") if fault == "old cache" else ():
                (loader.state_dir / path.name).write_bytes(path.read_bytes())
            cluster.restart(loader)
        until = time.time()
        for by in "tenant", "request":
            exports[by, since, until] = export(by, since, until)
        for query in choose.sample(list(exports), 2):
            assert export(*query) == exports[query], fault
        since = until
        disks.append(cluster.copy_disk("loader"))
    billed = Counter()
    for query, text in exports.items():
        assert export(*query) == text and not json.loads(text)["gap_details"]
        for line in json.loads(text).get("tenants", ()):
            billed.update({name: line[name] for name in COLUMNS})
    assert +billed == got and got["completed"] >= 140
