"""The count of cached tokens that a gateway states."""

import pytest
from msgspec.structs import replace

from ringserve.gateway.answers import ANNOUNCE_S
from ringserve.gateway.requests import KeyState, Origin
from ringserve.protocol.sessions import Ended, Progress, Reading, Tokens
from tests.gateway.rig import END, SERVING, Rig, load


@pytest.mark.parametrize(("unsure", "stated"), [(0, 64), (32, 48), (64, 16)])
def test_a_replay_takes_off_only_the_rows_that_its_head_cannot_vouch_for(unsure, stated):
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("word " * 100)
    (first,) = rig.opens
    rig.hear(Reading(first.ring, [(first.session, 0, 16, 80)]))
    rig.hear(Ended(first.ring, first.session, "lost"))
    rig.wait(1)
    _, replay = (each.session for each in rig.opens)
    token = replay, 0, 500, b"t", END
    rig.hear(Tokens(first.ring, [token], {replay: 64}, unsure={replay: {0: unsure}}))
    assert client.heading.cached_tokens == stated


def test_the_ledger_is_told_a_bound_key_s_count_for_several_choices():
    rig = Rig(load(1, a=SERVING))
    rig.ask("word " * 100, key="k", n=2)
    (request,) = rig.core.answers.requests.values()
    request.key_state, request.origin, request.cached = KeyState.BOUND, Origin(1001), 64
    request.draft.cached_by_choice = 16, 0
    request.settle_cached(request.draft)
    assert (request.draft.cached_tokens, request.draft.cached_by_choice) == (64, (64, 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that id cannot have the count")
def test_a_resend_by_an_id_that_left_before_its_first_token_states_the_first_count():
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("word " * 100)
    (opened,) = rig.opens
    for _ in range(int(ANNOUNCE_S) + 2):
        rig.hear(Progress(opened.ring, [opened.session], advancing=[opened.session]))
        rig.wait(1)
    rig.give(opened, 0, finish=END, cached=64)
    again = rig.ask("word " * 100, key=str(first.announced.name))
    rig.give(rig.opens[1], 0, finish=END)
    assert again.heading.cached_tokens == 64


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that id does not have the count")
def test_a_resend_by_an_earlier_release_s_id_states_the_first_count():
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("word " * 100)
    rig.give(rig.opens[0], 0, finish=END, cached=64)
    again = rig.ask("word " * 100, key=str(replace(first.heading.id, cached=None)))
    rig.give(rig.opens[1], 0, finish=END)
    assert again.heading.cached_tokens == 64
