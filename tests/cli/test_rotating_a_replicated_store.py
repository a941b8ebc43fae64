"""A rotation ends the old certificates of a running store, which stays in service."""

import shutil
from contextlib import closing

import pytest

from ringserve.log.etcd import folders
from ringserve.log.etcd.client import Client, Credential, NoAnswerError
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.postgres import need_replicated_store


@pytest.fixture
def plan(cluster):
    need_replicated_store()
    cluster.up(plan := cluster.plan(ring("east", "h1", 12)), "--replicated")
    yield plan
    assert cluster.down() == []
    for data in cluster.folder.glob("*/data"):
        shutil.rmtree(data)


def clients(store):
    """One of each member's etcd with the loaders' certificate, and one with the member's."""
    return [
        Client(Credential(stem), [member.name], folders.ETCD_PORT)
        for member in store.glob("127.*")
        for stem in (store / "loaders/loader", member / "member")
    ]


def answers(client):
    try:
        return bool(client.ask("kv/range", key=b"head"))
    except NoAnswerError:
        return False


def is_whole(store):
    for client in clients(store):
        with closing(client):
            if not answers(client):
                return False
    return True


def counts(cluster, words):
    return [log.read_text().count(words) for log in cluster.folder.glob("etcd-*/node.log")]


def test_a_rotation_locks_a_copy_out_of_a_running_store(cluster, plan):
    store = cluster.folder / "store"
    wait_for(lambda: is_whole(store), "every member")
    cold_starts = counts(cluster, "starting cold")
    thieves = clients(copy := shutil.copytree(store, cluster.root / "copy"))
    for restarts in (1, 1, 2):
        assert all(map(answers, thieves))
        cluster.run("credentials", "rotate")
        wait_for(
            lambda due=restarts: (
                counts(cluster, "new authorities") == [due] * 3 and is_whole(store)
            ),
            "the store to take up the step",
        )
        for path in copy.glob("*/authority.crt"):  # So that only the members can be refusing.
            shutil.copy(store / path.relative_to(copy), path)
    assert not any(map(answers, thieves))
    cluster.load(plan, "--force")
    assert counts(cluster, "starting cold") == cold_starts


def test_the_store_comes_back_after_steps_that_were_too_quick_for_it(cluster, plan):
    with cluster.paused("etcd1"):
        for _ in range(3):
            cluster.run("credentials", "rotate")
    wait_for(lambda: is_whole(cluster.folder / "store"), "every member")
    assert cluster.load(plan, "--force").generation == 2
