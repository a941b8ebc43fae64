"""A stream that no head holds goes on from its client's copy of the tokens."""

import pytest

from ringserve.gateway.copies import PIECE_BYTES
from tests.choices.joined import Joined, added_up
from tests.known.marks import known

BODY = {"prompt": "Hi", "max_tokens": 40, "ignore_eos": True, "seed": 1, "stream": True}
MOST_BEHIND = PIECE_BYTES // 8
"""A token takes at least 8 bytes of the copy."""


def streamed(tiny, tmp_path, body=BODY, **options):
    lost = Joined(tiny, tmp_path)
    first = lost.post(body, copy="", **options)
    lost.run_dry()
    return first


def resumed(tiny, tmp_path, first, events, copy, **options):
    """On a ring and a gateway that share nothing with the first."""
    other = Joined(tiny, tmp_path)
    other.gateway.heard_horizon(0)
    rest = other.post(first.body, first.events[events - 1][0], copy=copy, **options)
    other.run_dry()
    assert rest.events == first.events[events:]
    return other, rest


def test_a_stream_that_lost_its_ring_with_its_gateway_is_not_decoded_from_its_start(tiny, tmp_path):
    first = streamed(tiny, tmp_path)
    had = len(first.events) - 3
    other, _ = resumed(tiny, tmp_path, first, had, first.copy(had))
    assert other.opens[-1].generated >= BODY["max_tokens"] - 3 - MOST_BEHIND
    assert other.deliveries[-1].completion_tokens == BODY["max_tokens"]


