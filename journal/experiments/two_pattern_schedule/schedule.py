"""Decides what a ring's first stage runs next, for all generations that share its place.

A ring that has time to spare is *spread*: it is full of cars, each leaves as soon as it can, and
prompts ride beside the streams. Nothing is held back, and first tokens take one trip. But every
stage then pays its fixed cost for every car. When prompts need more room than that leaves, the ring
changes to a *convoy* (see `convoy`), which gives them about half as much again.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from ringserve.head.convoy import Convoy

from ringserve.head.epoch import Epoch, Step
from ringserve.head.pace import Pace
from ringserve.head.tables import rows_of
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS

MEMORY_S = 4.0
"""How long prompts count towards the recent rate."""
CONVOY_ABOVE, SPREAD_BELOW = 0.8, 0.55
"""The prompts' need, as a share of what a spread ring has room for."""
CONVOY_GAIN = 1.1
SMALLEST_SHARE = 4
"""Prompts may always take this fraction of a full car, if streams leave it free."""
OWED_SHARE = 8
"""Replays, and prompts that have started, get this fraction even if streams could fill the car."""
TIMED_PERIODS = 6


@dataclass(slots=True)
class _Gaps:
    """Streams' time divided by their tokens is their mean gap, whatever they have waited for."""

    since: float
    stream_s: float = 0
    tokens: int = 0
    largest_car: int = 0


class Schedule:
    def __init__(self) -> None:
        self.convoy: Convoy | None = None
        self._prompt_rows_per_s = 0.0
        self._counted_at = 0.0
        self._streams = 0
        self._gaps = _Gaps(0)

    @property
    def wake_at(self) -> float:
        return self.convoy.next_at if self.convoy else math.inf

    @property
    def has_cars_to_go(self) -> bool:
        return self.convoy is not None and self.convoy.has_cars_to_go

    def next_car(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        """Take only the next car of a convoy that has begun to leave."""
        return self._count(self.convoy.next_car(epochs, now)) if self.convoy else None

    def next_turn(self, epochs: Sequence[Epoch], now: float) -> Step | None:
        """Take the next turn's rows from one of `epochs`, which are those that may run now."""
        # Generations that share places cost much the same, and the busiest is measured best.
        pace = max(epochs, key=lambda epoch: epoch.work.decoding).pace
        assert pace
        self._prompt_rows_per_s *= math.exp(min(0, self._counted_at - now) / MEMORY_S)
        self._gaps.stream_s += self._streams * (now - self._counted_at)
        self._counted_at, self._streams = now, sum(epoch.work.decoding for epoch in epochs)
        if self.convoy is None or self.convoy.is_due(now):
            self._choose(epochs, pace, now)
        if self.convoy:
            self._gaps = _Gaps(now)
            return self.next_car(epochs, now) or self._count(self.convoy.next_bulk(epochs, now))
        return self._count(self._spread(epochs, pace, now))

    def _count(self, turn: Step | None) -> Step | None:
        if turn:
            rows = sum(end - start for s, start, end in turn.spans if not s.streaming)
            self._prompt_rows_per_s += rows / MEMORY_S
        return turn

    def _choose(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> None:
        streams = self._streams
        backlog = sum(epoch.work.waiting.rows + epoch.prefill_rows for epoch in epochs)
        need = max(self._prompt_rows_per_s, 2 * backlog / pace.limits.first_token_s)
        spread, convoy = pace.spread_rows_per_s(streams), pace.convoy_rows_per_s(streams)
        if self.convoy:
            wanted = need > SPREAD_BELOW * spread and convoy > max(spread, 0)
        else:
            wanted = need > CONVOY_ABOVE * spread and convoy > CONVOY_GAIN * spread + 1
        if wanted and streams and pace.suits_convoy and spread > 0:
            self.convoy = self.convoy or Convoy(pace, now)
            self.convoy.begin(epochs, pace, now)
        else:
            self.convoy = None
        for epoch in epochs:
            if epoch.pace:
                epoch.pace.shares_places = len(epochs) > 1
                epoch.pace.in_convoy = self.convoy is not None

    def _time_gaps(
        self, epochs: Sequence[Epoch], tokens: int, rows: int, period_s: float, now: float
    ) -> None:
        gaps = self._gaps
        gaps.tokens += tokens
        gaps.largest_car = max(gaps.largest_car, rows)
        if now > gaps.since + TIMED_PERIODS * period_s:
            for epoch in epochs:
                if epoch.pace and gaps.tokens:
                    epoch.pace.observe_gap(
                        gaps.stream_s / gaps.tokens, gaps.largest_car, self._streams
                    )
            self._gaps = _Gaps(now)

    def _spread(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> Step | None:
        rows, cars = pace.rows, pace.cars
        most_batches = MAX_BATCHES_IN_FLIGHT - math.ceil(rows / MAX_BATCH_ROWS)
        loads = [e.work.decoding + min(e.work.waiting.rows, cars * rows // 2) for e in epochs]
        for epoch, load in zip(epochs, loads, strict=True):
            if not load or epoch.in_flight > most_batches:
                continue
            work, own = epoch.work, max(1, round(cars * load / sum(loads)))
            if epoch.decode_steps >= own:
                continue
            # Streams that all became ready at once would otherwise stay in one car for ever.
            seats, owed = min(rows, work.decoding // max(1, own - 1) + 1), []
            if min(seats, len(work.ready)) == rows:
                kept = math.ceil(rows / OWED_SHARE)
                owed = work.take_prefill(kept, Lane.DECODE, now, owed=True)
            spans = work.take_decodes(seats - rows_of(owed))
            tokens = len(spans)
            # Every car behind a large one is as slow as it is, so a prompt is spread out too.
            room = min(rows - len(spans), max(rows // SMALLEST_SHARE, work.waiting.rows // own))
            if spans := spans + (owed or work.take_prefill(room, Lane.DECODE, now)):
                telling = rows_of(spans) == rows or pace.held_up
                timed = telling and not any(each.prefill_rows for each in epochs)
                self._time_gaps(epochs, tokens, rows_of(spans), pace.period_s, now)
                hint = Hint(rows, pace.bulk_turns, pace.period_s)
                return Step(epoch, Lane.DECODE, spans, hint, timed=timed)
        return None
