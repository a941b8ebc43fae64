"""An operator's daily work, on running clusters, while clients notice nothing."""

import asyncio
import json
import signal

from ringserve.client.link import whoami
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import PlanFile, ring
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import advertised, bind, serve
from tests.cli.clients import answered_by, ask, more_answers, placed, unharmed_traffic

EAST, WEST = ring("east", "h1 h2", 12), ring("west", "h3", 12)


def refusal(cluster, *words):
    done = cluster.run(*words, check=False)
    assert done.returncode
    assert "Traceback" not in done.stderr
    return done.stderr


def states(cluster):
    return {load["generation"]: load["state"] for load in cluster.json("status")["loads"]}


def test_load_rollback_history_and_unload(cluster):
    old, new = cluster.plan(EAST), cluster.plan(EAST, model=cluster.model(seed=2))
    cluster.up(old)
    assert "no earlier load" in refusal(cluster, "rollback")
    with unharmed_traffic(cluster):
        assert cluster.json("load", old) == {"generation": 1}
        assert "generation" in refusal(cluster, "load", new, "--if-generation", 7)
        why = "new weights\x1b[2J"
        assert cluster.json("load", new, "--if-generation", 1, "--reason", why) == {"generation": 2}
        assert cluster.json("load", new, "--force") == {"generation": 3}
        assert cluster.json("rollback", 1) == {"generation": 4}
        assert answered_by(cluster) == 4
    history = cluster.json("history")
    models = [str(plan.model) for plan in (old, new, new, old)]
    assert [load["model"] for load in history["loads"]] == models
    assert history["loads"][1]["reason"] == why
    assert "@" in history["loads"][1]["by"]
    text = cluster.run("history").stdout
    assert "new weights\\x1b[2J" in text
    assert "rollback to generation 1" in text
    for _ in range(2):
        assert cluster.json("unload", 4) == {
            "generation": 4,
            "unconfirmed_hosts": [],
            "has_copy": True,
        }
    assert "no recent load had the number 44" in cluster.run("unload", 44).stderr
    assert placed(cluster) == []
    assert not ask(cluster).is_success
    assert cluster.json("rollback", 2, "--no-wait") == {"generation": 5}
    wait_for(lambda: states(cluster)[5] == "serving", "the rollback to serve")


def test_a_canary_is_aborted_and_another_promoted(cluster):
    cluster.up(cluster.plan(EAST))
    new = cluster.plan(EAST, model=cluster.model(seed=2))
    assert "no load is held" in refusal(cluster, "promote")
    assert "such as 5%" in refusal(cluster, "load", new, "--hold", "0.5")
    with unharmed_traffic(cluster) as traffic:
        assert cluster.json("load", new, "--hold") == {"generation": 2, "held": True}
        assert {each.generation for each in more_answers(traffic)} == {1}
        assert answered_by(cluster, {"Ringserve-Generation": "2"}) == 2
        cluster.run("promote", "--share", "50%")
        assert "held at 50%" in cluster.run("status").stdout
        assert {each.generation for each in more_answers(traffic, 100)} == {1, 2}
        assert cluster.json("abort")["generation"] == 2
        assert {stage[0] for stage in placed(cluster)} == {1}
        cluster.run("load", new, "--hold", "10%")
        assert cluster.json("promote") == {"generation": 3}
        assert answered_by(cluster) == 3
    assert states(cluster) == {1: "retired", 2: "retired", 3: "serving"}


def test_a_ring_is_added_a_host_maintained_and_a_ring_removed(cluster):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h3")
    east = cluster.stages()
    assert "--force" in refusal(cluster, "drain", "--ring", "east")
    assert "nowhere" in refusal(cluster, "drain", "--host", "nowhere")
    with unharmed_traffic(cluster):
        assert cluster.json("load", cluster.plan(EAST, WEST), "--amend") == {"generation": 1}
        assert cluster.stages()[:2] == east
        other_weights = cluster.plan(EAST, WEST, model=cluster.model(seed=2))
        assert "weights" in refusal(cluster, "load", other_weights, "--amend")

        cluster.run("drain", "--host", "h2", "--reason", "new fan")
        assert "drained" in cluster.run("status").stdout
        cluster.restart("h2")
        wait_for(lambda: cluster.stages()[1:2] not in ([], east[1:]), "the stage to start again")
        wait_for(lambda: all(row["healthy"] for row in cluster.json("status")["rings"]), "health")
        cluster.run("undrain", "--host", "h2")
        assert "drained" not in cluster.run("status").stdout

        cluster.run("load", cluster.plan(EAST), "--amend")
        assert placed(cluster) == [(1, "east", 0, "h1"), (1, "east", 1, "h2")]
    cluster.kill("h3")
    wait_for(lambda: "SILENT" in cluster.run("status").stdout, "h3 to be missed")
    cluster.run("forget", "agent", "h3")
    assert "h3" not in [node["name"] for node in cluster.json("status")["nodes"]]


