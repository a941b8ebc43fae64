"""Seeds that once failed. Each has an entry in `journal/bugs/loads`."""

import pytest

from ringserve.proof.simulator.run import simulate, write_models

pytestmark = pytest.mark.slow


def test_a_standby_s_failed_read_does_not_fail_a_later_load_of_the_same_weights(tmp_path):
    assert not simulate(280879768620, write_models(tmp_path)).failure


def test_a_restore_from_before_an_unload_may_be_confirmed_after_it(tmp_path):
    assert not simulate(725465700711, write_models(tmp_path)).failure