@pytest.mark.parametrize(
    "more",
    [
        {},
        {"n": 3, "max_tokens": 9},
        {"stop": ["never", "e"]},
        {"logprobs": 2, "echo": True, "n": 2, "max_tokens": 6},
    ],
)
def test_the_rest_is_exact_after_any_event_with_any_part_of_the_copy(tiny, tmp_path, more):
    first = streamed(tiny, tmp_path, BODY | more)
    count = len(first.events)
    for had in range(1, count, 3):
        for copied in (had // 2, had, count):
            resumed(tiny, tmp_path, first, had, first.copy(copied))


def test_a_resumed_stream_extends_the_copy_for_the_next_loss(tiny, tmp_path):
    first = streamed(tiny, tmp_path)
    _, rest = resumed(tiny, tmp_path, first, 12, first.copy(12))
    had = len(first.events) - 3
    other, _ = resumed(tiny, tmp_path, first, had, f"{first.copy(12)} {rest.copy(had - 12)}")
    assert other.opens[-1].generated >= BODY["max_tokens"] - 3 - MOST_BEHIND


def changed(piece):
    return piece[:5] + "AB"[piece[5] == "A"] + piece[6:]


@pytest.mark.parametrize("damage", [changed, lambda piece: piece[:-3], lambda _: "é", lambda _: ""])
def test_a_copy_counts_only_up_to_its_first_damaged_piece(tiny, tmp_path, damage):
    first = streamed(tiny, tmp_path)
    had = len(first.events) - 3
    pieces = first.copy(had).split()
    sound, _ = resumed(tiny, tmp_path, first, had, " ".join(pieces[:2]))
    pieces[2] = damage(pieces[2])
    other, _ = resumed(tiny, tmp_path, first, had, " ".join(pieces))
    assert other.opens[-1].generated == sound.opens[-1].generated > 0


@pytest.mark.parametrize("whose", [{"tenant": "other"}, {"body": BODY | {"max_tokens": 41}}])
def test_the_copy_of_another_tenant_or_request_is_ignored(tiny, tmp_path, whose):
    first, foreign = streamed(tiny, tmp_path), streamed(tiny, tmp_path, **whose)
    had = len(first.events) - 3
    other, _ = resumed(tiny, tmp_path, first, had, foreign.copy(had))
    assert [opened.generated for opened in other.opens] == [0]


def test_a_copy_gets_no_request_past_admission(tiny, tmp_path):
    first, full = streamed(tiny, tmp_path), Joined(tiny, tmp_path)
    full.gateway.heard_horizon(0)
    full.post(BODY | {"seed": 2}, sessions=1)
    rest = full.post(BODY, first.events[19][0], copy=first.copy(20), sessions=1)
    assert rest.error.code == "overloaded"


def test_the_ring_that_holds_a_stream_replays_nothing(tiny, tmp_path):
    ring = Joined(tiny, tmp_path)
    cut = ring.post(BODY, copy="")
    while len(cut.events) < 20:
        ring.run(0.01)
    ring.lose_gateway()
    ring.gateway.heard_horizon(0)
    rest = ring.post(BODY, cut.events[-1][0], copy=cut.copy(len(cut.events)))
    ring.run_dry()
    assert rest.has_ended and len(ring.opens) == 1


def hung_up(tiny, tmp_path, body, events, **options):
    ring = Joined(tiny, tmp_path)
    ring.gateway.heard_horizon(0)
    cut = ring.post(body, **options)
    while len(cut.events) < events:
        ring.run(0.01)
    ring.hang_up(cut)
    ring.run(1)
    return ring, cut


@pytest.mark.parametrize("more", [{}, {"n": 3}, {"stop": ["never", "ev"]}])
@pytest.mark.parametrize("had", [1, 7, 20])
def test_a_stream_whose_connection_broke_goes_on_from_its_head_s_copy(tiny, tmp_path, more, had):
    ring, cut = hung_up(tiny, tmp_path, BODY | more, 20)
    rest = ring.post(cut.body, cut.events[had - 1][0])
    ring.run_dry()
    assert ring.opens[-1].generated >= 20
    expected = ring.expected(cut.body | {"stream": False})
    assert added_up(cut.events[:had] + rest.events)["choices"] == expected["choices"]
    assert ring.usage()["completion_tokens"] == expected["usage"]["completion_tokens"]


def test_a_head_s_copy_gets_no_request_past_its_tenant_s_limit(tiny, tmp_path):
    ring, cut = hung_up(tiny, tmp_path, BODY, 20, sessions=1)
    other = ring.post(BODY | {"seed": 2}, sessions=1)
    rest = ring.post(BODY, cut.events[-1][0], sessions=1)
    while not other.has_ended:
        assert not (rest.events or rest.error)
        ring.run(0.01)


def test_a_slow_client_gets_no_copy_of_tokens_that_it_has_not_been_sent(tiny, tmp_path):
    ring = Joined(tiny, tmp_path)
    slow = ring.post(BODY, copy="", room=2)
    ring.run_dry()
    ring.read_on(slow, 1)
    assert len(slow.events) == 3 and not slow.copy(3)


def test_a_stream_with_log_probabilities_goes_on_from_its_copy(tiny, tmp_path):
    first = streamed(tiny, tmp_path, BODY | {"logprobs": 3})
    had = len(first.events) - 3
    other, _ = resumed(tiny, tmp_path, first, had, first.copy(had))
    assert other.opens[-1].generated >= BODY["max_tokens"] - 3 - MOST_BEHIND
    assert other.opens[-1].transcript is None


@known("only its head and its gateway had its tokens")
def test_a_stream_with_no_copy_that_lost_its_head_with_its_gateway_is_not_decoded_again(
    tiny, tmp_path
):
    first = streamed(tiny, tmp_path)
    other, _ = resumed(tiny, tmp_path, first, len(first.events) - 3, None)
    assert other.opens[-1].generated > 0


def test_a_copy_counts_though_its_replay_must_wait_for_the_link(tiny, tmp_path, monkeypatch):
    first, other = streamed(tiny, tmp_path), Joined(tiny, tmp_path)
    other.gateway.heard_horizon(0)
    monkeypatch.setattr("ringserve.gateway.pacing.WINDOW_BYTES", 1)
    rest = other.post(BODY, first.events[29][0], copy=first.copy(30))
    while not rest.events and other.gateway.roster.sessions:
        other.run(0.001)
    other.gateway.head_drained(other.now, "a")
    other.report()
    other.run_dry()
    assert rest.events == first.events[30:]
    assert other.opens[-1].generated >= 30 - MOST_BEHIND
