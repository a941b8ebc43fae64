"""When a standby claims the lead, and when a leader offers it."""

from ringserve.loader.election import ALONE_S, Isolation
from ringserve.log.election import AFTER_OUTAGE_S, TAKEOVER_S, Lead, Standby


def after_an_outage(seconds):
    standby = Standby()
    assert not standby.should_claim(0, Lead(1, 1, "a"))
    standby.store_failed(0)
    standby.store_failed(seconds)
    assert not standby.should_claim(seconds, Lead(1, 2, "a"))
    return standby


def test_only_a_long_outage_shortens_the_wait():
    assert after_an_outage(20).should_claim(20 + AFTER_OUTAGE_S, Lead(1, 2, "a"))
    assert not after_an_outage(1).should_claim(1 + AFTER_OUTAGE_S, Lead(1, 2, "a"))


def test_a_leader_that_beats_after_an_outage_keeps_the_lead():
    standby = after_an_outage(20)
    assert not standby.should_claim(20 + AFTER_OUTAGE_S, Lead(1, 3, "a"))
    assert not standby.should_claim(20 + TAKEOVER_S, Lead(1, 3, "a"))


def test_a_standby_claims_only_a_lead_that_is_free_or_has_stood_still():
    standby = Standby()
    assert not any(standby.should_claim(beat, Lead(1, beat, "a")) for beat in range(10))
    assert not standby.should_claim(9 + TAKEOVER_S - 0.1, Lead(1, 9, "a"))
    assert standby.should_claim(9 + TAKEOVER_S, Lead(1, 9, "a"))
    assert Standby().should_claim(0, Lead(1, 9, ""))


def turn(isolation, began):
    """For how long a leader that hears no node keeps the lead."""
    return next(s for s in range(1000) if isolation.offers(began + s, alone=True))


def test_a_leader_that_hears_no_node_offers_the_lead_ever_later_until_it_has_heard_one():
    isolation, now, turns = Isolation(), 0, []
    for _ in range(6):
        turns.append(turn(isolation, now))
        isolation.deposed()
        now += 2 * turns[-1]
    assert turns == [ALONE_S, 20, 40, 80, 160, 160]
    assert not isolation.offers(now, alone=False)
    assert turn(isolation, now + 1) == ALONE_S


def test_an_error_of_the_store_does_not_count_as_having_given_way():
    isolation = Isolation()
    turn(isolation, 0)
    isolation.deposed(by_another=False)
    assert turn(isolation, 20) == ALONE_S


def test_a_leader_that_is_still_cut_off_offers_the_lead_again_after_another_has_served():
    isolation = Isolation()
    isolation.offers(0, alone=True)
    isolation.offers(ALONE_S, alone=True)
    isolation.deposed()
    # The other loader leads for an hour, and is then restarted.
    isolation.offers(3600, alone=True)
    assert isolation.offers(3600 + ALONE_S, alone=True)
