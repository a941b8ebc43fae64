"""When a standby claims the lead after the store was down."""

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
