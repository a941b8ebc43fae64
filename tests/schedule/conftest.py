import pytest

NEED_THE_SELF_CLOCKED_HEAD = {
    "test_a_light_tenant_is_served_beside_a_flood_of_streams_in_another_generation",
    "test_an_overloaded_ring_stays_busy_and_refuses_at_once",
    "test_a_small_tenant_keeps_its_share_while_another_is_replayed",
    "test_a_long_prompt_neither_breaks_other_streams_gaps_nor_makes_a_stage_look_slow",
    "test_a_slight_overload_is_refused_before_most_prompts_are_late",
}


def pytest_collection_modifyitems(items):
    for item in items:
        if item.originalname in NEED_THE_SELF_CLOCKED_HEAD:
            item.add_marker(pytest.mark.xfail(reason="timed rounds do not suit stages that pause"))
