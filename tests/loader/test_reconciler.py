"""The real reconciler and commands, on every state of a small cluster. See `small_world`."""

import pytest

from ringserve.protocol.plan.schema import Reload
from tests.loader.small_world import KINDS, explore

RELOADS = {
    "swap": Reload("swap", rings_at_a_time=1),
    "swap past a dead ring": Reload("swap", rings_at_a_time=1, dead_rings=1),
    "overlap": Reload("overlap"),
    "overlap by turns": Reload("overlap", rings_at_a_time=1),
    "overlap by turns past a dead ring": Reload("overlap", rings_at_a_time=1, dead_rings=1),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", RELOADS)
def test_no_two_commands_and_a_fault_break_a_promise(name):
    states, reached = explore(RELOADS[name], commands=2, faults=1)
    of_canaries = {"hold", "promote", "abort"} if "swap" in name else set()
    assert set(reached) == set(KINDS) - of_canaries and states > 50_000


@pytest.mark.parametrize("dead_rings", [0, 1])
def test_nor_do_two_faults_in_a_swap_of_two_rings_at_a_time(dead_rings):
    reload = Reload("swap", rings_at_a_time=2, dead_rings=dead_rings)
    states, _ = explore(reload, commands=1, faults=2)
    assert states > 1000


@pytest.mark.parametrize("name", ["swap", "overlap by turns"])
@pytest.mark.parametrize(("commands", "faults"), [(1, 1), (2, 0)])
def test_nor_do_fewer(name, commands, faults):
    """Quick enough to show, in `tests/safeguards`, that each clause of the rule is needed."""
    states, _ = explore(RELOADS[name], commands, faults)
    assert states > 100
