"""Reads the details of requests as ledgers kept them up to 0.7.0. No date or count changes."""

from itertools import starmap
from typing import Any, ClassVar, NamedTuple

import msgspec

from ringserve.protocol.usage import NEVER
from ringserve.usage.accounting import RANKED, Attempt, Claim, Counts, Request, claim_of
from ringserve.usage.earlier.outcomes import Outcome, Outcomes


class Orphan(msgspec.Struct, array_like=True, gc=False):
    """A resend whose first sending the ledger lacked. It counts for nothing in this time."""

    began: float
    since: float
    until: float = NEVER


class Earlier(Request, array_like=True, gc=False):
    """Format 3. A request stays in it only if it has what a later format could not hold."""

    FORMAT: ClassVar[bytes] = b"\3"
    orphan: Orphan | bool | None = None
    """The first builds of 0.6.0 kept a flag in its place, which no report reads now."""
    delays: tuple[tuple[float, float], ...] = ()
    """What is dated between two of these times counts at the second. The latest come first."""
    presumed_at: float = 0
    outcomes: Outcomes | None = None
    """Only from the logs of 0.5.0. A later one may take back what another claims."""

    def claims_by(self, before: float) -> list[Claim]:
        unfinished = self.outcomes.unfinished(before) if self.outcomes else []
        return [*self.claims, *starmap(claim_of, unfinished)]

    @property
    def counts_until(self) -> float:
        return max([self.latest, *(end for _, end in self.delays)])

    def count_into(self, counts: Counts, before: float, sign: int) -> None:
        if isinstance(self.orphan, Orphan) and self.orphan.since < before <= self.orphan.until:
            return
        for since, until in self.delays:
            if since < before <= until:
                before = since
        super().count_into(counts, before, sign)


class _Attempt(NamedTuple):
    """Of formats 1 and 2."""

    session: int
    ring: str
    start: int
    began: float
    steps: list[tuple[int, int]]

    def dated(self, at: float) -> Attempt:
        return Attempt(*self[:4], [(layer, end, at) for layer, end in reversed(self.steps)])


class _Request(msgspec.Struct, array_like=True):
    tenant: int
    first: float
    latest: float
    attempts: list[_Attempt] = []
    settled: Outcome | None = None
    shed: list[Any] = []
    claims: list[Outcome] = []
    last_layer: int = -1


_decode = msgspec.msgpack.Decoder(Earlier).decode


def request(data: bytes) -> Request:
    old = _decode(data[1:]) if data.startswith(Earlier.FORMAT) else _from_format_2(data)
    if isinstance(old.orphan, Orphan) or old.delays or old.outcomes:
        return old
    return Request(**{name: getattr(old, name) for name in Request.__struct_fields__})


def _from_format_2(data: bytes) -> Earlier:
    old = msgspec.msgpack.decode(data, type=_Request)
    attempts = [each.dated(old.first) for each in old.attempts]
    new = Earlier(old.tenant, old.first, old.latest, attempts, [], "", bool(old.shed))
    steps = (each.steps[0] for each in attempts)
    rows = max((end for layer, end, _ in steps if layer == old.last_layer), default=0)
    sendings = [claim.delivered(rows) for claim in old.claims]
    merit = lambda each: (each.completion_tokens, RANKED.index(each.result))  # noqa: E731
    if best := max(sendings, key=merit, default=old.settled):
        tokens = best.prompt_tokens, best.cached_tokens, best.completion_tokens
        new.claims = [(old.first, RANKED.index(best.result), *tokens)]
        new.completion_id = best.completion_id
    # The rest of the logs may yet come. These change no count by themselves.
    pairs = zip(old.claims, sendings, strict=True)
    if logged := [(old.first, each) for each, sent in pairs if each.final or sent is best]:
        new.outcomes = Outcomes(logged)
    return new


def repeat(data: bytes, at: float) -> Attempt:
    return msgspec.msgpack.decode(data, type=_Attempt).dated(at)
