"""One epoch at the head: its probes, then its sessions, and every batch that is in the ring."""

from collections import defaultdict, deque
from dataclasses import dataclass

from ringserve.answer import Finish
from ringserve.backends.interface import Token
from ringserve.head.tables import Span, probe_table, table_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane, Returned
from ringserve.protocol.sessions import Ended, HeadToGateway, Tokens
from ringserve.rows import BLOCK_ROWS, ENTRY, PROBE_ROWS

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
class Flight:
    number: int
    sent_at: float
    spans: list[Span]
    table: bytes


class Epoch:
    def __init__(self, ring: RingId, number: int, fingerprint: int, blocks: int) -> None:
        self.ring = ring
        self.number = number
        self.fingerprint = fingerprint
        self.work = Work(blocks)
        self.probes = deque(OPENING_PROBES)
        self.flights: dict[Lane, deque[Flight]] = {lane: deque() for lane in Lane}
        self.lap_s = 0.0
        self._sent = dict.fromkeys(Lane, 0)

    @property
    def in_flight(self) -> int:
        return len(self.flights[Lane.EXPRESS]) + len(self.flights[Lane.BULK])

    def send_probe(self, now: float) -> tuple[Batch, bytes]:
        lane, rows = self.probes.popleft()
        return self._send(lane, [], probe_table(rows), now)

    def send(self, lane: Lane, spans: list[Span], now: float) -> tuple[Batch, bytes]:
        return self._send(lane, spans, table_of(spans), now)

    def _send(self, lane: Lane, spans: list[Span], table: bytes, now: float) -> tuple[Batch, bytes]:
        number = self._sent[lane]
        self._sent[lane] += 1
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
            in_order = bool(flights) and flights[0].number == number
            if not in_order:
                break
            flight = flights.popleft()
            tables.append(flight.table)
            if lane == Lane.EXPRESS:
                self.lap_s += (now - flight.sent_at - self.lap_s) * (0.1 if self.lap_s else 1)
            self._settle(flight.spans, tokens, released, ended)
        return [*released.items(), *ended], in_order

    def _settle(
        self,
        spans: list[Span],
        tokens: list[Token],
        released: defaultdict[int, Tokens],
        ended: list[tuple[int, HeadToGateway]],
    ) -> None:
        work, sampled = self.work, iter(tokens)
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
                work.decoding += 1
                work.cache.share(session)
            index = session.ending.count
            finish = session.ending.judge(text, ends)
            message.tokens.append((session.id, index, token_id, text, finish))
            session.tokens.append(token_id)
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
