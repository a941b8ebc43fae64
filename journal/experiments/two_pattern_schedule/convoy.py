"""The timetable of a busy ring: its streams go round together, and prompts fill the time between.

Once a period the streams leave in full cars, back to back. Each car tells the places when its
ring's next car is due, so that they can fit bulk turns in without ever delaying one. The promise
may be kept late, which wastes time, but never early.

While prompts are few, cars are small and quick, and each stream gets ahead of its aim. When prompts
pile up, cars grow to the limit, and the streams that are furthest ahead give up a trip, if that
saves their ring's last, part-filled car. No stream is left behind unless it stays within its aim.

Generations share the bulk turns, the most urgent first, since each further turn costs every stage.
"""

import math
from collections import deque
from collections.abc import Sequence

from ringserve.head.epoch import Epoch, Step
from ringserve.head.pace import Pace, bulk_rows
from ringserve.head.tables import rows_of
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS

EARLY_S = 0.001
"""Timers are no finer than this."""
FULL = 0.8
"""A car waits for streams that are still on their way until it is this full."""
EASY = 0.95
"""How full cars may be while prompts are few."""
EASY_SHARE = 0.6
"""But small cars may not fill more of the ring than this, or no bulk turn would fit."""
HEADROOM_ROWS = 3
PRESSED = 1.0
PRESSURE_KEPT = 0.8
"""Prompts take several periods to go round, so the room made for them must last as long."""
FEWEST_BULK_ROWS = 16
UNUSED_BATCHES = 0.5
SPARE_PERIODS = 1.0
"""Prompts beyond those that keep the stages busy wait at the head, where urgent ones can pass."""
MAX_BULK_BATCHES = MAX_BATCHES_IN_FLIGHT * 3 // 4


