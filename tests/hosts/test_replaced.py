"""A machine that runs on, out of the loader's reach, after another has taken its name."""

import time
from contextlib import closing

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, Scenario, completion
from tests.usage.bills import gaps_have_ended


@pytest.mark.parametrize("fate", ["reports", "is switched off"])
def test_totals_never_call_themselves_complete_without_a_replaced_machines_rows(machines, fate):
    def usage(since, *more):
        said = machines.json("usage", "--since", since, *more)
        return sum(stage["rows"] for stage in said["stages"]), said["complete"]

    def rows_of_an_answer(seed):
        prompt, _, answer = run.ask(completion(seed=seed), tenant="t").tokens
        return prompt + answer - 1

    plan = machines.plan(ring("east", "h1", 12), stand_in=BRISK)
    with closing(Scenario(machines, plan, tenants=["t"])) as run:
        old = machines.node("h1")
        assert usage(0) == (0, True)
        with machines.network.cut("l1"):  # Not from the machine that is added next.
            machines._start("agent", "successor", "--name", "h1")
            wait_for(lambda: "its disk" in machines.run("usage").stderr, "the successor's report")
            time.sleep(2)
            since = time.time()
            rows = rows_of_an_answer(1)
            until = "--until", time.time()
            assert usage(since) == (0, False)
            if fate == "is switched off":
                machines.kill(old, whole_host=True)
        if fate == "reports":
            wait_for(lambda: usage(since) == (rows, True), "the earlier machine's rows")
            machines.kill(old, whole_host=True)
        wait_for(lambda: gaps_have_ended(machines), "the earlier machine's gap to end")
        assert usage(since, *until) == ((rows, True) if fate == "reports" else (0, False))
        assert fate == "reports" or usage(time.time()) == (0, False)
        for gap in machines.json("usage")["gap_details"]:
            machines.run("usage", "--accept", gap["id"])
        since = time.time()
        rows = rows_of_an_answer(2)
        assert usage(since) == (rows, True)
