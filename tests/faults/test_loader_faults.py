"""Promise 3 when the loader or its store is killed, frozen or replaced.

The product has no hooks for these tests. With PostgreSQL, a trigger holds each journal write at
its commit until the test lets it through. With SQLite, the test watches the file's commit counter.
"""

import time
from contextlib import contextmanager
from dataclasses import replace
from itertools import count

import psycopg
import pytest

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import settle
from tests.faults.holders import keep_most_copies_off
from tests.faults.scenario import (
    BRISK,
    COUNTABLE,
    EAST,
    KEYLESS,
    TWELVE,
    completion,
    in_background,
    never_whole,
    slow_to_start,
)

SHORT = replace(KEYLESS, answer=8, sigma=0.3)
"""So that each of many reloads drains at once."""
UNLOADED = ("generation_retired", "no_ring", "model_not_found")


@pytest.fixture
def store(postgres):
    return postgres.database()


def leader(cluster):
    return cluster.node(cluster.json("status")["loader"])


def assert_converges(run, plan, generation):
    settle(run.cluster)
    planned = [(generation, i, stage.host) for i, stage in enumerate(plan.rings[0].stages)]
    assert [(s.generation, s.index, s.host) for s in run.cluster.stages()] == planned
    run.answers(5, generation)


def assert_unload_leaves_nothing(cluster, generation):
    command = cluster.unload(generation)
    assert (command.error, command.unconfirmed_hosts, cluster.stages()) == ("", (), [])


class FileWrites:
    """Kills the loader as soon as a commit shows in the index of SQLite's write-ahead log."""

    def __init__(self, cluster):
        self._cluster = cluster

    def _counter(self):
        with (self._cluster.node("loader").state_dir / "log.sqlite-shm").open("rb") as index:
            return int.from_bytes(index.read(12)[8:], "little")

    def kill_at(self, write, work):
        last = self._counter() + write
        doing = in_background(work)
        while self._counter() < last and not doing.done():
            time.sleep(0.0001)
        if reached := self._counter() >= last:
            self._cluster.restart("loader")
        doing.result()
        return reached


class ServerWrites:
    """Kills the loader while a commit is held, which then either goes through or is lost."""

    GATE = """
        CREATE SEQUENCE writes;
        CREATE TABLE gate AS SELECT 0::bigint AS write;
        CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('test.counted', true) IS DISTINCT FROM 'yes' THEN
                PERFORM set_config('test.counted', 'yes', true);
                IF nextval('writes') = (SELECT write FROM gate) THEN
                    PERFORM pg_advisory_xact_lock(77);
                END IF;
            END IF;
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER held AFTER INSERT ON log_rows
            DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.stream = 'journal')
            EXECUTE FUNCTION hold();
    """
    HELD = """
        SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 77 AND NOT granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    """

    def __init__(self, cluster, url, commits):
        self._cluster, self._commits = cluster, commits
        self._sql = psycopg.connect(url, autocommit=True)
        self._sql.execute(self.GATE)

    @contextmanager
    def holding(self, write):
        self._sql.execute("SELECT pg_advisory_lock(77)")
        self._sql.execute("UPDATE gate SET write = nextval('writes') + %s", [write])
        try:
            yield lambda: self._sql.execute(self.HELD).fetchone()
        finally:
            self._sql.execute("SELECT pg_advisory_unlock(77)")

    def kill_at(self, write, work):
        with self.holding(write) as held:
            doing = in_background(work)
            wait_for(lambda: held() or doing.done(), f"journal write {write}")
            if reached := held():
                self._cluster.kill("loader")
                if not self._commits:
                    self._sql.execute("SELECT pg_terminate_backend(%s, 60000)", reached)
        if reached:
            self._cluster.restart("loader")
        doing.result()
        return bool(reached)


@pytest.mark.parametrize(
    ("journal", "strategy"),
    [("sqlite", "overlap"), ("postgres-commits", "swap"), ("postgres-loses", "overlap")],
)
def test_the_loader_killed_at_every_journal_write(
    cluster, start, request, record_property, journal, strategy
):
    url = journal != "sqlite" and request.getfixturevalue("store")
    tables = {"stand_in": BRISK, "reload": {"strategy": strategy}}
    old, new = (cluster.plan(TWELVE, model=cluster.model(seed), **tables) for seed in (1, 2))
    run = start(old, *(["--store", url] if url else []))
    writes = ServerWrites(cluster, url, "commits" in journal) if url else FileWrites(cluster)
    run.load_up(10, SHORT)
    loads = []

    def reload_and_unload():
        loads.append(cluster.load(new))
        assert_converges(run, new, loads[-1].generation)
        assert_unload_leaves_nothing(cluster, loads[-1].generation)

    for write in count(1):
        if not writes.kill_at(write, reload_and_unload):
            break
        settle(cluster)
        assert cluster.stages() == []
        run.answers(5, cluster.load(old).generation)
    record_property("writes at which the loader was killed", write - 1)
    assert write > 5, "saved, placing, serving, retired and unloaded are five writes at least"
    run.judge(may_fail=UNLOADED)


def test_no_command_leaves_before_its_record_is_durable(cluster, start, store):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--store", store)
    run.load_up(10, SHORT)
    writes, new = ServerWrites(cluster, store, True), cluster.plan(EAST, model=cluster.model(2))
    for command, stages in [
        (lambda: cluster.load(new, "--no-wait"), {1}),
        (lambda: cluster.unload(2), {2}),
    ]:
        with writes.holding(1) as held:
            doing = in_background(command)
            wait_for(held, "the write")
            time.sleep(2)
            assert {stage.generation for stage in cluster.stages()} == stages
            assert not doing.done()
        assert not doing.result().error
        if stages == {1}:
            cluster.load(new)
        settle(cluster)
    run.judge(may_fail=UNLOADED)


