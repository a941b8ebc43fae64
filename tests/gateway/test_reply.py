"""What each piece of an unstreamed answer is billed for."""

from unittest.mock import Mock

import pytest

from ringserve.answer import Finish
from ringserve.gateway.instructions import Text
from ringserve.gateway.reply import Reply
from tests.gateway.rig import SERVING, Rig, load


@pytest.mark.parametrize("token", ["#", "#\n"])
def test_no_piece_of_a_body_is_billed_for_tokens_that_come_after_it(token):
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    connection = Mock()
    reply = Reply(connection, Mock(unix_time=0, ask=Mock(stream=False)), Mock(), lambda _: True)
    reply.begin(client.heading)
    reply.add(Text(1, token * 3000, 3000, Finish.LENGTH, b""))
    got = 0
    for (data, billed), _ in connection.stream.call_args_list:
        got += data.count(b"#")
        assert got - 2 <= billed <= got
    assert got > 2000 and connection.end_stream.call_args.args[1] == 3000
