"""The benchmark's client resumes only from events that it has recorded."""

import asyncio

from ringserve.proof.bench.resuming import ResumingClient, Stream
from ringserve.proof.client import Request


class LateEvents:
    """The first try breaks, and an event arrives before its connection is closed."""

    def __init__(self):
        self.event_ids = []

    async def run(self, call):
        self.event_ids.append(call.request.event_id)
        call.end("complete" if self.event_ids[1:] else "broken")
        call.sift(b"id: late\ndata: {}\n\n")


def test_an_event_that_arrives_after_its_try_was_given_up_is_not_skipped_by_the_next():
    async def play():
        urls = "http://127.0.0.1:1", "http://127.0.0.1:2"
        await ResumingClient(tries, urls, lambda _: None).run(Stream(Request("", {})))

    tries = LateEvents()
    asyncio.run(play())
    assert tries.event_ids == ["", ""]
