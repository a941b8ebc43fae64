"""What each piece of an unstreamed answer is billed for."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling
from ringserve.gateway.reply import Reply
from tests.gateway.rig import SERVING, Rig, load

THINKS = Style(Thinking(opened=True))
CALLS = Style(calling=Calling("hermes", frozenset("f")))
OPENING, CLOSING = '<tool_call>{"name": "f", "arguments": {"a": "', '"}}</tool_call>'


def bills(tokens, style=None, endpoint="chat"):
    """For each piece but the last: how many `#` the client has with it, and what is billed."""
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello", stream=False, max_tokens=len(tokens))
    rig._tell = told = Mock(wraps=rig._tell)
    for index, token in enumerate(tokens):
        finish = Finish.LENGTH if index == len(tokens) - 1 else 0
        rig.give(rig.opens[0], index, token if type(token) is bytes else token.encode(), finish)
    connection, ask = Mock(), Mock(stream=False, token_ids=False, tier="", endpoint=endpoint)
    reply = Reply(connection, Mock(unix_time=0, ask=ask), Mock(), lambda _: True)
    reply.begin(replace(client.heading, style=style or Style()))
    reply.add(told.call_args.args[1])
    assert connection.end_stream.call_args.args[1] == len(tokens)
    got, found = 0, []
    for (data, billed), _ in connection.stream.call_args_list:
        got += data.count(b"#")
        found.append((got, billed))
    return found


@pytest.mark.parametrize("token", ["#", "\n#", '\xe9"#', " " * 16 + "#"])
@pytest.mark.parametrize("endpoint", ["chat", "completions"])
def test_no_piece_of_a_body_is_billed_for_tokens_that_come_after_it(token, endpoint):
    found = bills([token] * 1500 + ["#"] * 1500, endpoint=endpoint)
    assert found[-1][0] > 2000 and all(billed == got for got, billed in found)


def test_half_a_character_is_billed_with_its_other_half():
    found = bills([b"\xc3", b"\xa9#"] * 1000)
    assert found and all(billed == 2 * got for got, billed in found)


def test_a_cut_body_is_billed_for_the_thinking_that_it_holds():
    found = bills(["   #"] * 1000 + ["</think>"] + ["#"] * 2000, THINKS)
    assert found[-1][0] > 3000, "the second copy of the thinking is free"
    assert all(billed == min(3001, got + (got > 1000)) for got, billed in found)


@pytest.mark.parametrize("thought", [["hm"] * 1000, ["##"] * 1000], ids=["other", "the answer"])
def test_hidden_thinking_is_billed_with_the_first_text_after_it(thought):
    style = Style(Thinking(opened=True, shown="hidden"))
    found = bills(thought + ["</think>"] + ["#"] * 2000, style)
    assert found and all(billed == 1001 + got for got, billed in found)


def test_text_after_a_call_is_not_billed_ahead_of_the_call_that_it_overtakes():
    found = bills([OPENING, *["#"] * 1500, CLOSING, *["later"] * 300], CALLS)
    assert found[0] == (0, 0) and found[-1][0] > 1000
    assert all(billed == got + bool(got) for got, billed in found if got < 1500)


def test_a_short_thought_that_recurs_in_the_answer_does_not_put_off_the_bill():
    found = bills(["#", "</think>", *["#"] * 2000], THINKS)
    assert found and all(billed == got + 1 for got, billed in found)
