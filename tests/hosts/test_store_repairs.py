"""The faults of the shipped store that Patroni alone does not get over."""

import resource
import shutil
import signal
import subprocess
from contextlib import closing, suppress

import psutil
import psycopg
import pytest

from ringserve.loader.replicated import disk, etcd, old_primary, promotion, roles
from ringserve.proof.local import wait_for
from ringserve.proof.processes import alive, send_signal, title
from ringserve.system.sql import Database, StoreError
from tests.hosts.replicated import MACHINES, PATRONI, ReplicatedStore
from tests.known.marks import known


@pytest.fixture
def store(machines):
    with closing(ReplicatedStore(machines)) as store:
        yield store


def servers(store):
    """The primary comes first."""
    primary = store.primary()
    return [store.members[f"postgres-{m}"] for m in sorted(MACHINES, key=lambda m: m != primary)]


def commit(store, number):
    """Return every number that the store has."""

    def numbers():
        database = Database(store.url, "test")
        with suppress(StoreError), closing(database):
            with database.transaction():
                database.execute("CREATE TABLE IF NOT EXISTS numbers (n BIGINT)")
                database.execute("INSERT INTO numbers VALUES (?)", (number,))
                rows = database.execute("SELECT n FROM numbers")
            return {n for (n,) in rows}
        return None

    return wait_for(numbers, "a commit")


def stop(node):
    node.process.terminate()
    wait_for(lambda: not alive(node.process), f"{node.name} to stop")


def test_a_store_that_was_stopped_comes_back_without_its_last_primary(store):
    primary, behind, ahead = servers(store)
    stop(behind)
    commit(store, 1)
    stop(ahead)
    stop(primary)
    shutil.rmtree(primary.state_dir)
    for node in primary, behind, ahead:
        store.start(node)
    assert commit(store, 2) == {1, 2}


def test_a_primary_that_cannot_write_leaves_until_it_can(store):
    commit(store, 1)
    primary = servers(store)[0]
    limits = primary.process.rlimit(resource.RLIMIT_FSIZE)
    primary.process.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    wait_for(lambda: servers(store)[0] is not primary, "another primary")
    assert commit(store, 2) == {1, 2}
    primary.process.rlimit(resource.RLIMIT_FSIZE, limits)
    store.wait_until_whole()


def test_what_an_old_primary_confirms_during_a_promotion_is_kept(store):
    primary, chosen, other = servers(store)
    # These two servers run on, and nothing tells them that the lock has moved.
    asleep = [node.process for node in (primary, other)]
    asleep += [child for each in asleep for child in each.children() if "patroni" in title(child)]
    with closing(old := Database(store.url, "test")):
        with old.transaction():
            old.execute("CREATE TABLE numbers (n BIGINT)")
        send_signal(asleep, signal.SIGSTOP)
        store._ask(store.machine(chosen), PATRONI, "/failover", {"candidate": chosen.address})
        old_primary.give_up_lock(store._asker, primary.address, [chosen.address])

        def has_the_lock():
            asks = any("replicated.promotion" in title(each) for each in chosen.family())
            return asks or store._ask(store.machine(chosen), PATRONI, "/primary")

        wait_for(has_the_lock, "the promotion")
        with old.transaction():
            old.execute("INSERT INTO numbers VALUES (1)")
    send_signal(asleep, signal.SIGCONT)
    wait_for(lambda: servers(store)[0] is not primary, "another primary")
    store.wait_until_whole()
    assert commit(store, 2) == {1, 2}


def test_a_member_comes_back_though_nothing_has_reaped_its_server(store):
    replica = servers(store)[1]
    family = replica.family()
    send_signal(family, signal.SIGKILL)
    wait_for(lambda: not any(map(alive, family)), "the member to end")
    pid_file = replica.state_dir / "data" / "postmaster.pid"
    with subprocess.Popen(["true"], user=pid_file.stat().st_uid) as server:
        zombie = psutil.Process(server.pid)
        wait_for(lambda: zombie.status() == psutil.STATUS_ZOMBIE, "a zombie")
        lines = pid_file.read_text().split("\n")
        lines[0], lines[2] = str(zombie.pid), str(int(zombie.create_time()))
        pid_file.write_text("\n".join(lines))
        store.start(replica)
        store.wait_until_whole()


