"""How 0.5.0 billed a request, for its logs. It is pure.

A gateway and a head both logged outcomes. The gateway's last word holds, and without it the
furthest. A running stream was logged only at its first token, and its rows give the rest.
"""

from typing import get_args

from msgspec import Struct
from msgspec.structs import replace

from ringserve.protocol.usage import Count, Delivery, Number, RequestId, Result, Time


class Outcome(Struct, frozen=True, array_like=True):
    """A gateway's or a head's account. Its tokens had been made, but not always sent."""

    request: RequestId
    generation: Number
    tenant: str
    began: Time
    result: Result
    prompt_tokens: Count = 0
    cached_tokens: Count = 0
    completion_tokens: Count = 0
    completion_id: str = ""
    streamed: bool = False
    exchange: int = 0
    attempts: int = 1
    final: bool = False
    held: bool = False

    def delivered(self, rows: int = 0) -> Delivery:
        """`rows` have passed the whole model, and give the count of a stream that is running."""
        is_running = self.result == "unknown" and not self.final
        was_sent = self.streamed and (is_running or self.result == "failed")
        result: Result = "unknown" if self.held else self.result
        tokens = 0, 0, 0
        counts = (was_sent or result in ("completed", "cancelled")) and not self.held
        if self.completion_tokens and counts:
            made = max(self.completion_tokens, is_running * (rows - self.prompt_tokens + 1))
            tokens = self.prompt_tokens, self.cached_tokens, made
        known = self.request, self.generation, self.tenant, self.began
        return Delivery(*known, result, *tokens, self.completion_id)

    @property
    def authority(self) -> tuple[int, ...]:
        """Of two outcomes of one exchange, the higher is the later news."""
        progress = self.attempts, self.completion_tokens, get_args(Result).index(self.result)
        return self.final, self.result == "completed", *progress


class Outcomes(Struct, array_like=True, gc=False):
    """What those logs say of one request in one generation. Each fact comes after its date."""

    logged: list[tuple[float, Outcome]] = []
    reached: list[tuple[float, int]] = []
    """Up to which position rows had passed the whole model."""

    def learn(self, other: "Outcomes") -> None:
        for at, outcome in other.logged:
            new = at, replace(outcome, tenant="", completion_id="")
            if not any(_outdates(each, new) for each in self.logged):
                self.logged = [*(each for each in self.logged if not _outdates(new, each)), new]
        reached: list[tuple[float, int]] = []
        for at, end in sorted(self.reached + other.reached, key=lambda each: (each[0], -each[1])):
            if not reached or end > reached[-1][1]:
                reached.append((at, end))
        self.reached = reached

    def unfinished(self, before: float) -> list[tuple[float, Delivery]]:
        """Each exchange that lacked its gateway's last word at that time, with its date."""
        exchanges: dict[int, list[tuple[float, Outcome]]] = {}
        for at, outcome in self.logged:
            if at < before:
                exchanges.setdefault(outcome.exchange, []).append((at, outcome))
        rows = max((end for at, end in self.reached if at < before), default=0)
        found = []
        for known in exchanges.values():
            at, last = max(known, key=lambda each: each[1].authority)
            if not last.final:
                is_held = all(outcome.held for _, outcome in known)
                found.append((at, replace(last, held=is_held).delivered(rows)))
        return found


def _outdates(one: tuple[float, Outcome], other: tuple[float, Outcome]) -> bool:
    (at, new), (other_at, old) = one, other
    is_later = new.exchange == old.exchange and new.authority >= old.authority
    return is_later and at <= other_at and (new.final or old.held or not new.held)
