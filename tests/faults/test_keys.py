"""A key of the client's own, while the loader is away."""

from ringserve.proof.local import wait_for
from tests.faults.scenario import BRISK, EAST, completion


def test_a_key_that_was_never_answered_is_free_after_a_reload(cluster, start):
    tables = {"stand_in": BRISK, "limits": {"queue_s": 1}}
    run = start(cluster.plan(EAST, **tables))
    wait_for(lambda: run.ask(completion(seed=1), key="first").generation, "keys to be bound")
    with cluster.paused("loader"):
        refused = run.ask(completion(), key="k")
    wait_for(lambda: run.ask(completion(seed=2), key="next").generation, "keys to be bound")
    cluster.load(cluster.plan(EAST, model=cluster.model(2), **tables))
    assert refused.status == 503
    tries = (run.ask(refused.body, key="k") for _ in range(60))
    assert next(each for each in tries if each.status != 503).generation == 2
