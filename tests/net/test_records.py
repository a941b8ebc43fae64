"""A link's decisions, with no sockets: what leaves next, and what the core is given."""

import random
from unittest.mock import Mock

import msgspec
import pytest

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.agent.arrivals import Arrivals
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.link import WINDOW_BATCHES, WINDOW_ROWS, Links
from ringserve.host.net._pump import ABORT, HEADER, LAST_ROWS, MAX_RECORD_BYTES, ROWS
from ringserve.host.net.records import (
    ANNOUNCE_S,
    CLEAR_S,
    MIN_RUN_BYTES,
    Inbox,
    Record,
    new_outbox,
    order_for,
)
from ringserve.host.stage.flags import PATIENCE_S, Outcome
from ringserve.proof.simulator.data_plane import SimPool, receive
from ringserve.proof.simulator.flags import Flags
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import ENTRY, MAX_BATCH_ROWS

pytestmark = pytest.mark.native
RING, OTHER = RingId(1, 2, "east"), RingId(2, 3, "east")
RECORD_BYTES = 100
RATE = 2 * RECORD_BYTES / ANNOUNCE_S


class Ends:
    def __init__(self):
        self.flags, self.core, self.pool = Flags(), Mock(), SimPool(Mock(), 64)
        self.pools = {RING: self.pool, OTHER: self.pool}
        self.outbox = new_outbox(self.flags.memory)
        self.outbox.pace(RECORD_BYTES, 1, RATE)
        self.arrivals = Arrivals("h1", self.core, self.pools, lambda event, _: event(0))
        self.inbox = Inbox(self.flags, self.arrivals)
        self.frames = {}

    def add(self, ticket, lane, flag=0, ring=RING, rows=4, attachment_bytes=0, due_at=0):
        self.flags._flags.expect(flag, due_at)
        batch = Batch(ring, 1, lane, ticket, rows, attachment_bytes=attachment_bytes)
        size = len(self.pool.frame(index := self.pool.take(rows), rows, attachment_bytes))
        self.pool.free(index)
        self.frames[ticket] = random.randbytes(size)
        self.outbox.add(ticket, *order_for(batch, self.frames[ticket], flag, RATE))

    def move(self, at_most=1000, *, has_room=True, now=0):
        moved = []
        while (
            len(moved) < at_most
            and type(turn := self.outbox.take_record(not has_room, now)) is tuple
        ):
            moved.append(Record(*turn))
            receive(self.inbox, moved[-1])
        return moved

    @property
    def delivered(self):
        return [call.args[1] for call in self.core.batch_arrived.call_args_list]

    @property
    def numbers(self):
        return [buffer.batch.number for buffer in self.delivered]


@pytest.fixture
def ends():
    return Ends()


def test_decode_of_any_generation_passes_prefill_that_has_begun(ends):
    ends.add(1, Lane.PREFILL, attachment_bytes=7)
    ends.add(2, Lane.PREFILL)
    ends.move(3)
    ends.add(3, Lane.DECODE, ring=OTHER)
    assert {record.ticket for record in ends.move(has_room=False)} == {3}
    ends.move()
    assert ends.numbers == [3, 1, 2]
    for buffer in ends.delivered:
        frame = ends.pool.frame(buffer.index, 4, buffer.batch.attachment_bytes)
        assert frame == ends.frames[buffer.batch.number]


def test_the_wire_is_kept_free_for_a_decode_batch_that_is_due_but_not_for_long(ends):
    ends.add(1, Lane.PREFILL)
    ends.add(2, Lane.DECODE, flag := ends.flags.new())
    assert [record.kind for record in ends.move()] == [HEADER]
    assert ends.outbox.take_record(0, 0) == flag
    assert {record.ticket for record in ends.move(now=PATIENCE_S)} == {1}


