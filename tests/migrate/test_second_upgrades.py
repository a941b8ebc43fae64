"""An operator upgrades from 0.10.0, goes back with the old store, and upgrades again."""

import shutil
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from ringserve.log import holder
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.migrate import folders
from tests.migrate.folders import NODES
from tests.migrate.stores import converted

WITH_LOW_ERAS = """
from ringserve.log.records import Record
real = Record.followed_by
Record.followed_by = lambda *arguments, era=0: real(*arguments, era=era * (era < 10**6))
import ringserve.__main__
"""


def recover_old_store(folder):
    """Add the entries that 0.10.0's `recover` writes."""
    recovery = {"type": "Recovery", "at": folders.now(), "gateways": ["gw1", "gw2"], "agents": []}
    with closing(sqlite3.connect(folder / "journal.sqlite")) as database, database:
        [(last,)] = database.execute("SELECT MAX(sequence) FROM journal")
        [(term,)] = database.execute("UPDATE leader SET term = ? RETURNING term", [2**51])
        began = {"type": "TermBegan", "loader": "loader", "term": term}
        for sequence, record in enumerate([recovery, began], last + 1):
            entry = {"sequence": sequence, "at": folders.now(), "record": record}
            row = sequence, msgspec.msgpack.encode(entry)
            database.execute("INSERT INTO journal (sequence, entry) VALUES (?, ?)", row)


def holders(cluster):
    names = [name.split()[1] for name in cluster.json("status")["holders"]]
    return len(names) == 3 and "loader" not in names and names


@pytest.mark.parametrize("release", ["0.10.0"])
def test_the_first_upgrade_s_log_does_not_replace_the_old_store(only_copy, cluster, release):
    """One holder of that log is away until the second upgrade is over."""
    seen = folders.unpack(release, cluster.root)
    old = shutil.copytree(cluster.folder, cluster.root / "old")
    folders.start(cluster)
    folders.wait_until_sound(cluster)
    for _ in range(3):  # So that its terms are the higher.
        cluster.restart("loader")
        away = wait_for(lambda: holders(cluster), "holders")[0]
    cluster.run("drain", "--ring", "west", "--reason", "of the first upgrade")
    for name in NODES:
        cluster.kill(name, whole_host=True)
    cluster.wipe("loader")
    stale = cluster.node(away).state_dir / holder.NAME
    kept = stale.rename(cluster.root / "kept")
    shutil.copytree(old / "loader-loader", cluster.node("loader").state_dir, dirs_exist_ok=True)
    recover_old_store(cluster.node("loader").state_dir)
    for name in NODES:
        state = cluster.node(name).state_dir
        for path in state.glob("assignment.*"):
            path.unlink()
        shutil.copy(old / state.name / "assignment.json", state)
    for memo in Path("/dev/shm").glob(f"ringserve-memo-{Cluster(cluster.folder).id}-*"):
        memo.unlink()  # The old release's gateways overwrite these.
    for name in *NODES, "loader":
        cluster.restart(name)
    wait_for(cluster.all_joined, "the nodes to join")
    folders.wait_until_sound(cluster)
    wait_for(lambda: holders(cluster), "three copies of the new log")
    assert cluster.json("history")["events"] == seen["history"]["events"]

    for name in away, "loader":
        cluster.kill(name)
    shutil.rmtree(stale, ignore_errors=True)
    kept.rename(stale)
    for name in away, "loader":
        cluster.restart(name)
    wait_for(cluster.all_joined, "the nodes to join")
    cluster.run("drain", "--ring", "west", "--reason", "of the second upgrade")
    reasons = [event["reason"] for event in cluster.json("history")["events"]]
    assert "of the first upgrade" not in reasons and "halted" not in cluster.problems()


@pytest.mark.parametrize("release", ["0.10.0"])
def test_a_recovered_old_store_does_not_outrank_the_log_that_was_made_of_it(
    only_copy, cluster, release
):
    """Releases up to 0.14.0 gave that log a low era, however often the store was recovered."""
    folders.unpack(release, cluster.root)
    recover_old_store(cluster.folder / "loader-loader")
    old_disk = shutil.copytree(cluster.folder / "loader-loader", cluster.root / "old")
    cluster.command = sys.executable, "-c", WITH_LOW_ERAS
    folders.start(cluster)
    folders.wait_until_sound(cluster)
    wait_for(lambda: holders(cluster), "three copies of the log")
    cluster.node("loader").argv[:3] = cluster.command = RINGSERVE
    cluster.run("unload", 4)
    history = cluster.json("history")
    cluster.wipe("loader")
    shutil.copytree(old_disk, cluster.node("loader").state_dir, dirs_exist_ok=True)
    cluster.restart("loader")
    wait_for(lambda: cluster.json("history") == history, "the true log")
    assert "halted" not in cluster.problems()


@pytest.mark.parametrize("is_recovered", [False, True])
def test_a_log_beside_an_old_store_is_refused_if_that_was_recovered_since(tmp_path, is_recovered):
    folders.unpack("0.10.0", tmp_path)
    folder = tmp_path / "cluster" / "loader-loader"
    backup = (folder / "journal.sqlite").read_bytes()
    first = converted(tmp_path, folder, 0)
    (folder / "journal.sqlite").write_bytes(backup)
    if not is_recovered:
        assert converted(tmp_path, folder, 0) == first
        return
    recover_old_store(folder)
    with pytest.raises(RingserveError, match="has recovered its store since"):
        converted(tmp_path, folder, 0)


def test_the_damaged_remains_of_an_old_store_stop_no_loader(tmp_path):
    folders.unpack("0.10.0", tmp_path)
    folder = tmp_path / "cluster" / "loader-loader"
    first = converted(tmp_path, folder, 0)
    (folder / "journal.sqlite").write_bytes(b"x" * 8192)
    assert converted(tmp_path, folder, 0) == first
