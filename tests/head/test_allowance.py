"""A tenant's own limits count both tiers, and all the heads of its ring."""

from random import Random

import pytest

from ringserve.head import flex as flex_work
from ringserve.protocol.sessions import Holdings, Share
from tests.head.ring import Pipeline

LIMITS = [Share(sessions=2), Share(cache_rows=200)]


def running(rings, requests):
    """How many get a token in the same second."""
    for ring in rings:
        ring.run(1)
    before = [len(each.tokens) for each in requests]
    for ring in rings:
        ring.run(1)
    return [len(each.tokens) > count for each, count in zip(requests, before, strict=True)]


def two_heads():
    old, new = Pipeline(4), Pipeline(4)
    old.head.work.allowance.meet(new.head.work.allowance)
    return old, new


@pytest.mark.parametrize("share", LIMITS)
@pytest.mark.parametrize("has_two_heads", [False, True])
def test_flex_work_pauses_for_its_tenant_s_other_requests_and_then_goes_on(share, has_two_heads):
    rings = two_heads() if has_two_heads else (Pipeline(4),)
    flex = [rings[0].ask(100, 400, flex=True, share=share) for _ in range(3)]
    assert running(rings, flex) == [True, True, False]
    chat = [rings[-1].ask(100, 400, share=share) for _ in range(3)]
    assert running(rings, flex + chat) == [False] * 3 + [True, True, False]
    for ring in reversed(rings):
        ring.run_dry()
    assert all(each.finished for each in flex + chat[:2]) and chat[2].ended == "overloaded"


@pytest.mark.parametrize("share", LIMITS)
def test_flex_work_waits_for_another_head_s_until_that_has_closed(share):
    old, new = two_heads()
    flex = [old.ask(100, 2000, flex=True, share=share) for _ in range(2)]
    old.run(1)
    flex += [new.ask(100, 2000, flex=True, share=share) for _ in range(2)]
    assert running((old, new), flex) == [True, True, False, False]
    old.head.close()
    assert running([new], flex[2:]) == [True, True]


def test_flex_work_leaves_what_is_held_under_another_host():
    ring = Pipeline(4)
    flex = [ring.ask(100, 2000, flex=True, share=LIMITS[0], tenant="t") for _ in range(3)]
    for sessions, expected in (1, 1), (2, 0), (0, 2):
        ring.head.work.allowance.elsewhere = {"t": Holdings(sessions, 0)}
        assert sum(running([ring], flex)) == expected


def test_a_drain_ends_though_the_tenant_stays_at_its_limit_under_the_next_head(monkeypatch):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 3)
    old, new = two_heads()
    flex = [old.ask(100, 200, flex=True, share=LIMITS[0]) for _ in range(2)]
    old.run(0.5)
    old.head.closing.assigned(1, leaving=True)
    chat = [new.ask(100, 5000, share=LIMITS[0]) for _ in range(2)]
    assert running((old, new), flex + chat) == [False, False, True, True]
    old.run(30)
    assert all(each.finished for each in flex)


@pytest.mark.parametrize(("limit", "most"), [(4, 4), (3, 4)])
def test_a_drain_s_flex_work_does_not_shut_its_tenant_s_other_requests_out(
    monkeypatch, limit, most
):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 3)
    rings, share = two_heads(), Share(sessions=limit)
    old, new = rings
    flex = [old.ask(100, 20_000, flex=True, share=share) for _ in range(4)]
    old.run(0.5)
    old.head.closing.assigned(1, leaving=True)
    chat = [new.ask(100, 20_000, share=share) for _ in range(2)]
    chat.append(brief := new.ask(100, 100, share=share))
    old.run(8)
    assert sum(running([old], flex)) + len(chat) == most
    while not brief.finished:
        new.run(1)
    again = new.ask(100, 10, share=share)
    new.run(5)
    assert again.finished


def test_flex_work_that_a_drain_has_hurried_pauses_for_its_tenant_s_other_requests(monkeypatch):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    ring, share = Pipeline(4, row_s=4e-4), Share(sessions=4)
    ring.ask(30_000, 1, resumed=True, tenant="other")
    flex = [ring.ask(100, 20_000, flex=True, share=share) for _ in range(4)]
    ring.head.closing.assigned(1, leaving=True)
    ring.run(40)
    assert all(each.tokens for each in flex)
    newer = Pipeline(4)
    ring.head.work.allowance.meet(newer.head.work.allowance)
    chat = [newer.ask(100, 20_000, share=share) for _ in range(3)]
    ring.run(5)
    before = [len(each.tokens) for each in flex]
    ring.run(2)
    running = sum(len(each.tokens) > count for each, count in zip(flex, before, strict=True))
    assert running + len(chat) <= share.sessions


@pytest.mark.parametrize("share", [Share(sessions=4), Share(cache_rows=2000)])
def test_hurried_flex_work_that_has_paused_ends_though_its_tenant_stays_at_its_limit(
    monkeypatch, share
):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    old, new = Pipeline(4, row_s=4e-4, checks=True), Pipeline(4)
    old.head.work.allowance.meet(new.head.work.allowance)
    old.ask(30_000, 1, resumed=True, tenant="other")
    flex = [old.ask(100, 200, flex=True, share=share) for _ in range(4)]
    old.head.closing.assigned(1, leaving=True)
    while not all(each.tokens for each in flex):
        old.run(0.25)
    assert not any(new.ask(500, 20_000, share=share).ended for _ in range(4))
    assert sum(running([old], flex)) == 1
    old.run_dry(200)
    assert all(len(each.tokens) == 200 for each in flex)


@pytest.mark.parametrize("seed", range(6))
def test_flex_work_with_shared_prompts_survives_being_hurried_and_paused(monkeypatch, seed):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    monkeypatch.setattr(flex_work, "STARVED_S", 0.3)
    ring, share = Pipeline(2, row_s=4e-4, checks=True, cache_rows=12_000), Share(sessions=5)
    random, asked = Random(seed), []
    ring.ask(5, 1200, tenant="other")  # An idle drain would close.
    opening = random.choices(range(256), k=1500)
    ring.head.closing.assigned(1, leaving=True)
    for _ in range(60):
        prompt = opening[: random.choice([9, 1500])] + random.choices(range(256), k=600)
        fields = random.choice([{"flex": True}, {"flex": True}, {}, {"tenant": "other"}])
        asked.append(ring.ask(prompt, random.randint(1, 60), share=share, **fields))
        ring.run(random.expovariate(3))
    ring.run_dry(300)
    assert all(each.finished for each in asked if each.fields.get("flex"))


def test_no_prompt_waits_for_hurried_flex_work_that_has_paused(monkeypatch):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    ring, share = Pipeline(2, row_s=4e-4, checks=True), Share(sessions=2)
    ring.ask(30_000, 1, resumed=True, tenant="other")
    flex = [ring.ask(rows, 3000, flex=True, share=share) for rows in (10, 20_000)]
    ring.head.closing.assigned(1, leaving=True)
    while not ring.head.work.sessions[flex[1].session].returned:
        ring.run(0.25)
    chat = ring.ask(flex[1].prompt, 5, share=share)
    assert ring.head.work.sessions[chat.session].lender
    while not chat.finished:
        assert not (chat.ended or flex[0].finished)
        ring.run(0.25)
