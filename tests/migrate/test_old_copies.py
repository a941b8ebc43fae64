"""An old store that had lost commits halts the loader that converts it, as it would have 0.10.0."""

import json
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest

from ringserve.migrate import history, tables
from ringserve.migrate.node import OldMark
from ringserve.proof.local import wait_for
from tests.migrate import folders
from tests.migrate.clients import resend_all
from tests.migrate.folders import NODES


def change(root, part, *statements):
    path = root / "cluster" / "loader-loader" / f"{part}.sqlite"
    with closing(sqlite3.connect(path)) as database, database:
        return [database.execute(statement).fetchall() for statement in statements]


def history_of(root):
    with tables.opened(root / "cluster" / "loader-loader") as old:
        return history.read(old)


def marks_of(root):
    paths = sorted((root / "cluster").glob("*/mark.json"))
    found = [json.loads(path.read_text()) for path in paths]
    return [OldMark(*(mark[name] for name in OldMark.__struct_fields__)) for mark in found]


LOSSES = {
    "journal": ("journal", "DELETE FROM journal WHERE sequence > 30"),
    "key store": ("keys", "UPDATE keys_clock SET commits = 1"),
    "ledger": ("ledger", "UPDATE usage_ledger SET commits = 1"),
}


@pytest.mark.parametrize("part", LOSSES)
@pytest.mark.parametrize("release", ["c23142a", "0.8.0", "0.10.0"])
def test_the_nodes_marks_show_which_part_went_back(tmp_path, release, part):
    folders.unpack(release, tmp_path)
    marks, sound = marks_of(tmp_path), history_of(tmp_path)
    assert len(marks) == len(NODES) and not sound.loss and not any(map(sound.lacking, marks))
    assert sound.lacking(OldMark(marks[0].term + 1, 1)) == "journal"
    change(tmp_path, *LOSSES[part])
    assert set(map(history_of(tmp_path).lacking, marks)) == {part}


def test_a_store_is_the_same_only_under_its_own_sealed_lock(tmp_path):
    folders.unpack("0.10.0", tmp_path)
    assert history_of(tmp_path).origin == "copied"
    lock = tmp_path / "cluster/loader-loader/journal.lock"
    subprocess.run(
        ["fallocate", "--keep-size", "-l", str(2 * lock.stat().st_blksize), lock], check=True
    )
    for start, origin in (history.BOOT_ID.read_text(), "same"), ("another boot", "restarted"):
        row = f"('inode {lock.stat().st_ino}', '{start}')"
        change(
            tmp_path, "journal", "DELETE FROM whereabouts", f"INSERT INTO whereabouts VALUES {row}"
        )
        assert history_of(tmp_path).origin == origin
    change(tmp_path, "journal", "UPDATE leader SET beat = 1")
    assert history_of(tmp_path).origin == "copied"


def halt_of(cluster):
    wait_for(lambda: "halted" in cluster.problems(), "the loader to halt")
    assert cluster.stages() == []
    return cluster.json("status")["problems"][0]["text"]


@pytest.mark.parametrize("release", ["0.7.0", "0.10.0"])
def test_an_old_journal_halts_the_loader(only_copy, cluster, release):
    folders.unpack(release, cluster.root)
    change(cluster.root, *LOSSES["journal"])
    folders.start(cluster, wait=False)
    assert "the journal lacks commits" in halt_of(cluster)
    cluster.restart("loader")
    assert "the journal lacks commits" in halt_of(cluster)


@pytest.mark.parametrize("release", ["0.10.0"])
@pytest.mark.parametrize("loss", ["backup", "keys"])
def test_after_recover_the_keys_come_back_from_the_old_logs(only_copy, cluster, release, loss):
    seen = folders.unpack(release, cluster.root)
    if loss == "backup":
        change(cluster.root, "journal", "CREATE TABLE backup AS SELECT 1e9 AS taken_at")
        change(cluster.root, "keys", "DELETE FROM keys")
    else:
        (cluster.folder / "loader-loader/keys.sqlite").unlink()
    folders.start(cluster)
    cause = "a backup of 2001-09-09" if loss == "backup" else "the key store lacks commits"
    assert cause in halt_of(cluster)
    folders.wait_for_logs(cluster, "gateway gw1", "gateway gw2")
    cluster.recover()
    folders.wait_until_sound(cluster)
    assert "keys_awaited" in cluster.problems()
    cluster.run("recover", "--accept-keys")
    resend_all(cluster, seen)


@pytest.mark.parametrize("release", ["0.10.0"])
def test_a_copied_store_waits_for_every_node_but_one_that_is_forgotten(only_copy, cluster, release):
    folders.unpack(release, cluster.root)
    shutil.rmtree(cluster.folder / "agent-h3")
    (cluster.folder / "agent-h3").mkdir()
    folders.start(cluster, absent=["h2"])
    for _ in range(2):
        cluster.restart("loader")
        wait_for(lambda: "waits for node agent h2;" in cluster.run("status").stdout, "the wait")
        assert cluster.stages() == []
    cluster.run("forget", "agent", "h2")
    folders.wait_until_sound(cluster)
    cluster.kill("h4")
    cluster.restart("loader")
    cluster.run("drain", "--ring", "west")
    assert not {"awaiting_marks", "halted"} & set(cluster.problems())


@pytest.mark.parametrize("release", ["0.10.0"])
def test_keys_that_the_old_store_was_awaiting_are_not_lost(only_copy, cluster, release):
    seen = folders.unpack(release, cluster.root)
    awaiting = "UPDATE keys_clock SET recovered_until = sure + 3600"
    change(cluster.root, "keys", "DELETE FROM keys", awaiting)
    folders.start(cluster)
    folders.wait_for_logs(cluster, "gateway gw1", "gateway gw2")
    folders.wait_until_sound(cluster)
    wait_for(lambda: "keys_awaited" not in cluster.problems(), "unknown keys to be taken")
    resend_all(cluster, seen)


@pytest.mark.parametrize("release", ["0.10.0"])
def test_a_disk_from_before_the_upgrade_catches_up(only_copy, cluster, release):
    """The loader converts it again, and leads that log for several terms with no node in reach."""
    folders.unpack(release, cluster.root)
    old_disk = shutil.copytree(cluster.folder / "loader-loader", cluster.root / "old")
    folders.start(cluster)
    folders.wait_until_sound(cluster)
    wait_for(lambda: len(cluster.json("status")["holders"]) == 3, "three copies of the log")
    cluster.run("unload", 4)
    history = cluster.json("history")
    cluster.wipe("loader")
    shutil.copytree(old_disk, cluster.node("loader").state_dir, dirs_exist_ok=True)
    for node in NODES:
        cluster.kill(node)
    for _ in range(3):
        cluster.restart("loader")
        wait_for(lambda: "awaiting_marks" in cluster.problems(), "the loader to lead")
    for node in NODES:
        cluster.restart(node)
    wait_for(lambda: cluster.json("history") == history, "the loader to catch up")
    folders.wait_until_sound(cluster)
    assert "halted" not in cluster.problems()
