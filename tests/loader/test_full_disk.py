"""The loader on a small disk of its own, which something else keeps full."""

import os
import subprocess
import sys
from contextlib import closing

import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, ONCE, Scenario
from tests.loader.small_disks import ON_A_SMALL_DISK, kept_full

COMMIT_WHEN_FULL = """
import contextlib, pathlib, sys
from ringserve.loader import core, records, store
folder = pathlib.Path(sys.argv[1])
store.create(folder, "c")
journal = store.Store(folder, "c")
term = journal.claim(journal.lead(), "a")
with open(folder / "filler", "wb", buffering=0) as filler:
    for number in range(1, 101):
        with contextlib.suppress(OSError):
            while True:
                filler.write(bytes(4096))
        entry = records.Entry(number, 0, records.NodeJoined("agent", f"h{number}", "h:1"))
        journal.commit(core.Commit(term, term, (entry,), None))
print(len(journal.replay()[0].agents))
"""
COMMIT_BESIDE_A_GREEDY_WRITER = """
import contextlib, pathlib, sys
from ringserve.loader import core, records, store
from ringserve.log import reserve
folder = pathlib.Path(sys.argv[1])
store.create(folder, "c")
journal = store.Store(folder, "c")
term = journal.claim(journal.lead(), "a")
filler = open(folder / "filler", "wb", buffering=0)
lending = reserve.lending

def fill():
    with contextlib.suppress(OSError):
        while True:
            filler.write(bytes(4096))

@contextlib.contextmanager
def lending_in_vain(*arguments):
    with lending(*arguments):
        fill()
        yield

for number in range(1, 1001):
    entry = records.Entry(number, 0, records.NodeJoined("agent", f"h{number}", "h:1" * 50))
    journal.commit(core.Commit(term, term, (entry,), None))
    reserve.lending = lending_in_vain
    fill()
print(len(journal.replay()[0].agents), (folder / "journal.reserve").stat().st_size >> 20)
"""
RESTART_AND_MAKE_ROOM = """
import sqlite3
for number in range(1001, 1004):
    journal.close()
    fill()
    journal = store.Store(folder, "c")
    term = journal.claim(journal.lead(), "a")
    entry = records.Entry(number, 0, records.NodeJoined("agent", f"h{number}", "h:1"))
    journal.commit(core.Commit(term, term, (entry,), None))
filler.truncate(0)
journal.disk_problem()
[(count,)] = sqlite3.connect(folder / "journal.sqlite").execute("SELECT COUNT(*) FROM journal")
print(len(journal.replay()[0].agents), count)
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small disk needs root")


def run_on_a_small_disk(tmp_path, program):
    folder = tmp_path / "store"
    folder.mkdir()
    argv = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, folder]
    argv += [sys.executable, "-c", program, folder]
    return subprocess.run(argv, capture_output=True, text=True, timeout=HANG_S)


def test_the_journal_takes_a_commit_on_a_full_disk(tmp_path):
    done = run_on_a_small_disk(tmp_path, COMMIT_WHEN_FULL)
    assert done.stdout.split() == ["100"], done.stderr


def test_a_writer_that_takes_all_room_the_moment_it_is_freed_stops_no_commit(tmp_path):
    done = run_on_a_small_disk(tmp_path, COMMIT_BESIDE_A_GREEDY_WRITER)
    assert done.stdout.split() == ["1000", "8"], done.stderr


def test_a_loader_starts_beside_a_writer_that_takes_all_room_the_moment_it_is_freed(tmp_path):
    restart = "journal.close()\nfill()\njournal.claim(journal.lead(), 'a')\nprint('leads')"
    done = run_on_a_small_disk(tmp_path, COMMIT_BESIDE_A_GREEDY_WRITER + restart)
    assert "leads" in done.stdout, done.stderr


def test_a_journal_is_whole_after_starts_on_a_full_disk_and_can_be_copied_once_there_is_room(
    tmp_path,
):
    done = run_on_a_small_disk(tmp_path, COMMIT_BESIDE_A_GREEDY_WRITER + RESTART_AND_MAKE_ROOM)
    assert done.stdout.split()[2:] == ["1003", "1003"], done.stderr


def test_a_standby_takes_over_while_the_loaders_disk_is_full(cluster):
    east = ring("east", "h1 h1 h2 h3", 12, "h7")
    with closing(Scenario(cluster, cluster.plan(east, stand_in=BRISK))) as run:
        loader = cluster.node("loader")
        on_a_small_disk = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, str(loader.state_dir)]
        loader.argv[:0] = on_a_small_disk
        cluster.restart(loader)
        cluster.load(cluster.plan(east, stand_in=BRISK))
        run.load_up(15, ONCE)
        with kept_full(f"/proc/{loader.process.pid}/root{loader.state_dir}/filler"):
            cluster.kill("h2", whole_host=True)
            wait_for(lambda: run.stages(host="h7"), "the standby to start", 30)
            run.answers()
            wait_for(
                lambda: "in reserve" in cluster.run("status").stdout, "status to name the disk"
            )
        cluster.restart("h2")
        run.judge()
        run.assert_exact_usage()
