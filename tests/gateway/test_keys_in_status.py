"""A revoked key never works on beside "No problems"."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring


def test_a_rejected_file_and_one_that_differs_are_named_with_no_key(cluster, tmp_path):
    def problems():
        return {each["kind"]: each["text"] for each in cluster.json("status")["problems"]}

    shared = cluster.write_api_keys({"ann": "secret-1", "bob": "secret-2"})
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--api-keys", shared, "--gateways", 2)
    (own := tmp_path / "own.toml").write_text('bob = "secret-2"')
    argv = cluster.node("gw2").argv
    argv[argv.index("--api-keys") + 1] = str(own)
    cluster.restart("gw2")
    assert "2 on gw1; 1 on gw2" in wait_for(
        lambda: problems().get("api_keys_differ"), "the problem"
    )

    shared.write_text('[bob]\nkey = "secret-2"\nsecret-3 = 2')
    text = wait_for(lambda: problems().get("api_keys_rejected"), "the rejection")
    assert "gateway gw1" in text and "api-keys.toml, line 3" in text
    assert "secret" not in cluster.run("status").stdout + cluster.logs(1000)

    shared.write_text('[bob]\nkey = "secret-2"')
    wait_for(lambda: not any(kind.startswith("api_keys") for kind in problems()), "the mending")
