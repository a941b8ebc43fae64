"""The history checker: a verdict on each of the five promises, from outside.

It reads no clock and no cluster. The same history always gets the same verdict.
"""

from collections.abc import Iterable

from ringserve.proof.check import answers, endings, fencing, loads, usage
from ringserve.proof.check.facts import Facts, Slack
from ringserve.proof.check.verdict import Verdict, Violation
from ringserve.proof.history import Event
from ringserve.proof.oracle import Oracle

__all__ = ["Slack", "Verdict", "Violation", "check"]

REAL_TIME = Slack()


def check(
    events: Iterable[Event], oracle: Oracle | None = None, slack: Slack = REAL_TIME
) -> Verdict:
    facts = Facts(events, oracle or Oracle(), slack)
    verdict = Verdict(facts.began_at)
    for promise in (answers, fencing, loads, endings, usage):
        promise.check(facts, verdict)
    return verdict
