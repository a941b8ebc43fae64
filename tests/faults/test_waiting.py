"""What a client sees of resets, slow recoveries, floods and restored disks, on real processes."""

import httpx

from ringserve.loader.journal import head_memo
from ringserve.proof.history import now
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import settle
from ringserve.protocol.cluster import Cluster
from ringserve.rows import BLOCK_ROWS
from tests.faults.scenario import BRISK, EAST, completion


def test_a_reset_of_the_gateway_s_link_loses_no_cache(cluster, start, record_property):
    """Each ring has one host, so the gateway's link is the only one through the relay."""
    run = start(cluster.plan(ring("a", "h1 h1", 12), ring("b", "h2 h2", 12), stand_in=BRISK))
    relay = cluster.relay("h1")
    settle(cluster)
    sent = [run.send(completion(1000, 150, seed=n)) for n in range(40)]
    run.streams(40)
    reset_at = now()
    assert relay.reset()
    assert {each.result().outcome for each in sent} == {"complete"}
    run.judge()
    repeated = max(stage.repeated_rows for stage in run.assert_exact_usage().stages)
    assert repeated <= 40 * 2 * BLOCK_ROWS
    record_property("longest gap in seconds", round(run.longest_gap(reset_at), 2))


def test_a_stream_waits_for_a_stage_that_takes_longer_to_load_than_stall_s(cluster, start):
    """The agent itself must be back within `stall_s`, also on busy cores."""
    run = start(cluster.plan(EAST, stand_in=BRISK | {"load_s": 19}, limits={"stall_s": 14}))
    sent = run.send(completion(answer=150))
    run.streams(1)
    killed_at = now()
    cluster.kill("h2", whole_host=True)  # A stage alone would find its weights still loaded.
    cluster.restart("h2")
    assert sent.result().outcome == "complete" and run.longest_gap(killed_at) > 14
    run.judge()


def test_a_prompt_that_takes_longer_to_read_than_stall_s_is_answered(cluster, start):
    slow = {"batch_ms": 1, "row_us": 1500}
    run = start(
        cluster.plan(
            ring("a", "h1", 1), model=cluster.model(1, 1), stand_in=slow, limits={"stall_s": 3}
        )
    )
    began = now()
    answer = run.ask(completion(5000, 2))
    assert answer.outcome == "complete" and answer.ended_at - began > 3
    run.judge()


def test_a_flood_of_over_long_prompts_gets_400_and_holds_up_no_other_tenant(cluster, start):
    run = start(cluster.plan(EAST), tenants=["flood", "calm"])
    body = completion(33_000, 5)
    flood = [run.send(body, tenant="flood") for _ in range(150)]
    calm = run.ask(completion(30_000, 5), tenant="calm")
    refusals = [each.result() for each in flood]
    assert {(each.status, each.error) for each in refusals} == {(400, "context_length_exceeded")}
    assert calm.outcome == "complete"


def test_a_tenant_s_limit_in_the_keys_file_holds_across_gateways(cluster):
    (keys := cluster.root / "keys.toml").write_text(
        'free = "f"\n[small]\nkey = "s"\nsessions = 1\n'
    )
    cluster.up(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2, "--api-keys", keys)
    first, second = (f"{url}/v1/completions" for url in cluster.gateways)

    def status(key):
        headers = {"Authorization": f"Bearer {key}"}
        return httpx.post(
            second, json=completion(answer=2), headers=headers, timeout=HANG_S
        ).status_code

    long, small = completion(answer=20_000), {"Authorization": "Bearer s"}
    with httpx.stream("POST", first, json=long, headers=small, timeout=HANG_S) as running:
        assert (running.status_code, status("s"), status("f")) == (200, 429, 200)
    wait_for(lambda: status("s") == 200, "the tenant's session to end")


def test_an_id_gets_no_second_answer_when_every_disk_is_put_back(cluster):
    cluster.up(cluster.plan(ring("a", "h1", 12)))
    memo = head_memo.path_of(Cluster(cluster.folder).id)
    remembered = memo.read_bytes()
    copies = [(node, cluster.copy_disk(node)) for node in cluster.nodes]
    path, body = f"{cluster.gateways[0]}/v1/completions", completion(stream=False)

    def ask_after_loading(seed, headers):
        cluster.run("load", cluster.plan(ring("a", "h1", 12), model=cluster.model(seed)))
        return httpx.post(path, json=body, headers=headers, timeout=HANG_S)

    first = ask_after_loading(2, {})
    for node, copy in copies:
        cluster.wipe(node, copy)
    memo.write_bytes(remembered)  # Memory goes back too, so that nothing shows the loss.
    (cluster.folder / "highest-generation").write_text("1\n")
    for node in cluster.nodes:
        cluster.restart(node)
    settle(cluster)
    again = ask_after_loading(3, {"Idempotency-Key": first.json()["id"]})
    fresh = httpx.post(path, json=body, timeout=HANG_S)
    assert fresh.headers["Ringserve-Generation"] == first.headers["Ringserve-Generation"]
    assert (again.status_code, again.json()["error"]["code"]) == (410, "generation_retired")
