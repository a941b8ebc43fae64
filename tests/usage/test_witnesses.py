"""A store that goes back right after an export must be noticed, so the nodes hear of it first."""

import json
import sqlite3
import time
from contextlib import closing, suppress

from ringserve.proof.local import wait_for
from tests.usage.bills import RING, ask


def block(path):
    with suppress(FileExistsError):  # Its node has just written it again.
        path.unlink(missing_ok=True)
        path.mkdir()
    return path.is_dir()


def test_no_period_is_final_until_half_of_the_nodes_have_stored_its_mark(cluster):
    cluster.up(cluster.plan(RING))
    ask(cluster, 3)
    marks = [cluster.node(name).state_dir / "mark.json" for name in ("h1", "h2", "h3", "gw1")]
    for path in marks[1:]:
        wait_for(lambda path=path: block(path), "a folder to take the mark's place")
    export = "usage", "--require-complete", "--until", time.time()
    refused = cluster.run(*export, check=False)
    assert (refused.returncode, refused.stdout) == (1, "") and "too few nodes" in refused.stderr
    marks[1].rmdir()
    with closing(sqlite3.connect(cluster.node("loader").state_dir / "ledger.sqlite")) as ledger:
        [(commits,)] = ledger.execute("SELECT commits FROM usage_ledger")
    cluster.run(*export)
    assert all(json.loads(path.read_text())["ledger"] >= commits for path in marks[:2])


def test_a_minority_makes_no_period_final_until_the_others_are_forgotten(cluster):
    cluster.up(cluster.plan(RING))
    ask(cluster, 3)
    cluster.run("unload", 1)
    for name in (hosts := ("h1", "h2", "h3")):
        cluster.node(name).process.terminate()
    wait_for(lambda: sum(n["connected"] for n in cluster.json("status")["nodes"]) == 1, "the stops")
    export = "usage", "--require-complete", "--until", time.time()
    refused = cluster.run(*export, check=False)
    assert (refused.returncode, refused.stdout) == (1, "") and "too few nodes" in refused.stderr
    for name in hosts:
        cluster.run("forget", "agent", name)
    assert cluster.run(*export).stdout


def test_a_final_period_is_reported_in_other_ways_while_the_hosts_are_off(cluster):
    cluster.up(cluster.plan(RING))
    ask(cluster, 3)
    export = "usage", "--require-complete", "--until", time.time()
    cluster.run(*export, "--by", "tenant")
    for name in "h1", "h2", "h3":
        cluster.node(name).process.terminate()
    wait_for(lambda: sum(n["connected"] for n in cluster.json("status")["nodes"]) == 1, "the stops")
    assert cluster.run(*export, "--by", "request").stdout
    assert cluster.run(*export, "--tenant", "default").stdout


def test_a_final_period_is_reported_again_though_no_node_can_store_a_mark(cluster):
    cluster.up(cluster.plan(RING))
    ask(cluster, 3)
    export = "usage", "--by", "tenant", "--csv", "--require-complete", "--until", time.time()
    first = cluster.run(*export).stdout
    for name in "h1", "h2", "h3", "gw1":
        path = cluster.node(name).state_dir / "mark.json"
        wait_for(lambda path=path: block(path), "a folder to take the mark's place")
    cluster.run("usage")
    again = cluster.run(*export, check=False)
    assert again.stdout == first, again.stderr


def test_a_rebuilt_ledger_repeats_an_export_or_calls_it_incomplete(cluster):
    def export(*period):
        return cluster.run("usage", "--by", "tenant", "--require-complete", *period, check=False)

    def accept_all():
        gaps = [gap["id"] for gap in cluster.json("usage")["gap_details"] if not gap["accepted"]]
        for gap in gaps:
            cluster.run("usage", "--accept", gap, check=False)
        return not gaps

    cluster.up(cluster.plan(RING))
    idle = "--until", time.time()
    ask(cluster, 3)
    busy = "--until", time.time()
    first = export(*idle).stdout
    assert first and export(*busy).stdout
    cluster.run("usage")
    for node in "loader", "gw1", "h1":  # Only they know of tokens.
        cluster.wipe(node)
    cluster.make_journal()
    for node in "loader", "gw1", "h1":
        cluster.restart(node)
    wait_for(cluster.all_joined, "the nodes to join")
    cluster.recover("--plan", cluster.plan(RING).path)
    wait_for(accept_all, "every gap to be accepted")
    assert export(*idle).stdout == first
    again = export(*busy)
    assert (again.returncode, again.stdout) == (1, "") and "other counts" in again.stderr
