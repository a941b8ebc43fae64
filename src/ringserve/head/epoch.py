"""The batches that a ring has in flight.

- An epoch ends with any loss, and takes only its batches with it. The sessions and their KV cache
  (see `work`) go on under the next epoch.
- Batches are numbered in each lane, and must return in that order, so no loss goes unseen.
- An epoch carries no session's rows until its probes are back. By then every stage has finished or
  dropped the earlier epochs' batches, which could otherwise overwrite newer rows.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.head.schedule.costs import Size
from ringserve.head.session import Session
from ringserve.head.suspects import Suspects
from ringserve.head.tables import Span, attachment_of, cut, probe_table, size_of, table_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import ENTRY, MAX_BATCH_ROWS, PROBE_ROWS

TIMING_PROBES = (1, 1, PROBE_ROWS, PROBE_ROWS)
"""Their rows. A new stage times two sizes twice. All go in the decode lane, so that none can
overtake the first, which opens the epoch, and together they take little more than one trip."""
QUICK_PROBES = TIMING_PROBES[:1]
TIMED_SCORES = 3
_NOTHING = Size(0)

NewBatch = tuple[Batch, bytes]
"""A header, and its table followed by its attachment."""


@dataclass(slots=True)
class Step:
    """Rows that the scheduler has taken for one pass through the first stage."""

    lane: Lane
    spans: list[Span]
    is_microbatch: bool = False
    waited_s: float = 0
    """For how long a microbatch has waited for the first stage."""
    size: Size = _NOTHING
    largest: Size = _NOTHING
    """Of the steps that were in its lane when it left. It goes no faster than that."""
    expected_s: float = 0
    """What the costs explain of a prefill step's trip."""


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
        suspects: Suspects,
        *,
        timed: bool,
    ) -> None:
        self.ring = ring
        self.number = number
        self.fingerprint = fingerprint
        self.work = work
        self._suspects = suspects
        self.probes = deque(QUICK_PROBES if timed else TIMING_PROBES)
        self.is_surveyed = False
        self.serves = False
        """Whether the epoch may carry sessions."""
        self.flights: dict[Lane, deque[Flight]] = {lane: deque() for lane in Lane}
        self._steps: dict[Lane, deque[Step]] = {lane: deque() for lane in Lane}
        self.microbatches = self._scored_steps = 0
        self.microbatch_back_at = self.asked_at = -math.inf
        self._prefill = _NOTHING
        self.moved = False
        """A batch has left or returned since the head last looked."""
        self._sent = dict.fromkeys(Lane, 0)

    @property
    def in_flight(self) -> int:
        return len(self.flights[Lane.DECODE]) + len(self.flights[Lane.PREFILL])

    @property
    def decode_steps(self) -> int:
        return len(self._steps[Lane.DECODE])

    @property
    def prefill_rows(self) -> float:
        """The plain rows in the prefill lane."""
        return self.work.pace.cost.plain_rows(self._prefill)

    @property
    def awaits_cost(self) -> bool:
        """Scored rows may be many times dearer than others, so the first few steps go alone."""
        return self._prefill.scored > 0 and self._scored_steps < TIMED_SCORES

    @property
    def sessions(self) -> list[Session]:
        """Those with rows in flight, each once."""
        flights = (flight for lane in self.flights.values() for flight in lane)
        return list({session: None for flight in flights for session, _, _ in flight.spans})

    def spans_of(self, lane: Lane, numbers: Sequence[int]) -> list[Span]:
        return [
            span for each in self.flights[lane] if each.number in numbers for span in each.spans
        ]

    @property
    def has_probe_due(self) -> bool:
        return bool(self.probes)

    def send_probe(self, now: float) -> list[NewBatch]:
        return [self._send(Lane.DECODE, [], probe_table(self.probes.popleft()), 0, now)]

    def send(self, step: Step, epochs: Sequence["Epoch"], now: float) -> list[NewBatch]:
        """`epochs` are all that use the devices."""
        pace, parts = self.work.pace, self._suspects.divide(step.spans)
        lap = self._lap() if step.is_microbatch and pace.budget.is_coarse else None
        batches = [
            self._send(step.lane, spans, table_of(spans), len(pieces) - sent, now, not parts, lap)
            for pieces in [cut(part, MAX_BATCH_ROWS) for part in parts or [step.spans]]
            for sent, spans in enumerate(pieces, 1)
        ]
        self.work.batcher.attachment_room = MAX_ATTACHMENT_BYTES
        self.flights[step.lane][-1].ends = step
        step.size = size_of(step.spans)
        self._steps[step.lane].append(step)
        self._count(step, 1)
        away = (each.size for epoch in epochs for each in epoch._steps[step.lane])
        step.largest = max(away, key=pace.cost.of)
        if step.lane is Lane.PREFILL and not step.spans[0][0].is_flex:
            rows = pace.cost.plain_rows(step.largest)
            step.expected_s = pace.budget.transit_s(rows, pace.load) / pace.budget.slowness
        elif step.lane is Lane.DECODE and not step.is_microbatch:
            # Prefill that replays hold up says nothing about the next.
            for each in (each for epoch in epochs for each in epoch._steps[Lane.PREFILL]):
                each.expected_s = 0
        return batches

    def _lap(self) -> tuple[float, int]:
        """For a microbatch that leaves now. Others may still be held at the head."""
        pace = self.work.pace
        held = math.ceil(len(self.work.queues.ready) / pace.microbatches.rows)
        return pace.soonest_lap_s, min(self.microbatches + 1 + held, pace.microbatches.number)

    def _count(self, step: Step, sign: int) -> None:
        self.microbatches += sign * step.is_microbatch
        if step.lane is Lane.PREFILL:
            pairs = zip(self._prefill, step.size, strict=True)
            self._prefill = Size(*(total + sign * own for total, own in pairs))

    def _send(
        self,
        lane: Lane,
        spans: list[Span],
        table: bytes,
        follows: int,
        now: float,
        joins: bool = True,
        lap: tuple[float, int] | None = None,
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
            step_rows=math.ceil(self.work.pace.step_rows) * joins,
            attachment_bytes=len(attached),
            context=int(size.context),
            positions=int(size.positions),
            scored=int(size.scored),
            shared_context=before[-1][2] - 1 if goes_on else 0,
            lap=None if follows else lap,
        )
        return batch, table + attached

    def receive(self, lane: Lane, number: int, now: float) -> Flight | None:
        """Take a batch out of flight. None means that it is not the one which was due."""
        flights = self.flights[lane]
        if not flights or flights[0].number != number:
            return None
        flight = flights.popleft()
        self.moved = True
        pace, trip_s = self.work.pace, now - flight.sent_at
        if lane == Lane.DECODE:
            pace.time_gap(trip_s, is_probe=not flight.spans)
        if step := flight.ends:
            # Trips among replays say nothing about later ones.
            if step.is_microbatch and self.microbatches == self.decode_steps:
                pace.time_microbatch(step.largest, step.waited_s + trip_s)
            elif step.expected_s:
                pace.time_prefill(step.expected_s, trip_s)
            self.microbatch_back_at = now if step.is_microbatch else self.microbatch_back_at
            self._scored_steps += step.size.scored > 0
            self._count(self._steps[lane].popleft(), -1)
        return flight
