"""A loader with a damaged file, a failing disk, no node or no store stops nothing for long."""

import json
import sqlite3
import sys
from contextlib import closing

import pytest

from ringserve.cli.local.ports import reserve
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import usage
from tests.faults.scenario import BRISK, completion
from tests.postgres import Postgres

ONE = ring("east", "h1", 12)


def leader(cluster):
    return json.loads(cluster.run("status", "--json", check=False).stdout or "{}").get("loader")


def is_complete(cluster):
    return not cluster.run("usage", "--require-complete", check=False).returncode


def flip(path, sql):
    """Flip a bit of the value that this query finds, wherever the file has it."""
    with closing(sqlite3.connect(path)) as file:
        [(value,)] = file.execute(sql)
    sound, found = path.read_bytes(), value[:40]
    assert found in sound
    path.write_bytes(sound.replace(found, found[:-1] + bytes([found[-1] ^ 1])))


def zero_header(path):
    with closing(sqlite3.connect(path)) as file:
        file.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    path.write_bytes(bytes(512) + path.read_bytes()[512:])


def test_a_loader_mends_each_of_its_damaged_files_and_answers_as_before(cluster, start):
    run = start(cluster.plan(ONE, stand_in=BRISK))
    first, report = run.ask(completion(), key="k"), usage(cluster)
    assert first.outcome == "complete" and report.complete
    log = (folder := cluster.node("loader").state_dir) / "log.sqlite"
    last_bill = "SELECT body FROM log_rows WHERE stream = 'usage' ORDER BY number DESC LIMIT 1"
    for harm in (
        lambda: flip(folder / "usage.sqlite", "SELECT details FROM usage_requests LIMIT 1"),
        lambda: flip(log, last_bill),
        lambda: zero_header(log),
    ):
        (loader := cluster.node("loader").process).terminate()
        loader.wait()
        harm()
        cluster.restart("loader")
        wait_for(lambda: is_complete(cluster), "a complete report")
        assert usage(cluster).stages == report.stages
    assert (folder / "log.damaged1").exists()
    assert run.ask(completion(), key="k").completion == first.completion


@pytest.mark.parametrize("fault", ["failing disk", "no node"])
def test_a_loader_that_cannot_do_the_work_gives_way(cluster, start, postgres, fault):
    run = start(cluster.plan(ONE, stand_in=BRISK), "--store", postgres.database(), "--loaders", 2)
    sick = cluster.node(wait_for(lambda: leader(cluster), "a leader"))
    [sound] = (node for node in cluster.role("loader") if node is not sick)
    if fault == "failing disk":
        (sick.state_dir / "idempotency.sqlite").unlink()
        (sick.state_dir / "idempotency.sqlite").mkdir()
    else:
        cluster.kill(sound)
        with reserve(0) as unknown:
            sick.argv += ["--listen", f"127.0.0.1:{unknown.getsockname()[1]}"]
            cluster.restart(sick)
            wait_for(lambda: "waiting for copies" in cluster.logs(), "its turn")
        cluster.restart(sound)
    wait_for(lambda: leader(cluster) == sound.name, "the takeover")
    assert run.ask(completion(), key="k").outcome == "complete"


def test_unload_needs_no_postgresql_and_a_later_leader_has_it(cluster, start):
    with closing(Postgres()) as server:
        start(cluster.plan(ONE, stand_in=BRISK), "--store", server.database(), "--loaders", 2)
        server.crash()
        assert cluster.json("unload", 1, "--reason", "a recall")["has_copy"] is False
        assert cluster.stages() == [] and "store_down" in cluster.problems()
        for node in cluster.nodes:
            cluster.kill(node, whole_host=True)
        for name in "h1", "gw1":
            (cluster.node(name).state_dir / "assignment.json").unlink()
        [witness] = (n for n in cluster.role("loader") if (n.state_dir / "pending.json").exists())
        [other] = (node for node in cluster.role("loader") if node is not witness)
        server.start()
        cluster.restart(other)
        wait_for(lambda: "waiting for copies" in cluster.logs(3), "its turn")
        for node in witness, "h1", "gw1":
            cluster.restart(node)
        wait_for(lambda: "a recall" in cluster.run("history", check=False).stdout, "the unload")
        assert cluster.stages() == []


NEVER_CATCHES_UP = """
from ringserve.loader import shell
from ringserve.log import start
shell.SLOW_START_S = 1
start.Start._catch_up = lambda *_: False
import ringserve.__main__
"""


def test_unload_does_not_wait_until_a_long_log_is_copied(cluster, start):
    start(cluster.plan(ONE, stand_in=BRISK))
    argv = (loader := cluster.node("loader")).argv
    loader.argv = [sys.executable, "-c", NEVER_CATCHES_UP, *argv[argv.index("loader") :]]
    cluster.restart(loader)
    wait_for(lambda: "store_down" in cluster.run("status", "--json", check=False).stdout, "status")
    assert cluster.json("unload", 1)["has_copy"] is False and cluster.stages() == []
