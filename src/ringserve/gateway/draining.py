"""Decides which new requests a draining ring still takes. Its head decides when the drain is over.

A conversation moves to the new ring when that ring has spare time to prefill its history, so the
shortest histories move first. Until then the draining ring takes the conversation's turns, and
resends of its own answers, if they will end by a deadline:

- The deadline is usually `DRAIN_S` after the drain began, or the plan's `drain_s` if that is less.
- It is the end of the ring's longest running answer while a further load waits to start.
- It is that too while the new ring needs the old one's memory, as in a swap or with both caches
  nearly full. A long history is exempt, since it needs as much memory on either ring.
- Otherwise too, a turn adds no more steps to the drain than its history would cost to read. A very
  long history is exempt, and so is any on a lone ring that is busy.

An answer's length is estimated from its `max_tokens` and the `lengths` of recent answers. A longer
history may take a greater risk of passing the deadline, so conversations leave by degrees.
Weights that were rolled back take no new request at all.
`moving-conversations.md` and `the-reload-s-tail.md` in `journal/decisions` have the measurements.
"""

import math

from ringserve.gateway.api.request import Ask
from ringserve.gateway.backlog import likely_rows
from ringserve.gateway.balance import Home
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.sessions import DRAIN_S

LONG_ANSWER_S = 150.0
"""Few answers take longer, however many tokens they are allowed. One that does is not cut."""
RISK_A_ROW = 2e-5
MOST_RISK = 0.1
"""A turn may stay with this chance of passing the deadline for each row of its history, up to the
most. With more, reloads grew longer and few more requests were good."""
ROOM_SHARE = 0.5
"""A move may take this share of the target for its turn's first token."""
TIME_RESERVE = 0.5
CACHE_RESERVE = 0.2
"""The shares of a ring's time for prompts, and of its cache, that moves leave for bursts. With
less of the time held back, moves made other prompts late."""
STEP_SHARE = 0.1
"""A second generation's decode steps take about this share of a busy ring's time for prompts."""
BUSY = 0.8
"""On a lone ring that uses more of its capacity, moves to shorten a drain made prompts late."""


class Drains:
    """Each method applies one of the rules above."""

    def __init__(self, rings: Rings) -> None:
        self._rings = rings

    def keeps_turn(
        self, now: float, request: Request, home: Home, old: RingView, new: RingView
    ) -> bool:
        """Whether a later turn stays on `old`, which has its cache, and does not move to `new`."""
        if not (self.is_open(old) and self._ends_in_time(now, request, home.rows, old)):
            return False
        is_short = max(_spare_cache_rows(old), _spare_cache_rows(new)) < 0
        is_cheap = _is_cheap(new, home.rows)
        is_in_the_way = any(not (each.begun or each.is_canary) for each in self._newer(old))
        if (is_in_the_way or (is_short and is_cheap)) and not self.fits_in_drain(now, request, old):
            return False
        if _prolongs_in_vain(now, request, home.rows, old, new):
            return False
        return not _has_room(home.rows, old, new)

    def fits_in_drain(self, now: float, request: Request, ring: RingView) -> bool:
        """Whether the answer would end before the ring's longest one does."""
        max_tokens = request.arrival.ask.max_tokens
        if not (max_tokens and self.is_open(ring)):
            return False
        tokens = max_tokens + _tokens_until_start(ring)
        ends_at = now + tokens * ring.slow_gap_s
        last_at = min(ring.ends_by, self._cut_at(ring) - ring.generation.limits.queue_s)
        return tokens <= ring.report.tokens_left and ends_at <= last_at

    def takes_resend(self, now: float, request: Request, ring: RingView) -> bool:
        """False once the ring has drained for `DRAIN_S`, or if the answer is likely to be cut.

        There must be time for the shortest answer after the longest wait, or for the longest
        answer after the present wait. A refusal now is better than an error in mid-answer.
        """
        if ring.state != RingState.DRAINING:
            return True
        ask = request.arrival.ask
        shortest_s = ring.generation.limits.queue_s + _least_tokens(ask) * ring.report.lap_s
        rows = likely_rows(request)
        start_s = ring.wait_s + ring.generation.first_token_target_s(rows)
        longest_s = start_s + (ask.max_tokens or math.inf) * ring.slow_gap_s
        return _lingers(now, ring) and now + min(shortest_s, longest_s) <= self._cut_at(ring)

    def delays_swap(self, now: float, request: Request, ring: RingView) -> bool:
        """Whether the answer could outlast a drain whose end another ring is waiting for."""
        if ring.state != RingState.DRAINING or self.fits_in_drain(now, request, ring):
            return False
        return any(
            each.load.plan.reload.strategy == "swap" and view.state == RingState.WAITING
            for each in self._rings.peers(ring.generation)
            for view in each.rings
        )

    def _ends_in_time(self, now: float, request: Request, rows: int, ring: RingView) -> bool:
        """`drain_s` would cut the answer, so that is judged by the worst case."""
        limits = ring.generation.limits
        tokens = request.arrival.ask.max_tokens or math.inf
        likely = _likely_tokens(request, rows, ring)
        likely_s = min(likely * max(ring.report.lap_s, limits.token_gap_s), LONG_ANSWER_S)
        # The ring may have filled its queue by the time that the turn arrives. Behind a queue that
        # is long already, the turn would be late, and would let others pass.
        wait_s = limits.longest_wait_s if ring.wait_s > limits.first_token_s else limits.queue_s
        start_s = wait_s + ring.generation.first_token_target_s(rows)
        longest_s = start_s + tokens * ring.slow_gap_s
        return _lingers(now, ring, likely_s) and now + longest_s <= self._cut_at(ring)

    def is_open(self, ring: RingView) -> bool:
        """Whether the ring drains, and still takes some new requests."""
        if not _is_serving_out(ring) or ring.generation.is_canary:
            return False
        # Every generation costs each device a step of its own, so only the last one lingers.
        return not any(each.ending for each in self._newer(ring))

    def _newer(self, ring: RingView) -> list[Generation]:
        generations = self._rings.peers(ring.generation)
        return [each for each in generations if each.number > ring.id.generation]

    def _cut_at(self, ring: RingView) -> float:
        plans = (each.load.plan for each in self._rings.peers(ring.generation))
        return ring.draining_since + min(plan.reload.drain_limit_s for plan in plans)


