"""When a standby claims the lead, and when a leader offers it."""

import math
from random import Random

import pytest

from ringserve.loader.election import ALONE_S, DOWN_S, Isolation, Outage, Sickness
from ringserve.loader.probe import PROBE_S
from ringserve.log.election import AFTER_OUTAGE_S, POLL_S, TAKEOVER_S, Lead, Standby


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


def leaders(faults, seconds, seed):
    """Who leads at each poll, as in the shell. `faults` gives a loader's sync time, or None."""
    chance, lead, leader, led = Random(seed), Lead(1, 0, "a"), "a", []
    loaders = {name: (Sickness(), Standby()) for name in faults}
    probe_at = dict.fromkeys(faults, 0)
    for now in (step * POLL_S for step in range(round(seconds / POLL_S))):
        for name in chance.sample(list(loaders), len(loaders)):
            sickness, standby = loaders[name]
            sync_s = faults[name](now)
            if sickness.probing_since is None and now >= probe_at[name]:
                sickness.probing_since = now
            if sickness.probing_since is not None and now >= sickness.probing_since + (sync_s or 0):
                sickness.probing_since, probe_at[name] = None, now + PROBE_S
                if sync_s is None:
                    sickness.failed(now, "full")
            standby.defer_s = sickness.defer_s(now)
            if name == leader:
                lead = Lead(lead.term, lead.beat + 1, "" if sickness.why(now) else name)
            elif standby.should_claim(now, lead):
                loaders[leader][0].deposed(now)
                lead, leader = Lead(lead.term + 1, 0, name), name
        led.append(leader)
    return led


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("sick_s", [None, math.inf], ids=["failing", "frozen"])
@pytest.mark.parametrize("sick", ["a", "ab"])
def test_a_sound_loader_soon_has_the_lead_for_good(sick, sick_s, seed):
    def disk(name):
        return lambda now: sick_s if name in sick and now > 10 else 0

    led = leaders({name: disk(name) for name in "abc"}, 300, seed)
    assert len(late := set(led[round(20 / POLL_S) :])) == 1 and not late & set(sick)


@pytest.mark.parametrize("sync_s", [1, 6, 25])
def test_slow_loaders_stop_passing_the_lead_round(sync_s):
    faults = {"a": lambda now: sync_s, "b": lambda now: 1.1 * sync_s, "c": lambda now: 1.3 * sync_s}
    assert len(set(leaders(faults, 3000, 0)[round(1000 / POLL_S) :])) == 1


def test_a_sick_loader_takes_a_lead_that_nobody_else_does():
    standby = Standby()
    standby.defer_s = 1000
    assert not standby.should_claim(0, Lead(1, 9, ""))
    assert standby.should_claim(2 * TAKEOVER_S, Lead(1, 9, ""))


def test_an_outage_lasts_while_only_commits_fail_and_ends_once_the_store_stays_well():
    outage = Outage()
    for now in range(10):
        outage.failed(now, "full")
        outage.went_well(now + 0.5)
    assert outage.is_on(10) and not outage.is_on(10 + DOWN_S)
    outage.failed(20, "once")
    outage.went_well(22)
    assert not outage.is_on(20 + DOWN_S)
