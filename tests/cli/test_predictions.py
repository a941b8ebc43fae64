"""`check` says what a plan will carry, and what limits it."""

import pytest

from ringserve.proof.plans import ring

HOSTS = "h1 h1 h2 h2 h3 h3 h4 h4 h5 h5 h6 h6"
COSTS = {"batch_ms": 1, "row_us": 5}


def predicted(cluster, *options, layers=96, stand_in=COSTS, **tables):
    plan = cluster.plan(ring("east", HOSTS, layers), stand_in=stand_in, **tables)
    [forecast] = cluster.json("check", plan, *options)["goodput"]
    return forecast["tokens_per_s"], forecast["bottleneck"]


def test_a_slower_resource_lowers_the_goodput_and_is_named(cluster):
    fast, _ = predicted(cluster, "--link", "10G")
    assert fast == predicted(cluster, "--batch-ms", 1, "--row-us", 5, stand_in={})[0]
    for expected, (rate, bottleneck) in {
        "the link from h3 to h4": predicted(cluster, "--link", "10,10,500M,10"),
        "stage 4 on h3": predicted(cluster, layers=[7] * 4 + [19] + [7] * 7),
        "the cache (limits.cache_rows)": predicted(cluster, limits={"cache_rows": 40_000}),
        "sessions (limits.sessions)": predicted(cluster, limits={"sessions": 50}),
    }.items():
        assert (bottleneck, rate < 0.8 * fast) == (expected, True)
    assert (
        predicted(cluster, "--mix", "4000:100")[0] < fast < predicted(cluster, "--mix", "short")[0]
    )


def test_no_prediction_exceeds_what_the_slowest_link_can_carry(cluster):
    plan = cluster.plan(ring("east", HOSTS, 96), stand_in=COSTS)
    row_bytes = cluster.run("plan", "manifest", plan).stdout.split('"row_bytes": ')[1].split(",")[0]
    rate, _ = predicted(cluster, "--link", "100M", "--mix", "300:100")
    assert 0.5 < rate * 4 * int(row_bytes) * 8 / 100e6 < 1


@pytest.mark.parametrize(
    ("options", "words"),
    [
        (("--mix", "chats"), "did you mean 'chat'"),
        (("--mix", "400:0"), "--mix: expected a number from 1"),
        (("--batch-ms", 1), "give both"),
    ],
)
def test_a_mistaken_option_is_named(cluster, options, words):
    assert (
        words
        in cluster.run("check", cluster.plan(ring("east", "h1", 12)), *options, check=False).stderr
    )


def test_hosts_give_their_links_speeds_and_running_stages_their_costs(cluster):
    plan = cluster.plan(ring("east", "h1 h2 h3", 12), stand_in=COSTS)
    cluster.up(plan)
    checked = cluster.json("check", plan, "--hosts")
    assert {sender: list(to) for sender, to in checked["links"].items()} == {
        "h1": ["h2"],
        "h2": ["h3"],
    }
    assert all(h["available_bytes"] > 0 and h["devices"] for h in checked["memory"].values())
    text = cluster.run("check", plan, "--hosts").stdout
    assert "with the running stages' costs and the timed links" in text