class Convoy:
    def __init__(self, pace: Pace, now: float) -> None:
        self.next_at = now
        self._pace = pace
        self._began = self._planned_at = self._gap_at = now
        self._rows = self._next_rows = pace.rows
        self._period_s = pace.period_s
        self._pressure = PRESSED
        """The waiting prompts, counted in periods."""
        self._order: list[Epoch] = []
        self._to_go: deque[Epoch] = deque()
        self._cars = self._most_cars = self._window_rows = 0
        self._own_cars = 0
        """Those of `_cars` that belong to the ring now leaving."""
        self._slowest_free_at = now

    @property
    def has_cars_to_go(self) -> bool:
        return bool(self._to_go)

    def is_due(self, now: float) -> bool:
        return not self._to_go and now >= self.next_at - EARLY_S

    def begin(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> None:
        self._observe(epochs, pace, now)
        # A ring that places do not yet expect goes where they expect some car: at the front.
        order = [epoch for epoch in epochs if epoch not in self._order] + self._order
        self._order = [epoch for epoch in order if epoch in epochs and epoch.work.decoding]
        self._to_go = deque(self._order)
        streams = [epoch.work.decoding for epoch in self._order]
        backlog = sum(epoch.work.waiting.rows for epoch in epochs)
        room = max(pace.convoy_rows_per_s(sum(streams)) * pace.period_s, pace.rows)
        # Rows that are slower than they should be on their way round are waiting too.
        inside = sum(epoch.prefill_rows for epoch in epochs)
        periods = pace.transit_s[Lane.PREFILL] / pace.period_s
        backlog += max(0, round(inside - room * periods))
        self._window_rows = int(room * (periods + SPARE_PERIODS))
        self._pressure = max(backlog / room, self._pressure * PRESSURE_KEPT)
        self._pace, self._rows, self._next_rows = pace, self._next_rows, pace.rows
        if self._pressure < PRESSED and streams:
            cars = min(math.ceil(max(streams) / (pace.rows * EASY)), int(pace.cars * EASY_SHARE))
            self._next_rows = min(pace.rows, max(streams) // max(1, cars) + HEADROOM_ROWS)
        self._period_s = pace.period_of(self._rows)
        self._cars = self._own_cars = 0
        self._most_cars = sum(count // self._rows + 2 for count in streams)
        self._began = self._gap_at = now
        self.next_at = self._planned_at = max(self.next_at, now - pace.margin_s) + self._period_s

    def _observe(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> None:
        """Every generation learns, since any may come to set the pace."""
        sent = (e.flights[Lane.PREFILL][0].sent_at for e in epochs if e.flights[Lane.PREFILL])
        # The oldest prompts in the ring will be back within this period.
        transit_s = now - min(sent, default=now) + pace.period_s / 2
        for epoch in epochs:
            if epoch.pace:
                epoch.pace.observe_slip(now - self._planned_at)
                epoch.pace.observe_transit(transit_s)

    def next_car(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        while self._to_go:
            epoch = self._to_go[0]
            if epoch in epochs and now < self._planned_at + self._period_s:
                if len(epoch.work.ready) < FULL * self._rows and any(epoch.away(self._began)):
                    return None
                if car := self._car(epoch, now):
                    return car
            self._next_ring()
        return None

    def _next_ring(self) -> None:
        self._to_go.popleft()
        self._own_cars = 0

    def _car(self, epoch: Epoch, now: float) -> Step | None:
        pace, work = self._pace, epoch.work
        if epoch.in_flight > MAX_BATCHES_IN_FLIGHT - math.ceil(self._rows / MAX_BATCH_ROWS):
            return None
        spans = work.take_decodes(self._rows)
        if not spans:
            return None
        spans += work.take_prefill(self._rows - len(spans), Lane.DECODE, now, whole=True)
        rows, slot_s = rows_of(spans), self._slot_s
        # A late car could never catch up, so the next convoy waits for it and leaves closed up.
        closed_at = now - self._cars * slot_s + self._period_s - pace.margin_s
        self.next_at = max(self.next_at, closed_at)
        self._cars += 1
        self._own_cars += 1
        self._occupy(rows, now)
        self._gap_at = self._slowest_free_at
        next_s, next_rows = 0.0, self._rows
        if not self._needs_car(epoch):
            self._next_ring()
            next_s, next_rows = self.next_at - now, self._next_rows
        timed = self._cars == 1 and rows >= self._rows - 2 * HEADROOM_ROWS
        return Step(epoch, Lane.DECODE, spans, self._hint(next_rows), next_s, timed)

    @property
    def _slot_s(self) -> float:
        return self._pace.costs.slowest.step(self._rows)

    def _needs_car(self, epoch: Epoch) -> bool:
        if self._cars >= self._most_cars:
            return False
        safe_at = self.next_at + self._pace.gap_s + 2 * self._slot_s
        # Sparing several cars at once would make room that only the first stages have rows for.
        if self._pressure < PRESSED or (self._own_cars + 1) * self._rows < epoch.work.decoding:
            safe_at = math.inf
        return any(
            session.token_due < safe_at and not session.closed
            for sessions in (epoch.work.ready, epoch.away(self._began))
            for session in sessions
        )

    def next_bulk(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        pace = self._pace
        slowest, batch_rows = pace.costs.slowest, pace.bulk_batch_rows
        wanting = [epoch for epoch in epochs if epoch.work.waiting.rows]
        if self._to_go or not wanting:
            return None
        # The first stage may be faster than others, where what it sent would only pile up. So
        # would the batch that they have no time for, since they cannot cut one to fit.
        free_at = max(now, self._slowest_free_at - EARLY_S)
        left_s = self.next_at - free_at - UNUSED_BATCHES * batch_rows * slowest.row_s
        longest_s = max((self.next_at - self._gap_at) / pace.bulk_turns, self._slot_s)
        inside = sum(epoch.prefill_rows for epoch in epochs)
        rows = min(int(bulk_rows(slowest, left_s, longest_s)), self._window_rows - inside)
        batches = min(pace.bulk_window_rows // batch_rows + 1, MAX_BULK_BATCHES)
        for epoch in sorted(wanting, key=lambda epoch: epoch.work.waiting.first_due):
            room = min(rows, (batches - len(epoch.flights[Lane.PREFILL])) * batch_rows)
            if room >= FEWEST_BULK_ROWS and (
                spans := epoch.work.take_prefill(room, Lane.PREFILL, now)
            ):
                self._occupy(rows_of(spans), now)
                hint = self._hint(self._rows)
                return Step(epoch, Lane.PREFILL, spans, hint, batch_rows=batch_rows)
        return None

    def _occupy(self, rows: int, now: float) -> None:
        free_at = max(self._slowest_free_at - EARLY_S, now)
        self._slowest_free_at = free_at + self._pace.costs.slowest.step(rows)

    def _hint(self, car_rows: int) -> Hint:
        return Hint(car_rows, self._pace.bulk_turns, self._pace.period_s)