def test_prefill_goes_on_for_as_long_as_it_will_have_crossed_before_decode_is_due(ends):
    ends.add(1, Lane.PREFILL, rows=MAX_BATCH_ROWS, attachment_bytes=MIN_RUN_BYTES)
    ends.move(1)
    ends.add(2, Lane.DECODE, flag := ends.flags.new(), due_at=CLEAR_S + 1)
    ends.move(1)
    ends.outbox.pace(MAX_RECORD_BYTES, 1 << 30, MIN_RUN_BYTES + 1000.5)
    assert ends.outbox.take_record(1001, 0) == flag
    kind, _, ticket, body = ends.outbox.take_record(400, 0)
    assert (kind, ticket) == (ROWS, 1) and MIN_RUN_BYTES / 2 < len(body) <= MIN_RUN_BYTES + 600


def test_a_batch_waits_behind_a_stuck_one_of_its_own_hop_alone(ends):
    ends.add(1, Lane.DECODE, flag := ends.flags.new())
    ends.add(2, Lane.DECODE)
    ends.add(3, Lane.DECODE, ring=OTHER)
    ends.move()
    assert ends.numbers == [3]
    ends.flags.set(flag)
    ends.move()
    assert ends.numbers == [3, 1, 2]


def test_a_batch_is_announced_just_before_its_end_and_its_flag_is_set_at_the_end(ends):
    ends.add(1, Lane.DECODE, flag := ends.flags.new(), rows=40)
    ends.flags.set(flag)
    while not ends.delivered:
        ends.move(1)
    assert ends.flags.peek(ends.delivered[0].flag) is Outcome.PENDING
    assert [record.kind for record in ends.move()] == [ROWS, LAST_ROWS]
    assert ends.flags.peek(ends.delivered[0].flag) is Outcome.SET
    assert ends.core.rows_arrived.call_count == 1


def test_a_small_batch_is_announced_by_its_header_with_the_time_until_it_is_whole(ends):
    ends.add(1, Lane.DECODE, ends.flags.new(), rows=1, due_at=0.002)
    ends.move()
    assert ends.delivered[0].batch.due_s == pytest.approx(0.002 + 192 / RATE, abs=1e-4)


@pytest.mark.parametrize("seed", range(100))
def test_whatever_the_order_of_events_each_hop_keeps_its_order_and_no_row_leaves_early(ends, seed):
    draw, pending, finished, hops = random.Random(seed), {}, [], {}
    voided = set()
    for ticket in range(1, 30):
        hops[ticket] = lane, ring = draw.choice(list(Lane)), draw.choice([RING, OTHER])
        if flag := ends.flags.new() * draw.randrange(2):
            pending[ticket] = flag
        ends.add(ticket, lane, flag, ring, draw.randint(1, 5), due_at=draw.choice([0, 1e12]))
        while pending and (ticket == 29 or draw.random() < 0.4):
            ended, is_void = draw.choice(list(pending)), draw.random() < 0.2
            (ends.flags.void if is_void else ends.flags.set)(pending.pop(ended))
            voided |= {ended} if is_void else set()
        for record in ends.move(10_000 if ticket == 29 else draw.randrange(12), now=ticket / 100):
            assert record.kind == HEADER or record.ticket not in pending
            assert record.kind in (HEADER, ABORT) or record.ticket not in voided
        finished += ends.outbox.take_news()[0]
    assert sorted(finished, key=lambda each: hash(hops[each])) == sorted(
        hops, key=lambda each: hash(hops[each])
    )
    whole = [each for each in ends.delivered if each.batch.number not in voided]
    assert len(whole) == len(hops) - len(voided)
    for each in whole:
        assert ends.pool.frame(each.index, each.batch.rows, 0) == ends.frames[each.batch.number]


def test_an_outbox_refuses_what_would_reach_past_its_memory():
    outbox = new_outbox(None)
    for call, *arguments in [
        (outbox.add, 1, bytes(MAX_RECORD_BYTES + 1), b"", 0, True, 0, 0),
        (outbox.add, 1, b"", b"rows", 0, True, 0, 5),
        (outbox.add, 1, b"", b"rows", 0, True, 7, 0),
        (outbox.pace, MAX_RECORD_BYTES + 1, 1, 1),
        (outbox.pace, 0, 1, 1),
    ]:
        with pytest.raises(ValueError, match="out of range"):
            call(*arguments)
    assert outbox.take_record(0, 0) is None


