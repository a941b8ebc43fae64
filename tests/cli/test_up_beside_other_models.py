"""`up PLAN` replaces only the model that it loaded itself."""

import pytest

from ringserve.proof.plans import ring

EAST, WEST = ring("east", "h1", 12), ring("west", "h2", 12)


@pytest.mark.parametrize(("other", "left"), [(True, {"other", "new"}), (False, {"new"})])
def test_a_plan_with_a_new_name_ends_no_model_of_the_operators(cluster, other, left):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h2")
    if other:
        cluster.load(cluster.plan(WEST, name="other"))
        cluster.run("unload", 1)
    cluster.launcher.terminate()
    cluster.launcher.wait()
    cluster.up(cluster.plan(EAST, name="new"))
    assert {
        row["name"] for row in cluster.json("history")["loads"] if row["state"] == "serving"
    } == left
