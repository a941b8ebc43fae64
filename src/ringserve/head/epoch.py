"""One epoch at the head: its probes, then its sessions, and every batch that is in the ring."""

import math
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass

from ringserve.answer import Finish
from ringserve.backends.interface import Token
from ringserve.head.pace import Pace
from ringserve.head.session import Session
from ringserve.head.tables import Span, cut, probe_table, rows_of, table_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Hint, Lane, Returned
from ringserve.protocol.sessions import Ended, HeadToGateway, Tokens
from ringserve.rows import BLOCK_ROWS, ENTRY, MAX_BATCH_ROWS, PROBE_ROWS

OPENING_PROBES = (
    (Lane.EXPRESS, 1),
    (Lane.BULK, 1),
    (Lane.BULK, PROBE_ROWS),
    (Lane.EXPRESS, PROBE_ROWS),
)
"""They go one at a time, try both lanes, and let each stage time two sizes twice."""
CALIBRATING_BATCHES = 2
"""The batches of each lane that are opening probes."""


@dataclass(slots=True)
class Turn:
    """Rows that the schedule has taken for the first stage."""

    epoch: "Epoch"
    lane: Lane
    spans: list[Span]
    hint: Hint
    next_s: float = math.inf
    timed: bool = False
    """Nothing should hold it up, so its trip shows what hops cost."""
    batch_rows: int = MAX_BATCH_ROWS


@dataclass(slots=True)
class Flight:
    number: int
    sent_at: float
    spans: list[Span]
    table: bytes
    ends: Turn | None = None
    """The turn of which this is the last batch."""


class Epoch:
    def __init__(self, ring: RingId, number: int, fingerprint: int, blocks: int) -> None:
        self.ring = ring
        self.number = number
        self.fingerprint = fingerprint
        self.relayed = False
        """The ring ends on the head's host, and its results go by way of another."""
        self.work = Work(blocks)
        self.probes = deque(OPENING_PROBES)
        self.flights: dict[Lane, deque[Flight]] = {lane: deque() for lane in Lane}
        self.cars_in_flight = 0
        self.bulk_rows = 0
        """Those in flight."""
        self.pace: Pace | None = None
        """Set once the probes are done."""
        self.moved = False
        """A batch has left or returned since the head last looked."""
        self.lap_s = 0.0
        self._sent = dict.fromkeys(Lane, 0)

    @property
    def in_flight(self) -> int:
        return len(self.flights[Lane.EXPRESS]) + len(self.flights[Lane.BULK])

    def send_probe(self, now: float) -> tuple[Batch, bytes]:
        lane, rows = self.probes.popleft()
        return self._send(lane, [], probe_table(rows), now)

    def send(self, turn: Turn, now: float) -> list[tuple[Batch, bytes]]:
        pieces = cut(turn.spans, turn.batch_rows)
        batches = [self._send(turn.lane, spans, table_of(spans), now) for spans in pieces]
        for position, (batch, _) in enumerate(batches, 1):
            batch.follows = len(batches) - position
            batch.hint, batch.next_s, batch.arrived_at = turn.hint, turn.next_s, now
        self.flights[turn.lane][-1].ends = turn
        if turn.lane == Lane.EXPRESS:
            self.cars_in_flight += 1
        else:
            self.bulk_rows += rows_of(turn.spans)
        return batches

    def away(self, before: float) -> Iterator[Session]:
        """The sessions that will get a token from cars which left before that time."""
        for flight in self.flights[Lane.EXPRESS]:
            if flight.sent_at < before:
                yield from (s for s, _, end in flight.spans if end == len(s.tokens))

    def _send(self, lane: Lane, spans: list[Span], table: bytes, now: float) -> tuple[Batch, bytes]:
        number = self._sent[lane]
        self._sent[lane] += 1
        self.moved = True
        self.flights[lane].append(Flight(number, now, spans, table))
        rows = len(table) // ENTRY.itemsize
        return Batch(self.ring, self.number, lane, number, rows, probe=not spans), table

    def receive(
        self, returned: Returned, tables: list[bytes], now: float
    ) -> tuple[list[tuple[int, HeadToGateway]], bool]:
        """Return the messages for each gateway, and whether the batches were the expected ones."""
        released: defaultdict[int, Tokens] = defaultdict(lambda: Tokens(self.ring, [], {}))
        ended: list[tuple[int, HeadToGateway]] = []
        in_order = True
        for lane, number, tokens in returned.batches:
            flights = self.flights[lane]
            # Safeguard: a result's number
            in_order = bool(flights) and flights[0].number == number
            if not in_order:
                break
            flight = flights.popleft()
            tables.append(flight.table)
            self.moved = True
            if lane == Lane.EXPRESS:
                self._time(flight, now - flight.sent_at)
            else:
                self.bulk_rows -= rows_of(flight.spans)
            self._settle(flight.spans, tokens, released, ended, now)
        return [*released.items(), *ended], in_order

    def _time(self, flight: Flight, trip_s: float) -> None:
        # A pause says nothing about the next trip, and an idle ring has few to correct it with.
        if trip_s < self.lap_s / 2 or not self.lap_s:
            self.lap_s = (self.lap_s + trip_s) / 2 if flight.spans else trip_s
        else:
            self.lap_s += (min(trip_s, 2 * self.lap_s) - self.lap_s) * 0.1
        if car := flight.ends:
            self.cars_in_flight -= 1
            if car.timed and self.pace:
                self.pace.observe_trip(rows_of(car.spans), trip_s)

    def _settle(
        self,
        spans: list[Span],
        tokens: list[Token],
        released: defaultdict[int, Tokens],
        ended: list[tuple[int, HeadToGateway]],
        now: float,
    ) -> None:
        work, sampled = self.work, iter(tokens)
        gap_s, latest = (self.pace.gap_s, now + self.pace.most_lead_s) if self.pace else (0, now)
        for session, _, end in spans:
            session.returned = end
            token = next(sampled) if end == len(session.tokens) else None
            if session.closed:
                work.free_if_settled(session)
                continue
            if token is None:
                continue
            token_id, text, ends = token
            message = released[session.gateway]
            if end == session.prompt_rows:
                message.cached[session.id] = session.cached
                session.token_due = now
                work.decoding += 1
                work.cache.share(session)
            index = session.ending.count
            finish = session.ending.judge(text, ends)
            message.tokens.append((session.id, index, token_id, text, finish))
            session.tokens.append(token_id)
            session.passed_over_s = 0
            session.token_due = min(session.token_due + gap_s, latest)
            # Safeguard: no row runs past the last token
            if finish is not Finish.NOT_YET:
                work.close(session)
            elif end % BLOCK_ROWS or work.cache.grow(session):
                work.ready.append(session)
            else:
                fits = len(session.blocks) < work.cache.size
                work.close(session)
                ended.append(
                    (session.gateway, Ended(self.ring, session.id, "lost" if fits else "too_large"))
                )