def test_rows_whose_stage_has_died_never_leave(ends):
    ends.add(1, Lane.DECODE, flag := ends.flags.new())
    ends.flags.void(flag)
    assert [record.kind for record in ends.move()] == [HEADER, ABORT]
    assert not ends.delivered and not ends.pool.held


def test_a_broken_link_voids_what_it_announced_and_frees_the_rest(ends):
    ends.add(1, Lane.PREFILL)
    ends.move(2)
    ends.add(2, Lane.DECODE, ends.flags.new(), rows=1)
    ends.move()
    ends.inbox.close()
    [announced] = ends.delivered
    assert ends.flags.peek(announced.flag) is Outcome.VOID
    assert ends.core.rows_lost.call_count == 1 and list(ends.pool.held) == [announced.index]


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("replaced", ["link", "memory"])
def test_nothing_is_delivered_from_a_replaced(ends, replaced, early):
    ends.flags.set(flag := ends.flags.new())
    ends.add(1, Lane.DECODE, flag * early)
    ends.move(2)
    if replaced == "link":
        ends.arrivals.is_current = False
    else:
        ends.pools[RING] = SimPool(Mock(), 64)
    ends.move()
    assert not ends.core.method_calls and not ends.pool.held


def header(**fields):
    batch = msgspec.structs.replace(Batch(RING, 1, Lane.DECODE, 0, 1), **fields)
    return Record(HEADER, False, 1, msgspec.msgpack.encode(batch))


BAD_RECORDS = {
    "rows": [header(rows=MAX_BATCH_ROWS + 1)],
    "attachment": [header(attachment_bytes=MAX_ATTACHMENT_BYTES + 1)],
    "header": [Record(HEADER, False, 1, b"\xc1")],
    "ticket": [header(), header()],
    "long": [header(), Record(ROWS, False, 1, bytes(1000))],
    "short": [header(), Record(LAST_ROWS, False, 1, bytes(10))],
}


@pytest.mark.parametrize("bad", BAD_RECORDS)
def test_a_link_ends_at_a_bad(ends, bad):
    with pytest.raises(LinkError):
        for record in BAD_RECORDS[bad]:
            receive(ends.inbox, record)
    assert not ends.delivered


def test_a_lane_has_a_window_and_each_buffer_is_released_once():
    def send(lane, ring=RING):
        links.send("h2", buffer := Buffer(Batch(ring, 1, lane, 0, MAX_BATCH_ROWS), len(held)))
        held.append(buffer)

    out, released, held = [], [], []
    links, fit = Links(out, released.append), WINDOW_ROWS // MAX_BATCH_ROWS
    links.opened("h2")
    for ring in [RING] * (fit + 2) + [OTHER]:
        send(Lane.PREFILL, ring)
    send(Lane.DECODE)
    assert [order.index for order in out] == [*range(fit), fit + 3]
    links.drop(RING)
    links.sent("h2", out[0].ticket)
    assert released == [held[fit], held[fit + 1], held[0]] and out[-1].batch.ring == OTHER
    links.check_invariants()
    links.closed("h2")
    links.sent("h2", out[1].ticket)
    send(Lane.DECODE)
    assert sorted(buffer.index for buffer in released) == list(range(len(held)))


def test_the_window_holds_only_so_many_small_batches():
    links = Links(out := [], Mock())
    links.opened("h2")
    for index in range(WINDOW_BATCHES + 1):
        links.send("h2", Buffer(Batch(RING, 1, Lane.DECODE, index, 1), index))
    assert len(out) == WINDOW_BATCHES
    links.sent("h2", out[0].ticket)
    assert out[-1].index == WINDOW_BATCHES


def test_a_links_cost_outlasts_a_redial():
    links = Links([], Mock())
    assert links.cost("h2", 100) == (0, 0)
    links.measured("h2", 0.5, 2)
    links.measured("h2", 0.5, 0)
    assert links.cost("h2", 100) == (0.5, 2 * (100 + ENTRY.itemsize))
