"""Released text is the whole answer's text, however tokens divide it."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from ringserve.backends.answer import Ending, Finish, Options
from ringserve.gateway.api.logprobs import ChatNotes, CompletionNotes
from ringserve.gateway.api.text import AnswerText

WORDS = st.text("abé🙂", max_size=6)
STOPS = st.lists(WORDS.filter(bool).map(str.encode), max_size=3).map(tuple)


@st.composite
def divided(draw):
    """Tokens that split characters, with some bytes that are no UTF-8 at all."""
    parts = st.lists(WORDS.map(str.encode) | st.sampled_from([b"\xff", b"\xf0\x9f"]), max_size=8)
    data = b"".join(draw(parts))
    cuts = sorted(draw(st.lists(st.integers(0, len(data)), max_size=12)))
    return [data[start:end] for start, end in zip([0, *cuts], [*cuts, len(data)], strict=True)]


def expected(tokens, stops):
    data = b""
    for token in tokens:
        known, data = len(data), data + token
        starts = [
            at
            for stop in stops
            for at in range(len(data))
            if data.startswith(stop, at) and at + len(stop) > known
        ]
        if starts:
            return data[: min(starts)].decode(errors="replace")
    return data.decode(errors="replace")


@settings(max_examples=1000, deadline=None)
@given(divided(), STOPS, st.integers(0, 5), st.integers(0, 12))
def test_the_pieces_add_up_to_the_answer_through_a_replay(tokens, stops, min_tokens, replay_at):
    options = Options(len(tokens), min_tokens, stop=stops)
    ending, text, released = Ending(options), AnswerText(stops), ""
    for index, token in enumerate(tokens):
        if index == replay_at:
            ending = Ending(options, index, text.tail)
        finish = ending.judge(token, ends=False)
        released += text.add(token, finish)
        if finish:
            break
    assert released == expected(tokens, stops)


def test_only_what_may_become_a_stop_string_is_held():
    text = AnswerText((b"STOP",))
    pieces = [text.add(token, Finish.NOT_YET) for token in (b"go ", b"ST", b"ay S", b"TO")]
    assert pieces == ["go ", "", "STay ", ""]
    assert text.add(b"", Finish.LENGTH) == "STO"


@pytest.mark.parametrize("kind", [ChatNotes, CompletionNotes])
def test_log_probabilities_are_written_as_tokens_arrive_and_only_spliced_later(kind):
    text, notes = AnswerText((), kind()), []
    for piece in (b"a\n", b"\xc3", b"\xa9"):
        text.add(msgpack.encode((piece, [(piece, -1.5, ""), (b"", -2.5, "<end>")])), 0)
        notes.append(text.take_notes())
        assert b"-1.5" in notes[-1] and b'"<end>"' in notes[-1]
    joined = json.loads(kind.splice(b"".join(notes)))
    parts = [json.loads(kind.splice(each)) for each in (*notes, b"")]
    for name in joined.keys() - {"refusal"}:
        assert len(joined[name]) == 3
        assert joined[name] == [cell for part in parts for cell in part[name]]
