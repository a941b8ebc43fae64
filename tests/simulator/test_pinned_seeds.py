"""Seeds that once failed. Each has an entry in `journal/bugs/loads`."""

import pytest

from ringserve.proof.simulator.run import simulate, write_models
from tests.known.marks import known

pytestmark = pytest.mark.slow


@known("a plan with a standby in use inherits the host that it stands in for")
def test_a_host_that_recovers_after_a_load_gets_no_stage_of_a_ring_that_does_not_name_it(tmp_path):
    assert not simulate(280879763831, write_models(tmp_path)).failure


def test_a_standby_s_failed_read_does_not_fail_a_later_load_of_the_same_weights(tmp_path):
    assert not simulate(280879768620, write_models(tmp_path)).failure
