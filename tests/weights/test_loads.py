"""`load` is all that an operator does, on real processes and through faults."""

import shutil
import signal
from dataclasses import replace

from ringserve.backends.pieces import MANIFEST
from ringserve.backends.stand_in import write_model
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import send_signal, title
from ringserve.weights.pinning import make_manifest
from tests.faults.scenario import BRISK, KEYLESS, in_background
from tests.weights.releases import publish, release
from tests.weights.sources import Web, by_content, rot_unnoticed

RINGS = ring("east", "h1 h2", 12), ring("west", "h3 h4", [4, 8])
LAYER = 2_000_000
SIZE = 12 * LAYER
SECRET = "hunter2hunter2"


def published(cluster, web, seed, query=f"?token={SECRET}"):
    """A plan whose model is always the same URL. The checker reads the folder behind it."""
    model, web.etag = web.folder / f"v{seed}", by_content
    write_model(model, 12, seed, LAYER / 1e6)
    manifest = make_manifest(cluster.plan(*RINGS, model=model, stand_in=BRISK).path)
    (model / MANIFEST).write_text(manifest.encode())
    (web.folder / "latest").unlink(missing_ok=True)
    (web.folder / "latest").symlink_to(model)
    url = f"{web.url}/latest{query}"
    return replace(cluster.plan(*RINGS, model=url, stand_in=BRISK), model=model)


def test_a_fetch_outlives_crashes_and_a_bad_source_disturbs_nothing(cluster, start, tmp_path):
    run = start(cluster.plan(*RINGS, stand_in=BRISK))
    run.load_up(9, KEYLESS)
    with Web(tmp_path) as web:
        web.admits = lambda asked: SECRET in asked.path
        bad = published(cluster, web, 2)
        rot_unnoticed(web, bad.model / "model.safetensors")
        error = cluster.load(bad, check=False).error.splitlines()[-1]
        assert "tensor padding.11 of model.safetensors" in error and "other bytes" in error
        assert {s.generation for each in run.process_lists() for s in each.stages} == {1}
        assert not run.failures()

        web.sent = 0
        web.allow(SIZE * 0.55)
        loading = in_background(cluster.load, published(cluster, web, 3))
        wait_for(lambda: web.sent > SIZE / 2, "half of the model to be sent")

        def helpers():
            return [
                each for each in cluster.node("h1").family() if "weights" in title(each).split()
            ]

        send_signal(wait_for(helpers, "h1 to fetch"), signal.SIGKILL)
        cluster.restart("h4")
        cluster.restart("loader")
        wait_for(cluster.all_joined, "the nodes to return")
        assert not run.stages(3)
        web.allow(float("inf"))
        assert loading.result().generation == 3
        run.answers(generation=3)

        web.admits = lambda asked: SECRET not in asked.path
        cluster.load(published(cluster, web, 4, query=""))
    run.judge()
    shown = cluster.run("status").stdout + cluster.run("history").stdout + error
    stored = [path for path in cluster.folder.rglob("*") if path.is_file()]
    assert SECRET not in shown + cluster.logs(10**6)
    assert [path for path in stored if SECRET.encode() in path.read_bytes()] == []


def test_empty_hosts_fetch_by_themselves_and_keep_the_rollback(cluster, start, tmp_path):
    def load(seed, *options):
        write_model(tmp_path / f"v{seed}", 12, seed)
        plan = cluster.plan(*RINGS, model=tmp_path / f"v{seed}", stand_in=BRISK)
        cluster.load(replace(plan, model=cluster.model(seed)), *options)
        shutil.rmtree(plan.model)  # From now on only the hosts have it.

    def kept(host):
        return len(list((tmp_path / host).rglob("inventory.json")))

    run = start(cluster.plan(*RINGS, stand_in=BRISK), "--spare-hosts", "h5")
    for node in cluster.role("agent"):
        node.argv += ["--model-root", str(tmp_path / node.name), "--old-weights-gb", "0"]
        cluster.restart(node)
    wait_for(lambda: all(map(kept, ["h1", "h2", "h3", "h4"])), "the loader to supply its folder")
    run.load_up(9, KEYLESS)
    load(2)
    load(3)
    wait_for(lambda: kept("h1") == 2, "the first weights to be pruned")
    load(4, "--hold")
    assert not cluster.unload(4).error  # While it was held, `rollback` meant generation 3.
    assert not cluster.replace("h2", "h5").error
    cluster.wipe("h3")
    shutil.rmtree(tmp_path / "h3")
    cluster.restart("h3")
    wait_for(lambda: kept("h3") and not cluster.problems(), "h3 to serve again")
    run.answers(generation=3)
    run.judge()
    assert cluster.json("rollback")["generation"] == 5


def test_a_stage_that_waits_for_its_bytes_has_not_hung(cluster, tmp_path):
    with Web(tmp_path) as web:
        cluster.up(published(cluster, web, 2, query=""))
        cluster.load(cluster.plan(*RINGS, stand_in=BRISK))
        cluster.load(cluster.plan(*RINGS, stand_in=BRISK, reload={"place_s": 2}), "--amend")
        for node in cluster.role("agent"):
            shutil.rmtree(node.state_dir / "weights")
        web.admits = lambda asked: False
        for _ in range(2):  # Each waits as long as a stage may take to start.
            error = cluster.run("rollback", check=False).stderr
        assert "hung while it started" not in cluster.run("status").stdout
        assert "401" in error.splitlines()[-1] or "fetching" in error.splitlines()[-1]
        web.admits = lambda asked: True
        wait_for(lambda: {stage.generation for stage in cluster.stages()} == {3}, "the rollback")


def test_recover_fetches_its_plans_model_before_it_stops_anything(cluster, tmp_path):
    with Web(tmp_path) as web:
        web.admits = lambda asked: SECRET in asked.path
        cluster.up(cluster.plan(*RINGS, stand_in=BRISK))
        stages = cluster.stages()
        cluster.lose_log()
        wait_for(
            lambda: "awaiting_copies" in cluster.problems() and cluster.all_joined(), "the wait"
        )
        bad = published(cluster, web, 2)
        rot_unnoticed(web, bad.model / "model.safetensors")
        error = cluster.run("recover", "--plan", bad, check=False).stderr
        assert "nothing was changed" in error and "other bytes" in error
        assert "awaiting_copies" in cluster.problems() and cluster.stages() == stages
        [generation] = cluster.recover("--plan", published(cluster, web, 3))["generations"]
        wait_for(lambda: {s.generation for s in cluster.stages()} == {generation}, "new stages")


def test_check_sizes_weights_that_the_hosts_have_yet_to_fetch_or_says_that_it_cannot(cluster):
    east = ring("east", "h1", 3)
    cluster.up(cluster.plan(east))
    publish(folder := release(cluster.root / "v2"))
    with Web(folder.parent) as web:
        plan = cluster.plan(east, model=f"{web.url}/v2", limits={"cache_rows": 2**30})
        assert (
            "with full caches, h1 needs"
            in cluster.run("check", plan, "--hosts", check=False).stderr
        )
        web.admits = lambda _: False
        said = cluster.run("check", plan, "--hosts", "--manifest", folder / MANIFEST).stdout
    assert "Memory was NOT checked for h1" in said
