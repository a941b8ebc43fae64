"""Seeds that once failed. Each has an entry in `journal/bugs`."""

import pytest

from ringserve.proof.simulator.run import simulate, write_models

pytestmark = pytest.mark.slow


def test_a_standby_s_failed_read_does_not_fail_a_later_load_of_the_same_weights(tmp_path):
    assert not simulate(280879768620, write_models(tmp_path)).failure


def test_a_restore_from_before_an_unload_may_be_confirmed_after_it(tmp_path):
    assert not simulate(725465700711, write_models(tmp_path)).failure


def test_the_abort_of_a_canary_whose_promotion_was_lost_counts_as_its_unload(tmp_path):
    assert not simulate(725465701672, write_models(tmp_path)).failure


def test_an_unload_counts_though_its_loader_died_before_it_answered(tmp_path):
    assert not simulate(725465692266, write_models(tmp_path)).failure


def test_a_node_that_returns_after_a_recovery_with_word_of_a_lost_record_stops_nothing(tmp_path):
    assert not simulate(192281700438, write_models(tmp_path)).failure


def test_a_ring_returns_on_a_standby_while_its_lost_host_has_yet_to_stop_it(tmp_path):
    assert not simulate(192281701950, write_models(tmp_path)).failure


def test_a_name_s_former_machine_confirms_nothing(tmp_path):
    assert not simulate(976007506580, write_models(tmp_path)).failure


def test_a_host_that_a_later_generation_has_freed_stands_by_for_its_earlier_plan(tmp_path):
    assert not simulate(612213485765, write_models(tmp_path)).failure


@pytest.mark.parametrize("seed", [18624993016, 155716075602, 155716075785])
def test_only_a_host_that_was_given_up_becomes_a_spare(tmp_path, seed):
    assert not simulate(seed, write_models(tmp_path)).failure


def test_a_recovery_that_comes_back_with_an_old_copy_makes_no_store_sound(tmp_path):
    assert not simulate(897590172586, write_models(tmp_path)).failure


def test_the_seed_that_once_delayed_an_unload_passes(tmp_path):
    """Its course has since changed, so it no longer shows that. `test_holders_away` does."""
    assert not simulate(166946360518, write_models(tmp_path)).failure


def test_after_a_recovery_a_run_that_lost_power_with_an_empty_log_has_a_gap(tmp_path):
    assert not simulate(166946364365, write_models(tmp_path)).failure


def test_a_rollback_that_began_on_a_standby_may_move_to_the_recovered_host_of_its_plan(tmp_path):
    assert not simulate(166946364741, write_models(tmp_path)).failure


def test_a_quiet_loader_counts_a_lease_s_time_when_that_is_due(tmp_path):
    assert not simulate(438728838979, write_models(tmp_path)).failure


def test_a_blank_loader_cannot_name_the_dead_host_that_a_stage_had_moved_to(tmp_path):
    assert not simulate(344423920802, write_models(tmp_path)).failure
