"""What a script needs of the commands, and what they say when a load cannot answer."""

import json
import shutil
import signal

import httpx
import pytest

from ringserve.cli.local.ports import reserve
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.cli.clients import answered_by
from tests.faults.scenario import completion, in_background
from tests.weights.sources import copies

EAST = ring("east", "h1 h2", 12)


def failure(cluster, *words):
    done = cluster.run(*words, "--json", check=False)
    return done.returncode, json.loads(done.stdout)


def test_every_step_of_a_reload_can_time_out_and_run_again(cluster):
    cluster.up(cluster.plan(EAST))
    new = cluster.plan(EAST, model=cluster.model(seed=2))
    load = "load", new, "--if-generation", 1
    with cluster.paused("h2"):
        cluster.run(*load, "--no-wait")
        status, said = failure(cluster, *load, "--timeout", 5)
    assert (status, said["timed_out"], said["generation"]) == (124, True, 2)
    assert [cluster.json(*load) for _ in range(2)] == [{"generation": 2}] * 2
    assert [cluster.json("rollback") for _ in range(2)] == [{"generation": 3}] * 2
    for generation, ending in (4, "abort"), (5, "promote"):
        cluster.run("load", new, "--hold")
        assert [cluster.json(ending)["generation"] for _ in range(2)] == [generation] * 2
    assert failure(cluster, "abort")[1]["error"].startswith("no load is held")
    assert answered_by(cluster) == 5


def test_every_kind_of_failure_is_one_json_object(cluster):
    assert failure(cluster, "load", "absent.toml") == (
        1,
        {"error": "absent.toml: cannot read the file: No such file or directory"},
    )
    status, said = failure(cluster, "load", "absent.toml", "--timeout", "0")
    assert (status, "--timeout" in said["error"]) == (2, True)


def test_a_manifest_stands_in_for_the_weights(cluster, tmp_path):
    plan = cluster.plan(EAST)
    manifest = tmp_path / "manifest.json"
    manifest.write_text("\ufeff" + cluster.run("plan", "manifest", plan).stdout)
    with_weights = cluster.json("check", plan)
    shutil.rmtree(plan.model)
    assert cluster.json("check", plan, "--manifest", manifest) == with_weights
    for other, words in [
        (cluster.plan(EAST, model=tmp_path), "but " + str(manifest)),
        (cluster.plan(EAST, model=plan.model, stand_in={"load_s": 1}), "table has changed"),
        (cluster.plan(ring("east", "h1", 11), model=plan.model), "the model has 12 layers"),
    ]:
        assert words in failure(cluster, "check", other, "--manifest", manifest)[1]["error"]
    assert "not a manifest" in failure(cluster, "check", plan, "--manifest", plan)[1]["error"]


def test_check_load_and_status_say_who_cannot_reach_which_address(cluster):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h3")
    moved = cluster.plan(ring("east", "h3", 12), reload={"place_s": 6})
    with reserve(0) as closed:
        address = f"127.0.0.1:{closed.getsockname()[1]}"
        cluster.node("h3").argv += ["--advertise", address]
        cluster.restart("h3")
        wait_for(lambda: address in cluster.run("status", "--json", check=False).stdout, "h3")
        words = f"gateway gw1 cannot reach host h3 at {address}"
        status, said = failure(cluster, "check", moved, "--hosts")
        assert status == 1 and words in said["gateways"]["gw1"]
        loading = in_background(failure, cluster, "load", moved)
        wait_for(lambda: words in cluster.run("status", check=False).stdout, "status to say so")
        assert words in loading.result()[1]["error"]
    assert answered_by(cluster) == 1


def test_a_swap_that_fails_after_the_old_ring_has_stopped_loads_it_again(cluster):
    old = cluster.plan(EAST, stand_in={"batch_ms": 3})
    cluster.up(old)
    new = cluster.plan(EAST, model=cluster.model(seed=2), reload={"strategy": "swap"})
    assert cluster.json("check", new)["outage_s"] >= 2
    url = f"{cluster.gateways[0]}/v1/completions"
    with httpx.stream("POST", url, json=completion(answer=5000), timeout=HANG_S, trust_env=False):
        loading = in_background(failure, cluster, "load", new)
        wait_for(lambda: "draining" in cluster.run("history").stdout, "the weights to be verified")
        for weights in copies(cluster, new.model):
            weights.unlink()
        cluster.kill("h2", whole_host=True)  # With the weights that it had read ahead.
        cluster.restart("h2")
    status, said = loading.result()
    assert (status, said["generation"], said["restored_as"]) == (1, 2, 3)
    assert "the weights of generation 1 serve again" in said["error"]
    assert answered_by(cluster) == 3


@pytest.mark.parametrize(
    "words", ["replace h/2 --with h3", "status --watch --check", "init --loaders ctl", "drain"]
)
def test_a_wrong_option_exits_2(cluster, words):
    assert failure(cluster, *words.split())[0] == 2


def test_after_ctrl_c_the_json_names_the_generation_that_was_saved(cluster):
    cluster.up(cluster.plan(EAST))
    slow = cluster.plan(EAST, model=cluster.model(seed=2), stand_in={"load_s": 600})
    load = cluster.spawn(cluster.argv("load", slow, "--json"))
    assert any("is saved" in line for line in load.stderr)
    load.send_signal(signal.SIGINT)
    assert (json.loads(load.stdout.read())["generation"], load.wait()) == (2, 130)


def test_check_needs_no_operators_credential(cluster):
    cluster.run("init")
    cluster.run("credentials", "export", cluster.root / "host", "--role", "agent", "--name", "h1")
    done = cluster.run("check", cluster.plan(EAST), "--cluster", cluster.root / "host")
    assert "Not compared with the running plan" in done.stdout


def test_slow_takes_a_reason_and_a_condition_like_every_change(cluster):
    cluster.up(cluster.plan(EAST))
    slow = "slow", "--ring", "east", "--stage", 0, "--factor", 2, "--reason", "a rehearsal"
    assert "nothing was changed" in failure(cluster, *slow, "--if-generation", 7)[1]["error"]
    cluster.run(*slow)
    assert cluster.json("history")["events"][-1]["reason"] == "a rehearsal"
