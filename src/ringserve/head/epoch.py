"""The batches that a ring has in flight.

- An epoch ends with any loss, and takes only its batches with it. The sessions and their KV cache
  (see `work`) go on under the next epoch.
- Batches are numbered in each lane, and must return in that order, so no loss goes unseen.
- An epoch carries no session's rows until its probes are back. By then every stage has finished or
  dropped the earlier epochs' batches, which could otherwise overwrite newer rows.
"""

from collections import deque
from dataclasses import dataclass

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head.schedule.costs import RingCosts
from ringserve.head.session import Session
from ringserve.head.tables import Span, attachment_of, cut, probe_table, size_of, table_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Batch, Hint, Lane
from ringserve.protocol.sessions import HeadToGateway, Reading
from ringserve.rows import ENTRY, MAX_BATCH_ROWS, PROBE_ROWS

TIMING_PROBES = (
    (Lane.DECODE, 1),
    (Lane.PREFILL, 1),
    (Lane.PREFILL, PROBE_ROWS),
    (Lane.DECODE, PROBE_ROWS),
)
"""For new stages. They try both lanes, and let each stage time two sizes twice."""
QUICK_PROBES = TIMING_PROBES[:1]

NewBatch = tuple[Batch, bytes]
"""A header, and its table followed by its attachment."""


@dataclass(slots=True)
class Step:
    """Rows that the scheduler has taken for one pass through the first stage."""

    epoch: "Epoch"
    lane: Lane
    spans: list[Span]
    hint: Hint
    batch_rows: int = MAX_BATCH_ROWS
    returned_at: float | None = None


@dataclass(slots=True)
class Flight:
    """One batch in the ring."""

    number: int
    sent_at: float
    spans: list[Span]
    table: bytes
    ends: Step | None = None
    """The step of which this is the last batch."""


class Epoch:
    def __init__(
        self,
        ring: RingId,
        number: int,
        fingerprint: int,
        work: Work,
        out: list[tuple[int, HeadToGateway]],
        *,
        timed: bool,
    ) -> None:
        self.ring = ring
        self.number = number
        self.fingerprint = fingerprint
        self.work = work
        self._out = out
        self.probes = deque(QUICK_PROBES if timed else TIMING_PROBES)
        self.is_surveyed = False
        self.costs: RingCosts | None = None
        """Set once the epoch may carry sessions."""
        self.limits = Limits()
        self.retiring = False
        """The head sets these three with each heartbeat."""
        self.flights: dict[Lane, deque[Flight]] = {lane: deque() for lane in Lane}
        self.decode_steps = 0
        self.prefill_rows = self.prefill_positions = self.prefill_scored = 0.0
        """These four count what is in flight in each lane."""
        self.moved = False
        """A batch has left or returned since the head last looked."""
        self._sent = dict.fromkeys(Lane, 0)

    @property
    def in_flight(self) -> int:
        return len(self.flights[Lane.DECODE]) + len(self.flights[Lane.PREFILL])

    @property
    def sessions(self) -> list[Session]:
        """Those with rows in flight, each once."""
        flights = (flight for lane in self.flights.values() for flight in lane)
        return list({session: None for flight in flights for session, _, _ in flight.spans})

    @property
    def has_probe_due(self) -> bool:
        """The first goes alone, since a batch that overtook it would find no epoch open."""
        away = self.flights[Lane.DECODE]
        return bool(self.probes) and not (away and away[0].number == 0)

    def send_probe(self, now: float) -> list[NewBatch]:
        lane, rows = self.probes.popleft()
        return [self._send(lane, [], probe_table(rows), Hint(), 0, now)]

    def send(self, step: Step, now: float) -> list[NewBatch]:
        pieces = cut(step.spans, step.batch_rows)
        batches = [
            self._send(step.lane, spans, table_of(spans), step.hint, len(pieces) - sent, now)
            for sent, spans in enumerate(pieces, 1)
        ]
        self.work.batcher.attachment_room = MAX_ATTACHMENT_BYTES
        self.flights[step.lane][-1].ends = step
        if step.lane == Lane.DECODE:
            self.decode_steps += 1
        else:
            self._count_prefill(step.spans, 1)
        self._tell_of_prompts(step.spans)
        return batches

    def _tell_of_prompts(self, spans: list[Span]) -> None:
        messages: dict[int, Reading] = {}
        for session, start, end in spans:
            choice = session.choice
            if not session.ending.count and (not choice or choice.is_reading):
                message = messages.setdefault(session.whole.gateway, Reading(self.ring, []))
                message.spans.append((session.whole.id, choice.first if choice else 0, start, end))
        self._out += messages.items()

    def _count_prefill(self, spans: list[Span], sign: int) -> None:
        size = size_of(spans)
        self.prefill_rows += sign * size.rows
        self.prefill_positions += sign * size.positions
        self.prefill_scored += sign * size.scored

    def _send(
        self, lane: Lane, spans: list[Span], table: bytes, hint: Hint, follows: int, now: float
    ) -> NewBatch:
        number = self._sent[lane]
        self._sent[lane] += 1
        self.moved = True
        flights, size = self.flights[lane], size_of(spans)
        before = flights[-1].spans if flights else []
        goes_on = spans and before and spans[0][0] is before[-1][0]
        flights.append(Flight(number, now, spans, table))
        rows = len(table) // ENTRY.itemsize
        has_samplers = self.work.batcher.attachment_room < MAX_ATTACHMENT_BYTES
        attached = attachment_of(spans) if has_samplers else b""
        batch = Batch(
            self.ring,
            self.number,
            lane,
            number,
            rows,
            probe=not spans,
            follows=follows,
            hint=hint,
            attachment_bytes=len(attached),
            context=int(size.context),
            positions=int(size.positions),
            scored=int(size.scored),
            shared_context=before[-1][2] - 1 if goes_on else 0,
        )
        return batch, table + attached

    def receive(self, lane: Lane, number: int, now: float) -> Flight | None:
        """Take a batch out of flight. None means that it is not the one which was due."""
        flights = self.flights[lane]
        if not flights or flights[0].number != number:
            return None
        flight = flights.popleft()
        self.moved = True
        if lane == Lane.PREFILL:
            self._count_prefill(flight.spans, -1)
        elif flight.ends:
            self.decode_steps -= 1
        if flight.ends:
            flight.ends.returned_at = now
        return flight