def test_check_shows_differences_outages_and_hosts_that_are_not_ready(cluster):
    plan = cluster.plan(EAST)
    assert "There is no cluster" in cluster.run("check", plan).stdout
    cluster.up(plan, "--spare-hosts", "h3")
    same = cluster.json("check", plan, "--hosts")
    assert (same["differences"], same["outage"], same["hosts"]) == ([], False, {"h1": "", "h2": ""})

    moved = cluster.plan(ring("east", "h1 h3", 12), WEST, model=cluster.model(seed=2))
    report = cluster.json("check", moved)
    assert not report["outage"]
    assert report["differences"][2:] == [
        "ring east, stage 1: layers 6-11 on h2 -> layers 6-11 on h3",
        "ring west: added",
    ]
    assert report["differences"][1].startswith("weights: ")
    assert "OUTAGE" in cluster.run("check", cluster.plan(EAST, reload={"strategy": "swap"})).stdout

    done = cluster.run("check", cluster.plan(ring("r", "h1 h7", 12)), "--hosts", check=False)
    assert "1 of 2 hosts" in done.stdout
    assert (done.returncode, done.stderr) == (1, "ringserve: not ready for this plan: h7\n")
    assert states(cluster) == {1: "serving"}


def test_status_starts_with_what_is_wrong_and_slow_sets_a_place(cluster):
    cluster.up(cluster.plan(EAST, stand_in={"batch_ms": 1}))
    assert cluster.run("status").stdout.startswith("No problems.")
    stages = cluster.json("status")["stages"]
    assert [(row["pid"], row["layers"], row["state"], row["slow"]) for row in stages] == [
        (process.pid, layers, "ready", False)
        for process, layers in zip(cluster.stages(), ["0-5", "6-11"], strict=True)
    ]
    assert "west" in refusal(cluster, "slow", "--ring", "west", "--stage", 0, "--factor", 2)
    cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 50)
    wait_for(lambda: ask(cluster).elapsed.total_seconds() >= 6 * 0.050, "a slow answer")
    cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 1)
    slowed = [each for each in cluster.json("history")["events"] if each["action"] == "slow"]
    assert [each["by"] for each in slowed] == [whoami()] * 2

    watch = cluster.spawn(cluster.argv("status", "--watch"))
    assert any(line.startswith("No problems.") for line in watch.stdout)
    cluster.kill("h2")
    assert any(line.startswith("  - ") and "h2" in line for line in watch.stdout)
    watch.send_signal(signal.SIGINT)
    assert "Traceback" not in watch.communicate(timeout=HANG_S)[1]


def test_load_and_unload_wait_for_a_loader_and_other_commands_say_why_they_fail(cluster):
    assert "no cluster at" in refusal(cluster, "status")
    cluster.up(cluster.plan(EAST))
    cluster.kill("loader")
    new = cluster.plan(EAST, model=cluster.model(seed=2))
    load = cluster.spawn(cluster.argv("load", new, "--json"))
    unload = cluster.spawn(cluster.argv("unload", 1, "--json"))
    assert "no loader answers: cannot reach 127.0.0.1" in refusal(cluster, "status")
    for command in (load, unload):
        assert command.stderr.readline().startswith("waiting for a loader")
    cluster.restart("loader")
    assert json.loads(load.communicate(timeout=HANG_S)[0])["generation"] == 2
    assert json.loads(unload.communicate(timeout=HANG_S)[0])["generation"] == 1
    assert answered_by(cluster) == 2


def test_plan_expand_writes_a_plan_that_loads(cluster):
    base, hosts, plan = (cluster.root / name for name in ("base.toml", "hosts.csv", "plan.toml"))
    base.write_text(f'name = "m"\nmodel = "{cluster.model()}"\n')
    hosts.write_text("ring,host,stages\neast,h1,2\nwest,h2,1\neast,h2,1\n")
    plan.write_text(cluster.run("plan", "expand", base, hosts, "--split=3x4", "--split=12").stdout)
    cluster.up(PlanFile(plan, "m", cluster.model(), ()))
    assert placed(cluster) == [
        (1, "east", 0, "h1"),
        (1, "east", 1, "h1"),
        (1, "east", 2, "h2"),
        (1, "west", 0, "h2"),
    ]
    assert answered_by(cluster) == 1


def test_status_gives_up_on_a_loader_that_drops_every_link(cluster):
    async def ask_a_loader_that_hangs_up(listener):
        identity = Identity(Cluster(cluster.folder), "loader", "loader")
        serving = asyncio.create_task(serve(identity, listener, lambda link: asyncio.sleep(0)))
        try:
            return await asyncio.to_thread(refusal, cluster, "status")
        finally:
            serving.cancel()

    with bind("127.0.0.1:0") as listener:
        cluster.run("init", "--loaders", advertised(listener, None))
        assert "no loader answers" in asyncio.run(ask_a_loader_that_hangs_up(listener))
