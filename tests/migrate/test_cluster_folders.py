"""A cluster that an earlier release stopped starts under this one, whole and with no command."""

import json
import shutil
import sqlite3
from collections import Counter
from contextlib import closing

import pytest

from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import write_model
from ringserve.cli.local.layout import Memory
from ringserve.cli.local.start import _digests
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from ringserve.protocol.plan.schema import Plan
from tests.cli import clients
from tests.migrate import folders
from tests.migrate.clients import DAY_S, check_exports, resend_all
from tests.migrate.write import WEST, complete
from tests.postgres import Postgres

BILLED = ("prompt_tokens", "completion_tokens")


@pytest.fixture
def store_options(release):
    """Gives the loaders' options for an unpacked cluster. Ask for it before `cluster`."""
    if release not in folders.IN_POSTGRES:
        yield lambda root: ()
        return
    with closing(Postgres()) as server:
        yield lambda root: ("--store", folders.restore(root, server))


def rings(status):
    keys = ("generation", "ring", "state", "drained", "placement", "standby")
    return [[row[key] for key in keys] for row in status["rings"]]


def stages(status):
    keys = ("generation", "ring", "index", "host", "layers")
    return [[row[key] for key in keys] for row in status["stages"]]


def assigned(cluster):
    """What each node has stored of the loads that it is to run, and of those that it must not."""
    found = {}
    for path in sorted(cluster.folder.glob("*/assignment.json")):
        known = json.loads(path.read_text())["known"]
        loads = [
            (
                {key: each["load"][key] for key in ("generation", "load_id", "share")},
                each["load"]["plan"]["rings"],
                each["load"]["pin"]["digests"],
                {ring: each["load"]["placements"].get(ring, 0) for ring in each["states"]},
                each["states"],
                path.parent.name.startswith("gateway") and each["resting"],  # Agents lacked it.
            )
            for each in known["loads"]
        ]
        found[path.parent.name] = loads, known["tombstones"]
    return found


def bills(cluster):
    lines = cluster.json("usage", "--by", "tenant", "--require-complete")["tenants"]
    return {(line["tenant"], key): line[key] for line in lines for key in (*BILLED, "completed")}


def owed(requests):
    sums = Counter()
    for request in requests:
        sums[request["tenant"], "completed"] += 1
        sums.update({(request["tenant"], key): request["answer"]["usage"][key] for key in BILLED})
    return dict(sums)


def ask(cluster, seed):
    body = {"model": "m", "prompt": "after the upgrade", "max_tokens": 6}
    reply = complete(cluster.gateways[1], "acme", body, {}).raise_for_status()
    model = str(cluster.root / "models" / f"seed-{seed}-layers-4")
    assert reply.json()["choices"][0]["text"] == Oracle().answer(model, body, 1000).text
    return int(reply.headers["Ringserve-Generation"]), reply.json()


@pytest.mark.parametrize(
    ("release", "age_s"),
    [
        *((release, 600) for release in folders.RELEASES + folders.IN_POSTGRES),
        ("0.7.0", 3 * DAY_S),
        ("0.10.0", 40 * DAY_S),
    ],
)
def test_a_cluster_of_an_earlier_release_opens_whole_and_serves(
    only_copy, store_options, cluster, release
):
    seen = folders.unpack(release, cluster.root)
    before = assigned(cluster)
    folders.start(cluster, *store_options(cluster.root))
    folders.wait_until_sound(cluster)

    status = cluster.json("status")
    assert (rings(status), stages(status)) == (rings(seen["status"]), stages(seen["status"]))
    assert assigned(cluster) == before
    assert cluster.json("history") == folders.history_of(seen)
    check_exports(cluster, seen)
    assert bills(cluster) == owed(seen["requests"])

    generation, answer = ask(cluster, seed=1)
    assert generation == 3
    resend_all(cluster, seen)
    assert bills(cluster) == owed([*seen["requests"], {"tenant": "acme", "answer": answer}])
    check_exports(cluster, seen, ["tenant"])
    wait_for(lambda: not cluster.json("status")["problems"], "`status` to show no problem")

    cluster.run("promote", 4)
    assert ask(cluster, seed=3)[0] == 4
    cluster.run("rollback")
    # That release noted where its store was, so it would take this one for a copy.
    is_copy = release.startswith("0.10.0")
    following = ask(cluster, seed=1)[0]
    assert following > seen["at"] if is_copy else following == 5
    cluster.run("rollback", 2)
    assert ask(cluster, seed=2)[0] == following + 1


@pytest.mark.parametrize("release", ["0.5.0", "0.7.0", "c23142a"])
def test_a_store_that_is_lost_in_the_upgrade_is_recovered_with_a_plan(only_copy, cluster, release):
    seen = folders.unpack(release, cluster.root)
    store = cluster.folder / "loader-loader"
    shutil.rmtree(store)
    store.mkdir()
    folders.start(cluster, wait=False)
    plan = cluster.plan(ring("east", "h1 h5", 4), model=cluster.model(1, layers=4))
    [generation] = cluster.recover("--plan", plan.path, "--accept-keys")["generations"]
    folders.wait_for_logs(cluster, "gateway gw1", "gateway gw2")
    wait_for(cluster.all_joined, "every node to join")
    assert ask(cluster, seed=1)[0] == generation > seen["at"]
    resend_all(cluster, seen, retired_below=generation)


@pytest.mark.parametrize("release", ["0.7.0"])
def test_keys_that_were_put_back_just_before_the_upgrade_return_from_the_logs(
    only_copy, cluster, release
):
    seen = folders.unpack(release, cluster.root)
    with closing(sqlite3.connect(cluster.folder / "loader-loader/keys.sqlite")) as keys, keys:
        assert keys.execute("DELETE FROM keys").rowcount
    folders.start(cluster)
    folders.wait_for_logs(cluster, "gateway gw1", "gateway gw2")
    folders.wait_until_sound(cluster)
    resend_all(cluster, seen)


def test_a_cluster_with_no_old_data_never_imports_a_reader_of_it(cluster):
    cluster.command = ["env", "PYTHONPROFILEIMPORTTIME=1", *cluster.command]
    plan = cluster.plan(ring("east", "h1 h2", 4))
    for _ in range(2):
        cluster.up(plan)
        clients.ask(cluster, {"Idempotency-Key": "k"}).raise_for_status()
        cluster.run("usage", "--require-complete")
        cluster.launcher.terminate()
        cluster.launcher.wait(HANG_S)
    imported = cluster.logs(lines=100_000)
    assert "ringserve.migrate.store" in imported
    assert "ringserve.migrate.journal" not in imported
    assert "ringserve.migrate.ledger" not in imported


@pytest.mark.parametrize("release", folders.RELEASES)
def test_up_knows_the_plan_that_it_loaded_before_the_upgrade(tmp_path, release):
    """Or it would load that plan again, over the weights that have replaced it since."""
    first = folders.unpack(release, tmp_path)["history"]["loads"][0]
    write_model(model := tmp_path / "model", 4, 1)
    plan = Plan("m", first["model"], (ring("east", "h1 h2", 4), WEST))
    assert Memory.read(tmp_path / "cluster").plan in _digests(
        plan, backend_for(model).pin(model, {})
    )