def _room_rows(ring: RingView, within_s: float) -> float:
    """How many rows the ring could prefill in that time, at no cost to any client."""
    report = ring.report
    rows_per_s = max(0, report.spare_rows_per_s - TIME_RESERVE * report.rows_per_s)
    return max(0, rows_per_s * (within_s - ring.wait_s))


def _is_cheap(ring: RingView, rows: int) -> bool:
    """Whether a prefill of so many rows would make no prompt behind it late."""
    return ring.seconds_for(rows) <= ROOM_SHARE * ring.generation.limits.first_token_s


def has_lingered(now: float, generation: Generation) -> bool:
    """Whether all the generation's rings have drained for too long to take a resend."""
    return generation.ending and not any(_lingers(now, ring) for ring in generation.rings)


def _is_serving_out(ring: RingView) -> bool:
    """Whether it drains, and could still take a request."""
    is_barred = ring.resting or ring.closed or ring.generation.rolled_back
    return ring.state == RingState.DRAINING and ring.usable and not is_barred


def _lingers(now: float, ring: RingView, for_s: float = 0) -> bool:
    """Whether the ring is open, and at least `for_s` of its `DRAIN_S` remain."""
    drained_s = max(now - ring.draining_since, ring.report.drained_s)
    return not ring.closed and drained_s + for_s < DRAIN_S


def _likely_tokens(request: Request, rows: int, ring: RingView) -> float:
    """The length that its answer passes only with the risk that so long a history may take."""
    ask = request.arrival.ask
    observed = ring.generation.answer_lengths.bound(min(rows * RISK_A_ROW, MOST_RISK))
    return min(ask.max_tokens or math.inf, max(observed, _least_tokens(ask)))


def _prolongs_in_vain(
    now: float, request: Request, rows: int, old: RingView, new: RingView
) -> bool:
    """Whether the steps that its answer would add to the drain cost more than its history does."""
    # One ring's bad moment must not prolong a whole cell's reload, so the quickest one counts.
    reading_s = min(each.seconds_for(rows) for each in (new, *new.generation.rings))
    limits = new.generation.limits
    is_lone_and_busy = len(new.generation.ring_names) == 1 and new.report.capacity_used > BUSY
    if is_lone_and_busy or reading_s > limits.first_token_s:  # Others would be late for it.
        return False
    tokens = _likely_tokens(request, rows, old) + _tokens_until_start(old)
    worth_steps = reading_s / (STEP_SHARE * limits.token_gap_s)
    # Turns that wait in a queue could otherwise each make room for the next, without end.
    due_at = max(old.ends_by, old.draining_since + LONG_ANSWER_S)
    left = min(old.report.tokens_left, (due_at - now) / old.slow_gap_s)
    report = old.report
    has_emptied = report.drained_s > 0 and not (report.running or report.waiting)
    is_known = report.tokens_left > 0 or old.ends_by < math.inf or has_emptied
    return is_known and left < tokens - worth_steps < math.inf


def _least_tokens(ask: Ask) -> int:
    return 0 if ask.stop else (ask.max_tokens if ask.ignore_eos else 0) or ask.min_tokens


def _tokens_until_start(ring: RingView) -> float:
    """How many tokens the running answers usually make before a new one has its first."""
    limits = ring.generation.limits
    return (ring.wait_s + limits.first_token_s / 2) / limits.token_gap_s


def _spare_cache_rows(ring: RingView) -> float:
    return ring.report.free_cache_rows - CACHE_RESERVE * ring.generation.limits.cache_rows


def _has_room(rows: int, old: RingView, new: RingView) -> bool:
    """Whether `new` has spare time to prefill the history, or a far shorter queue than `old`."""
    target_s = new.generation.first_token_target_s(rows)
    within_s = ROOM_SHARE * target_s
    if _is_cheap(new, rows):
        room = min(_room_rows(new, within_s), max(0, _spare_cache_rows(new)))
    else:  # Its deadline is far off, so a burst would pass it, and needs no reserve.
        room = new.report.spare_rows_per_s * max(0, within_s - new.wait_s)
    return rows <= room or new.wait_s + new.seconds_for(rows) + target_s <= old.wait_s