@pytest.mark.parametrize("placements", [(1, 2, 3, 4), (5, 6, 7, 8), (9, 10, 11, 12)], ids=str)
def test_the_loader_killed_after_each_of_12_placements(cluster, start, placements):
    """Each stage has a host of its own, and the hosts that are not yet to place are down."""
    hosts = [f"h{number}" for number in range(1, 13)]
    old = cluster.plan(ring("east", "h0", 12), stand_in=BRISK)
    new = cluster.plan(ring("east", " ".join(hosts), 12), model=cluster.model(2), stand_in=BRISK)
    run = start(old, "--spare-hosts", ",".join(hosts))
    run.load_up(10, SHORT)
    for placed in placements:
        keep_most_copies_off(cluster, *hosts[placed:])
        for host in hosts[placed:]:
            cluster.kill(host)
        generation = cluster.load(new, "--no-wait").generation
        wait_for(lambda: len(run.stages(generation)) == placed, "the placements")  # noqa: B023
        cluster.kill("loader")
        before = run.stages(generation)
        assert len(before) == placed
        for node in ["loader", *hosts[placed:]]:
            cluster.restart(node)
        assert cluster.load(new).generation == generation
        assert_converges(run, new, generation)
        assert set(before) <= set(cluster.stages())
        assert_unload_leaves_nothing(cluster, generation)
        run.answers(5, cluster.load(old).generation)
    run.judge(may_fail=UNLOADED)


def test_a_paused_loader_wakes_deposed_and_can_neither_command_nor_report(
    cluster, start, store, record_property
):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--store", store, "--loaders", 2)
    run.load_up(20, KEYLESS)
    first = leader(cluster)
    (second,) = (node for node in cluster.role("loader") if node is not first)
    # The paused loader believes in generation 2, and has a command waiting for it to complete.
    doomed = never_whole(cluster)
    waiting = in_background(cluster.load, doomed, check=False)
    wait_for(lambda: len(run.stages(2)) == 4, "the stages of generation 2")
    cluster.pause(first)
    paused_at = now()
    assert leader(cluster) is second
    record_property("seconds to take over (aim 5)", round(now() - paused_at, 2))
    assert not cluster.unload(2).error
    assert cluster.load(cluster.plan(EAST, model=cluster.model(3), stand_in=BRISK)).generation == 3
    assert waiting.result().error
    stages = cluster.stages()

    # With the store out of its reach too, it cannot even learn that it was deposed.
    cluster.pause(second)
    with psycopg.connect(store) as sql:
        sql.execute("LOCK TABLE log_lead")
        cluster.resume(first)
        unloading = in_background(cluster.unload, 3)
        time.sleep(6)
        assert not unloading.done()
        assert cluster.stages() == stages
        run.answers(generation=3)
    cluster.resume(second)
    assert not unloading.result().error
    run.judge(may_fail=UNLOADED)
    assert [load["generation"] for load in cluster.json("history")["loads"]] == [1, 2, 3]


def test_a_standby_finishes_the_load_of_a_killed_leader(cluster, start, store):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--store", store, "--loaders", 2)
    run.load_up(30, replace(COUNTABLE, keyed=0.2))
    first = leader(cluster)
    new = slow_to_start(cluster, EAST, 2)
    loading = in_background(cluster.load, new)
    run.catch_starting(1)
    cluster.kill(first)
    assert loading.result().generation == 2
    run.answers(generation=2)
    run.judge(may_fail=["store_unavailable"])


def test_a_store_that_crashes_in_mid_reload_loses_no_load_key_or_row(cluster, start, postgres):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--store", postgres.database(), "--loaders", 2)
    run.load_up(30, COUNTABLE)
    keyed = run.ask(completion(), key="bound")
    new = slow_to_start(cluster, EAST, 2)
    assert cluster.load(new, "--no-wait").generation == 2
    run.catch_starting(1)
    postgres.crash()
    unloading = in_background(cluster.unload, 1)
    run.answers(60, generation=1)
    assert not unloading.done()
    postgres.start()
    assert not unloading.result().error
    assert cluster.load(new).generation == 2
    again = run.ask(completion(), key="bound")
    assert again.status == 410 or again.completion == keyed.completion
    run.answers(generation=2)
    run.judge(may_fail=UNLOADED)


@pytest.mark.parametrize("frozen", ["loader", "store"])
def test_streams_do_not_notice_a_control_plane_frozen_for_30_s(
    cluster,
    start,
    postgres,
    record_property,
    frozen,
):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--store", postgres.database())
    run.load_up(30, COUNTABLE)
    stages = cluster.stages()
    with cluster.paused("loader") if frozen == "loader" else postgres.frozen():
        frozen_at = now()
        keyed = run.send(completion(), key="needs-the-store")
        while now() < frozen_at + 30:
            run.answers()
            assert run.health() == 200
        assert not keyed.done() or keyed.result().error == "store_unavailable"
    assert run.ask(completion(), key="needs-the-store").outcome == "complete"
    run.judge(may_fail=["store_unavailable"])
    assert sum(run.failures().values()) <= 1
    assert cluster.stages() == stages
    assert run.assert_exact_usage().complete
    gap = max(run.longest_gap(frozen_at + second) for second in range(30))
    record_property("longest gap in seconds", round(gap, 2))
    cluster.load(cluster.plan(EAST, model=cluster.model(2)))
