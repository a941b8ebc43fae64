"""Every safeguard in the table is caught, and the runner can tell when one is not."""

from dataclasses import replace

import pytest

from tests.safeguards.runner import TABLES, Safeguard, read, verdicts


@pytest.mark.parametrize("table", TABLES, ids=lambda table: table.stem)
def test_taking_out_any_safeguard_makes_a_test_fail(table):
    faults = [
        f"{verdict.word}: {safeguard}: {verdict.why}"
        for safeguard, verdict in verdicts(read(table))
        if verdict.word not in ("caught", "skipped")
    ]
    assert not faults, "\n".join(["To try one again: scripts/safeguards 'ITS NAME'", *faults])


def test_only_a_failed_assertion_counts_as_a_catch():
    test = "agent/test_stage.py::test_a_batch_of_an_earlier_epoch_computes_nothing"
    real = Safeguard("stage/core.py", "", "turn.epoch < self._epoch", "False", test)
    cases = {
        real: "caught",
        replace(real, without="self._epoch > turn.epoch"): "missed",
        replace(real, without="no_such_name"): "missed",
        replace(real, text="import numpy as np", without="import no_such_module"): "missed",
        replace(real, without="("): "broken",
        replace(real, text="no such text"): "broken",
        replace(real, text="self._epoch"): "broken",
        replace(real, test="agent/test_stage.py::test_that_is_gone"): "broken",
    }
    assert {case: verdict.word for case, verdict in verdicts(list(cases))} == cases
