"""Large or many requests take a bounded share of a gateway's time and memory."""

import asyncio
import json
import math
import ssl
from unittest.mock import Mock

import pytest
import uvloop

from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway import site
from ringserve.gateway.answers import ANNOUNCE_S
from ringserve.gateway.api import prompt, tokenize
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.output import Flusher
from ringserve.gateway.web.tls import Tls
from ringserve.system import clock
from tests.gateway.fronts import Front, serving, until
from tests.gateway.wire import HELLO, post

LARGE = {**HELLO, "stream": True, "metadata": {"note": "x" * site.INLINE_BYTES}}


def send(front, request):
    """Return the transport. Nothing runs the pool, so what goes there waits."""
    transport = Mock(**{"is_closing.return_value": False})
    connection = Connection(front.site, Flusher())
    connection.connection_made(transport)
    connection.data_received(request)
    return transport


def test_a_body_that_waits_to_be_parsed_is_refused_before_a_proxy_would_give_up():
    async def main():
        front = Front()
        transport = send(front, post(LARGE))
        front.site.refuse_unparsed(clock.now())
        assert not transport.write.called
        front.site.refuse_unparsed(clock.now() + ANNOUNCE_S - 1)
        assert transport.write.call_args.args[0].startswith(b"HTTP/1.1 429")

    asyncio.run(main())


def test_one_turn_of_the_loop_parses_only_so_much(monkeypatch):
    monkeypatch.setattr(site, "TURN_S", 0)

    async def main():
        front = Front()
        send(front, post())
        send(front, post())
        assert len(front.opens) == 1
        await asyncio.sleep(0)
        send(front, post())
        assert len(front.opens) == 2

    asyncio.run(main())


def test_small_bodies_wait_their_turn_in_order_and_are_soon_refused(monkeypatch):
    monkeypatch.setattr(site, "TURN_S", 0)

    async def main():
        front, transports = Front(connections=20), []
        for number in range(1, 7):
            transports.append(send(front, post(HELLO | {"max_tokens": number})))
            if number > 2:
                await asyncio.sleep(0)
        assert [opened.options.max_tokens for opened in front.opens] == [1, 2, 3, 4, 5]
        monkeypatch.setattr(site.time, "thread_time", lambda: math.inf)
        await until(lambda: transports[-1].write.called)
        assert transports[-1].write.call_args.args[0].startswith(b"HTTP/1.1 429")

    asyncio.run(main())


def test_a_stalled_machine_refuses_no_burst_of_small_bodies(monkeypatch):
    monkeypatch.setattr(site, "TURN_S", 0)

    async def main():
        front, now = Front(connections=20), clock.now
        for _ in range(5):
            send(front, post())
        monkeypatch.setattr(clock, "now", lambda: now() + 3 * site.BACKLOG_S)
        for _ in range(5):
            await asyncio.sleep(0)
        assert len(front.opens) == 5

    asyncio.run(main())


@pytest.mark.parametrize(
    ("metadata", "is_dear"), [([{"a": 0}] * 5000, True), ('{"a": 0},' * 4000, False)], ids=range(2)
)
def test_a_body_is_charged_for_its_values_and_not_for_commas_in_its_text(metadata, is_dear):
    async def main():
        front = Front()
        send(front, request := post({**HELLO, "metadata": metadata}))
        assert front.opens and (front.site._memory.used > 3 * len(request)) == is_dear
        assert not is_dear or front.site._memory.used > 200 * len(metadata)

    asyncio.run(main())


def test_tls_keeps_no_room_for_a_whole_response():
    tls = Tls(ssl.create_default_context(ssl.Purpose.CLIENT_AUTH))
    tls._session = Mock()
    tls.encrypt(bytes(1 << 20))
    sizes = [len(call.args[0]) for call in tls._session.write.call_args_list]
    assert sum(sizes) == 1 << 20 and max(sizes) <= 16 << 10


def test_a_response_is_charged_until_it_has_left(tmp_path):
    async def main():
        async with serving(tmp_path, False) as front:
            request = post({"prompt": " " * 100_000}).replace(b"/v1/chat/completions", b"/tokenize")
            with await front.connect(request):
                await until(lambda: front.site.connections and front.connection.blocked)
                assert front.site._memory.used > 3 * len(request)
            await until(lambda: not front.site._memory.used)

    uvloop.run(main())


def test_a_text_of_too_many_tokens_is_never_tokenized_whole():
    tokenizer = Mock(wraps=StandInTokenizer(), features=None)
    job = tokenize.parse(json.dumps({"prompt": "a " * 600_000}).encode(), detokenize=False)
    with pytest.raises(ApiError, match="over 524288"):
        job.answer(tokenizer, 131_072)
    with pytest.raises(ApiError, match="over 524288"):
        prompt.prepare(job.source, tokenizer, 131_072, bytes(16))
    assert max(len(call.args[0]) for call in tokenizer.text.call_args_list) <= prompt.PIECE