def test_a_primary_that_its_replicas_cannot_reach_hands_over(store, machines):
    commit(store, 1)
    with machines.network.cut(primary := store.primary(), port=7432):
        wait_for(lambda: store.primary() != primary, "another primary")
        assert commit(store, 2) == {1, 2}
    store.wait_until_whole()


def kill(*nodes):
    family = [process for node in nodes for process in node.family()]
    send_signal(family, signal.SIGSTOP)
    family += [process for node in nodes for process in node.family()]
    send_signal(family, signal.SIGKILL)
    wait_for(lambda: not any(map(alive, family)), "the members to end")


def start_replica(store, node):
    store.start(node)
    folder = node.state_dir.parent / "store" / node.address
    wait_for(lambda: promotion.look_at(folder, node.address), f"{node.name} to run")


def leads(store, node):
    return (store._ask(store.machine(node), PATRONI, "/patroni") or {}).get("role") == "primary"


def is_promoted(store, heir, last):
    """Hand over, as a primary does that is cut off, and wait for the heir's decision."""
    machine, log = store.machine(heir), heir.state_dir.with_suffix(".txt")
    old_primary.give_up_lock(store._asker, last.address, [heir.address])

    def has_decided():
        if "leader" not in old_primary.read_keys(store._asker, [heir.address]):
            store._ask(machine, PATRONI, "/failover", {"candidate": heir.address})
        return "may have commits" in log.read_text() or leads(store, heir)

    wait_for(has_decided, "the heir to decide")
    return leads(store, heir)


def test_a_server_that_cannot_start_may_have_the_only_other_copy(store):
    primary, behind, ahead = servers(store)
    stop(behind)
    commit(store, 1)
    kill(primary, ahead)
    (needed := ahead.state_dir / "data" / "pg_notify").rename(needed.with_name("away"))
    store.start(ahead)
    start_replica(store, behind)
    assert not is_promoted(store, behind, primary)
    store.start(primary)
    assert commit(store, 2) == {1, 2}


@pytest.mark.parametrize("is_noted", [True, False])
def test_a_replica_on_an_old_disk_does_not_outvote_a_primary_that_is_late(store, is_noted):
    primary, behind, old = servers(store)
    stop(behind)
    stop(old)
    data, copy = old.state_dir / "data", old.state_dir.with_name("disk-old")
    subprocess.run(["cp", "-a", data, copy], check=True)
    store.start(old)
    commit(store, 1)

    def noted():
        return old_primary.noted_place(old_primary.read_keys(store._asker, [old.address]))

    place = promotion.look_at(copy.with_name("store") / old.address, old.address).place
    wait_for(lambda: noted() >= place, "the primary to note its place")
    kill(primary, old)
    if not is_noted:  # As if the primary had died right after the commit.
        etcd.put(store._asker, [old.address], f"{old_primary.KEYS}status", '{"optime": 1}', 3600)
    shutil.rmtree(data)
    copy.rename(data)
    for node in old, behind:
        start_replica(store, node)
    assert not is_promoted(store, old, primary)
    store.start(primary)
    assert commit(store, 2) == {1, 2}


def test_a_server_that_restarts_on_old_files_under_its_member_is_not_promoted(store):
    primary, behind, old = servers(store)
    data, copy = old.state_dir / "data", old.state_dir.with_name("disk-old")

    def server():
        postmaster = psutil.Process(int((data / "postmaster.pid").read_text().split()[0]))
        return [postmaster, *postmaster.children()]

    def look():
        return promotion.look_at(copy.with_name("store") / old.address, old.address)

    def have_joined():
        return all(
            disk.reports(store._asker, [n.address])[n.address].joined_at for n in (old, behind)
        )

    wait_for(have_joined, "the replicas to meet the primary")
    with store._network.cut(store.machine(behind)):
        send_signal(paused := server(), signal.SIGSTOP)
        subprocess.run(["cp", "-a", data, copy], check=True)
        send_signal(paused, signal.SIGCONT)
        commit(store, 1)
        kill(primary)
        send_signal(member := old.family(), signal.SIGSTOP)
        send_signal(crashed := server(), signal.SIGKILL)
        wait_for(lambda: not any(map(alive, crashed)), "the server to end")
        shutil.rmtree(data)
        copy.rename(data)
        send_signal(member, signal.SIGCONT)
        wait_for(look, "the server to run again")
    logs = [node.state_dir.with_suffix(".txt") for node in (old, behind)]
    sizes = [len(log.read_text()) for log in logs]

    def leads():
        said = (store._ask(store.machine(node), PATRONI, "/patroni") for node in (old, behind))
        return any(each and each.get("role") == "primary" for each in said)

    def waits():
        news = (log.read_text()[size:] for log, size in zip(logs, sizes, strict=True))
        return any(f"waiting for {primary.address}, which" in each for each in news)

    wait_for(lambda: waits() or leads(), "an heir to decide")
    assert not leads()
    store.start(primary)
    assert commit(store, 2) == {1, 2}


