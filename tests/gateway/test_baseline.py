"""A canary's baseline has only requests that no other generation can have slowed."""

import pytest

from ringserve.protocol.traffic import RecentTraffic, percentile

QUICK_S, SLOWED_S = 0.1, 5.0


def serve(traffic, generation, times, first_token_s):
    for now in times:
        traffic.completed(now, generation, first_token_s, 0.05, late=first_token_s > 2)


def baseline(traffic, now):
    before = traffic.report(now)[0].before
    return before.endings["completed"], percentile(before.first_token, 1) < 2 * QUICK_S


def with_a_slow_canary():
    traffic = RecentTraffic()
    traffic.follow(0, {1: "m"})
    serve(traffic, 1, range(60), QUICK_S)
    traffic.follow(60, {1: "m", 2: "m"})
    serve(traffic, 1, range(60, 90), SLOWED_S)  # Other gateways have sent the canary requests.
    serve(traffic, 2, [90], SLOWED_S)
    return traffic


def test_it_is_from_before_the_load_though_this_gateway_used_the_canary_late():
    assert baseline(with_a_slow_canary(), 91) == (60, True)


def test_it_leaves_out_the_harm_of_an_earlier_canary():
    traffic = with_a_slow_canary()
    traffic.follow(95, {1: "m"})
    serve(traffic, 1, range(100, 110), QUICK_S)
    traffic.follow(110, {1: "m", 3: "m"})
    serve(traffic, 3, [120], SLOWED_S)
    assert baseline(traffic, 121) == (70, True)


def test_another_model_s_generations_change_nothing():
    traffic = RecentTraffic()
    traffic.follow(0, {1: "m", 2: "other"})
    serve(traffic, 1, range(20), QUICK_S)
    traffic.follow(20, {1: "m", 2: "other", 3: "m"})
    serve(traffic, 1, range(20, 30), SLOWED_S)
    traffic.follow(30, {1: "m", 2: "other", 3: "m", 4: "other"})
    assert baseline(traffic, 31) == (20, True)


@pytest.mark.parametrize(("first_token_s", "decode_s"), [(19, 0), (QUICK_S, 19)])
def test_a_baseline_has_no_request_that_ran_beside_an_earlier_canary(first_token_s, decode_s):
    traffic = with_a_slow_canary()
    traffic.follow(95, {1: "m"})
    traffic.completed(110, 1, first_token_s, 0.3, late=True, decode_s=decode_s)
    serve(traffic, 1, [110], QUICK_S)
    traffic.follow(111, {1: "m", 3: "m"})
    assert baseline(traffic, 112) == (61, True)
    assert not traffic.report(112)[0].before.endings["late"]
