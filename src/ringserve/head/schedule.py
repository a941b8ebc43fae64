"""Decides what a ring's first stage runs next, for all generations that share its place.

A ring that has time to spare is *spread*: it is full of cars, each leaves as soon as it can, and
prompts ride beside the streams. Nothing is held back, and first tokens take one trip. But every
stage then pays its fixed cost for every car. When prompts need more room than that leaves, the ring
changes to a *convoy* (see `convoy`), which gives them about half as much again.

A ring with a slow stage may be unable to keep up either way. Its new requests then miss their aims
whatever it does, so it runs *flat out*, spread in cars large enough to waste little.
"""

import math
from collections.abc import Sequence

from ringserve.head.convoy import Convoy
from ringserve.head.epoch import Epoch, Turn
from ringserve.head.pace import Pace
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Hint, Lane
from ringserve.rows import MAX_BATCH_ROWS

MEMORY_S = 4.0
"""How long prompts count towards the recent rate."""
CONVOY_ABOVE, SPREAD_BELOW = 0.8, 0.55
"""The prompts' need, as a share of what a spread ring has room for."""
CONVOY_GAIN = 1.1
FLAT_OUT_ABOVE, FLAT_OUT_UNTIL = 0.3, 0.05
"""The wait for a new prompt, as a share of `queue_s`."""


class Schedule:
    def __init__(self) -> None:
        self.convoy: Convoy | None = None
        self.flat_out = False
        self._prompt_rows_per_s = 0.0
        self._counted_at = 0.0

    @property
    def wake_at(self) -> float:
        return self.convoy.next_at if self.convoy else math.inf

    def next_turn(self, epochs: Sequence[Epoch], now: float) -> Turn | None:
        """Take the next turn's rows from one of `epochs`, which are those that may run now."""
        # Generations that share places cost much the same, and the busiest is measured best.
        pace = max(epochs, key=lambda epoch: epoch.work.decoding).pace
        assert pace
        self._prompt_rows_per_s *= math.exp(min(0, self._counted_at - now) / MEMORY_S)
        self._counted_at = now
        if self.convoy is None or self.convoy.is_due(now):
            self._choose(epochs, pace, now)
        if self.convoy:
            turn = self.convoy.next_turn(epochs, now)
        else:
            turn = self._spread(epochs, pace, now)
        if turn:
            rows = sum(end - start for s, start, end in turn.spans if start < s.prompt_rows)
            self._prompt_rows_per_s += rows / MEMORY_S
        return turn

    def prompt_rows_per_s(self, pace: Pace, streams: int) -> float:
        """How fast waiting prompts could start. Streams end, so some room always comes."""
        rows = pace.flat_out_rows if self.flat_out else pace.rows
        all_rows_per_s = rows / pace.costs.slowest.turn(rows)
        if self.flat_out:
            return max(all_rows_per_s - streams / pace.period_of(rows), all_rows_per_s / 4)
        rates = pace.spread_rows_per_s(streams), pace.convoy_rows_per_s(streams)
        return max(*rates, all_rows_per_s / 4)

    def _choose(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> None:
        streams = sum(epoch.work.decoding for epoch in epochs)
        backlog = sum(epoch.work.waiting.rows for epoch in epochs)
        patience_s = pace.limits.queue_s * (FLAT_OUT_UNTIL if self.flat_out else FLAT_OUT_ABOVE)
        self.flat_out = (bool(pace.costs.slow_stages) or not pace.in_reach) and (
            backlog > patience_s * self.prompt_rows_per_s(pace, streams)
        )
        need = max(self._prompt_rows_per_s, 2 * backlog / pace.limits.first_token_s)
        spread, convoy = pace.spread_rows_per_s(streams), pace.convoy_rows_per_s(streams)
        if self.convoy:
            wanted = need > SPREAD_BELOW * spread and convoy > max(spread, 0)
        else:
            wanted = need > CONVOY_ABOVE * spread and convoy > CONVOY_GAIN * spread + 1
        if wanted and streams and pace.in_reach and spread > 0 and not self.flat_out:
            self.convoy = self.convoy or Convoy(pace, now)
            self.convoy.begin(epochs, pace, now)
        else:
            self.convoy = None

    def _spread(self, epochs: Sequence[Epoch], pace: Pace, now: float) -> Turn | None:
        rows = pace.flat_out_rows if self.flat_out else pace.rows
        cars = math.ceil(pace.cars(rows)) if self.flat_out else max(1, int(pace.cars(rows)))
        loads = [e.work.decoding + min(e.work.waiting.rows, cars * rows // 2) for e in epochs]
        for epoch, load in zip(epochs, loads, strict=True):
            if not load or epoch.in_flight > MAX_BATCHES_IN_FLIGHT - math.ceil(
                rows / MAX_BATCH_ROWS
            ):
                continue
            work, own = epoch.work, max(1, round(cars * load / sum(loads)))
            if epoch.cars_in_flight >= own:
                continue
            # Streams that all became ready at once would otherwise stay in one car for ever.
            spans = work.take_decodes(min(rows, work.decoding // max(1, own - 1) + 1))
            if spans := spans + work.take_prompts(rows - len(spans), Lane.EXPRESS, now):
                full = sum(end - start for _, start, end in spans) == rows
                hint = Hint(rows, pace.bulk_turns, pace.period_s)
                return Turn(epoch, Lane.EXPRESS, spans, hint, timed=full and len(epochs) == 1)
        return None