def black_out_and_start_the_primary_without_its_last_commit(store, primary, *replicas):
    """Return once it leads, or waits for its replicas. It has commit 1, and lacks commit 2."""
    data, copy = primary.state_dir / "data", primary.state_dir.with_name("disk-old")
    commit(store, 1)
    postmaster = psutil.Process(int((data / "postmaster.pid").read_text().split()[0]))
    send_signal(paused := [postmaster, *postmaster.children()], signal.SIGSTOP)
    subprocess.run(["cp", "-a", data, copy], check=True)
    send_signal(paused, signal.SIGCONT)
    commit(store, 2)
    kill(primary, *replicas)
    # As if the primary had died right after the commit.
    etcd.put(store._asker, [primary.address], f"{old_primary.KEYS}status", '{"optime": 1}', 3600)
    shutil.rmtree(data)
    copy.rename(data)
    store.start(primary)
    log = primary.state_dir.with_suffix(".txt")
    wait_for(lambda: "compare logs" in log.read_text() or leads(store, primary), "its decision")


def test_after_a_blackout_a_primary_that_lacks_only_its_last_commit_does_not_lead(store):
    primary, *replicas = servers(store)
    black_out_and_start_the_primary_without_its_last_commit(store, primary, *replicas)
    assert not leads(store, primary)
    for node in replicas:
        store.start(node)
    assert commit(store, 3) == {1, 2, 3}
    store.wait_until_whole()


def test_two_primaries_that_crashed_round_a_failover_come_back_without_the_third(store):
    first, *replicas = servers(store)
    commit(store, 1)
    sync = old_primary.read_keys(store._asker, [first.address])["sync"]
    kill(first)
    commit(store, 2)
    second, third = sorted(replicas, key=lambda node: store.machine(node) != store.primary())
    kill(second, third)
    # As if it had died right after its promotion, and were back before its lock ran out.
    for key, value in ("sync", sync), ("leader", second.address):
        etcd.put(store._asker, [second.address], old_primary.KEYS + key, value, 3600)
    for node in first, second:
        store.start(node)
    assert commit(store, 3) == {1, 2, 3}


@pytest.mark.parametrize(
    "files", [2, pytest.param(0, marks=known("its recovery moves on to the log's next file"))]
)
def test_a_primary_that_restarts_on_old_files_under_its_member_does_not_lead(store, files):
    primary, *replicas = servers(store)
    data, copy = primary.state_dir / "data", primary.state_dir.with_name("disk-old")
    postmaster = psutil.Process(int((data / "postmaster.pid").read_text().split()[0]))
    send_signal(server := [postmaster, *postmaster.children()], signal.SIGSTOP)
    subprocess.run(["cp", "-a", data, copy], check=True)
    send_signal(server, signal.SIGCONT)
    login = roles.login(primary.address, copy.with_name("store") / primary.address)
    for _ in range(files):
        commit(store, 1)
        with psycopg.connect(login) as admin:
            admin.execute("SELECT pg_switch_wal()")
    commit(store, 1)
    kill(*replicas)
    send_signal(member := primary.family(), signal.SIGSTOP)
    send_signal(server := [postmaster, *postmaster.children()], signal.SIGKILL)
    wait_for(lambda: not any(map(alive, server)), "the server to end")
    shutil.rmtree(data)
    copy.rename(data)
    send_signal(member, signal.SIGCONT)
    wait_for(lambda: any("replicated.promotion" in title(p) for p in primary.family()), "its turn")
    for node in replicas:
        store.start(node)
    [leader] = wait_for(lambda: [n for n in (primary, *replicas) if leads(store, n)], "a leader")
    assert leader is not primary
    assert commit(store, 2) == {1, 2}
