"""No server of the shipped store is promoted while a commit may lie only on one that is away."""

import shutil
import signal
import subprocess

from ringserve.loader.replicated import old_primary, promotion
from ringserve.proof.local import wait_for
from ringserve.proof.processes import alive, send_signal
from tests.hosts.replicated import PATRONI
from tests.hosts.test_store_repairs import commit, servers, stop, store

__all__ = ["store"]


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


def is_promoted(store, heir, last):
    """Hand over, as a primary does that is cut off, and wait for the heir's decision."""
    machine, log = store.machine(heir), heir.state_dir.with_suffix(".txt")
    old_primary.give_up_lock(store._asker, last.address, [heir.address])

    def leads():
        return (store._ask(machine, PATRONI, "/patroni") or {}).get("role") == "primary"

    def has_decided():
        if "leader" not in old_primary.read_keys(store._asker, [heir.address]):
            store._ask(machine, PATRONI, "/failover", {"candidate": heir.address})
        return "may have commits" in log.read_text() or leads()

    wait_for(has_decided, "the heir to decide")
    return leads()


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


def test_a_replica_on_an_old_disk_does_not_outvote_a_primary_that_is_late(store):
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
    shutil.rmtree(data)
    copy.rename(data)
    for node in old, behind:
        start_replica(store, node)
    assert not is_promoted(store, old, primary)
    store.start(primary)
    assert commit(store, 2) == {1, 2}
