"""What each piece of an unstreamed answer is billed for."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.answer import Finish
from ringserve.api.reading import Style
from ringserve.api.thinking import Thinking
from ringserve.gateway.instructions import Text
from ringserve.gateway.reply import Reply
from tests.gateway.rig import SERVING, Rig, load


@pytest.mark.parametrize("token", ["#", "#\n"])
@pytest.mark.parametrize("endpoint", ["chat", "completions"])
def test_no_piece_of_a_body_is_billed_for_tokens_that_come_after_it(token, endpoint):
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    connection, ask = Mock(), Mock(stream=False, endpoint=endpoint)
    reply = Reply(connection, Mock(unix_time=0, ask=ask), Mock(), lambda _: True)
    reply.begin(client.heading)
    reply.add(Text(1, token * 3000, 3000, Finish.LENGTH, b""))
    got = 0
    for (data, billed), _ in connection.stream.call_args_list:
        got += data.count(b"#")
        assert got - 2 <= billed <= got
    assert got > 2000 and connection.end_stream.call_args.args[1] == 3000


def test_a_cut_body_is_billed_for_the_thinking_that_it_holds():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    connection, ask = Mock(), Mock(stream=False, endpoint="chat")
    reply = Reply(connection, Mock(unix_time=0, ask=ask), Mock(), lambda _: True)
    reply.begin(replace(client.heading, style=Style(Thinking(opened=True))))
    reply.add(Text(1, f"{'#' * 2000}</think>{'#' * 1000}", 3001, Finish.LENGTH, b""))
    got = 0
    for (data, billed), _ in connection.stream.call_args_list:
        got = min(3001, got + data.count(b"#"))
        assert abs(billed - got) <= len('","content":"')
    assert got == 3001
