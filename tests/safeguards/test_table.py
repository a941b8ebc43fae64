"""Every safeguard in the table is caught, and the runner can tell when one is not."""

from dataclasses import replace

import pytest

from tests.safeguards.runner import TABLES, Copy, markers, parts, read

PARTS = {
    f"{table.stem}-{number}": part
    for table in TABLES
    for number, part in enumerate(parts(read(table)), 1)
}


@pytest.fixture(scope="session")
def package_copy(tmp_path_factory):
    """One for each worker, since a new copy must compile all that it imports."""
    return Copy(tmp_path_factory.mktemp("p"))


@pytest.mark.parametrize("part", PARTS)
def test_taking_out_any_safeguard_makes_a_test_fail(package_copy, part):
    faults = [
        f"{verdict.word}: {safeguard}: {verdict.why}"
        for safeguard, verdict in package_copy.verdicts(PARTS[part])
        if verdict.word not in ("caught", "skipped")
    ]
    assert not faults, "\n".join(["To try one again: scripts/safeguards 'ITS NAME'", *faults])


def test_every_marker_has_one_entry():
    assert sorted(each.name for table in TABLES for each in read(table)) == sorted(markers())


def test_only_a_failed_assertion_counts_as_a_catch(package_copy):
    real = next(each for table in TABLES for each in read(table) if each.name == "equality")
    cases = {
        real: "caught",
        replace(real, without=real.text): "missed",
        replace(real, without="if no_such_name:"): "missed",
        replace(real, without="if __import__('no_such_module'):"): "missed",
        replace(real, without="("): "broken",
        replace(real, text="no such text"): "broken",
        replace(real, name="no such marker"): "broken",
        replace(real, test="agent/test_stage.py::test_that_is_gone"): "broken",
    }
    assert {case: verdict.word for case, verdict in package_copy.verdicts(cases)} == cases
