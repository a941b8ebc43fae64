"""Which new requests a draining ring still takes. Its running answers always go on.

- Beside a successor, it keeps a conversation whose history would be costly to compute again just
  now, and takes resends of its own answers. Both stop after `LINGER_S`, so every drain ends.
- With no successor up, as in a swap, it takes what will end before its longest running answer does.
  That holds for resends too, so nothing prolongs the drain.
- Under a plan's `drain_s`, it takes only what will end before that cuts it.
- Weights that were rolled back take no new request at all.
"""

import math

from ringserve.gateway.backlog import likely_rows
from ringserve.gateway.balance import WAIT_SHARE
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings, RingView
from ringserve.protocol.control import RingState

LINGER_S = 120.0
"""About four turns of a conversation, which few outlast."""
FIRST_WORD_S = 10.0
"""How long a gateway that starts in a drain may take to hear the head and load the tokenizer."""
BUSY_SHARE = 0.7
"""A ring whose gap between tokens is this near its target has no time to spare for moves."""


class Drains:
    """Each method applies one of the rules above."""

    def __init__(self, rings: Rings) -> None:
        self._rings = rings

    def keeps_turn(
        self, now: float, request: Request, cached_rows: int, old: RingView, new: RingView
    ) -> bool:
        """Whether a later turn stays on `old`, which has its cache, and does not move to `new`."""
        if not (self._is_open(old) and _lingers(now, old)):
            return False
        target_s = new.generation.first_token_target_s(cached_rows)
        tokens = request.arrival.ask.max_tokens or math.inf
        # The ring may have filled its queue by the time that the turn arrives.
        longest_s = old.generation.limits.queue_s + target_s + tokens * old.slow_gap_s
        if now + longest_s > self._cut_at(old):
            return False
        move_s = new.wait_s + new.seconds_for(cached_rows)
        # A busy ring shows no wait until it tips over, and a move nearly doubles a turn's rows.
        if _is_busy(old) or _is_busy(new):
            return old.wait_s < move_s + target_s
        return move_s > max(old.wait_s, WAIT_SHARE * target_s)

    def fits_in_drain(self, now: float, request: Request, ring: RingView) -> bool:
        """Whether the answer would end before the ring's longest one does."""
        max_tokens = request.arrival.ask.max_tokens
        if not (max_tokens and self._is_open(ring)):
            return False
        tokens = max_tokens + _tokens_until_start(ring)
        ends_at = now + tokens * ring.slow_gap_s
        last_at = min(ring.ends_by, self._cut_at(ring) - ring.generation.limits.queue_s)
        return tokens <= ring.report.tokens_left and ends_at <= last_at

    def takes_resend(self, now: float, request: Request, ring: RingView) -> bool:
        """False once the ring has stopped lingering, or if the answer is likely to be cut.

        There must be time for the shortest answer after the longest wait, or for the longest
        answer after the present wait. A refusal now is better than an error in mid-answer.
        """
        if ring.state != RingState.DRAINING:
            return True
        ask = request.arrival.ask
        least_tokens = (ask.max_tokens if ask.ignore_eos and not ask.stop else 0) or ask.min_tokens
        shortest_s = ring.generation.limits.queue_s + least_tokens * ring.report.lap_s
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

    def is_wanted(self, now: float, ring: RingView, *, successor_up: bool) -> bool:
        """Whether this gateway may yet send the ring a request, though it has none there now.

        With many gateways each often has none, while the ring is full of the others' requests.
        It stays until those have ended, since no other generation can answer a resend.
        """
        is_replaced = self._is_replaced(ring, successor_up=successor_up)
        if not _is_serving_out(ring):
            return is_replaced and _is_unknown(now, ring)
        in_use = ring.report.running + ring.report.waiting > 0
        in_time = now + ring.generation.limits.queue_s < self._cut_at(ring)
        if is_replaced and in_use and in_time and _lingers(now, ring):
            return True
        has_time = now < ring.ends_by and ring.report.tokens_left > _tokens_until_start(ring)
        return has_time and not successor_up and self._is_open(ring)

    def is_awaited(self, now: float, ring: RingView, *, successor_up: bool) -> bool:
        """Whether the ring is kept for resends that wait for it to come back.

        They may never stop coming, so it is only for a while, and never through a swap's outage.
        """
        return self._is_replaced(ring, successor_up=successor_up) and _lingers(now, ring)

    def _is_replaced(self, ring: RingView, *, successor_up: bool) -> bool:
        return successor_up or any(each.begun for each in self._newer(ring))

    def _is_open(self, ring: RingView) -> bool:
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


def has_lingered(now: float, generation: Generation) -> bool:
    """Whether none of its rings would take a resend, even if it were healthy."""
    return generation.ending and not any(_lingers(now, ring) for ring in generation.rings)


def _is_serving_out(ring: RingView) -> bool:
    """Whether it drains, and could still take a request."""
    is_barred = ring.resting or ring.generation.rolled_back
    return ring.state == RingState.DRAINING and ring.usable and not is_barred


def _is_unknown(now: float, ring: RingView) -> bool:
    """Whether this gateway has just learnt of the ring, and cannot tell yet if it is in use."""
    is_barred = ring.resting or ring.outgoing or ring.generation.rolled_back
    is_ready = ring.report.asked_at and ring.generation.tokenizer
    return not (is_barred or is_ready) and now < ring.draining_since + FIRST_WORD_S


def _lingers(now: float, ring: RingView) -> bool:
    return now < ring.draining_since + LINGER_S


def _tokens_until_start(ring: RingView) -> float:
    """How many tokens the running answers usually make before a new one has its first."""
    limits = ring.generation.limits
    return (ring.wait_s + limits.first_token_s / 2) / limits.token_gap_s


def _is_busy(ring: RingView) -> bool:
    return ring.report.lap_s > BUSY_SHARE * ring.generation.limits.token_gap_s
