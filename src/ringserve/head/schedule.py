"""Decides what the first stage runs next: equal batches, one in flight for each stage."""

from ringserve.head.costs import RingCosts
from ringserve.head.tables import Span
from ringserve.head.work import Work
from ringserve.plan.schema import Limits
from ringserve.protocol.ring import MAX_BATCHES_IN_FLIGHT, Lane
from ringserve.rows import MAX_BATCH_ROWS

MIN_BUDGET_ROWS = 32
HOP_SHARE = 0.1
"""The part of the gap between tokens that is left for links and wake-ups."""


class Schedule:
    def __init__(self, limits: Limits, costs: RingCosts) -> None:
        self.limits = limits
        self.costs = costs

    def next_turn(self, work: Work, in_flight: int) -> tuple[Lane, list[list[Span]]]:
        """Take the rows of the next turn, as one list of spans for each batch."""
        depth = min(len(self.costs.stages), MAX_BATCHES_IN_FLIGHT)
        if in_flight >= depth:
            return Lane.EXPRESS, []
        room = self._budget_rows()
        spans = work.take_decodes(min(room, work.decoding // max(1, depth - 1) + 1))
        room -= len(spans)
        while room and (session := work.waiting.first()):
            span = work.take_prompt(session, room)
            if span is None:
                break
            spans.append(span)
            room -= span[2] - span[1]
        return Lane.EXPRESS, [spans] if spans else []

    def prompt_rows_per_s(self, work: Work) -> float:
        budget = self._budget_rows()
        spare = max(budget - work.decoding / len(self.costs.stages), budget / 4)
        return spare / self.costs.slowest.of(budget)

    def _budget_rows(self) -> int:
        lap = self.costs.lap
        spare_s = self.limits.token_gap_ms / 1000 * (1 - HOP_SHARE) - lap.fixed_s
        rows = int(spare_s / lap.row_s) if spare_s > 0 else MAX_BATCH_ROWS
        return max(MIN_BUDGET_ROWS, min(rows, MAX_BATCH_ROWS))
