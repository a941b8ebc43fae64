"""Promise 4: every request ends, says truthfully how, and has at most one answer."""

from ringserve.proof.check.facts import Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Exchange
from ringserve.proof.oracle import choices_of

_EVIDENCE = {
    "complete": "answers",
    "refused": "refusals",
    "error": "errors in a stream",
    "broken": "broken connections",
    "hung_up": "hang-ups",
    "cut": "cut streams",
    "hung": "hangs",
}


def check(facts: Facts, verdict: Verdict) -> None:
    for exchange in facts.exchanges:
        verdict.evidence[4][_EVIDENCE[exchange.outcome]] += 1
        if fault := _bad_ending(facts, exchange):
            verdict.convict(4, *fault, exchange)
    owners: dict[str, Exchange] = {}
    for request in facts.requests:
        answered = [exchange for exchange in request if exchange.chunks]
        if not answered:
            continue
        first = answered[0]
        for resend in answered[1:]:
            verdict.evidence[4]["answered resends"] += 1
            same = (resend.completion, resend.generation) == (first.completion, first.generation)
            if same and resend.body == first.body:
                continue
            if first.key and _key_lost(facts, first, resend):
                verdict.evidence[4]["answered anew after every copy of their key was lost"] += 1
                first = resend
            else:
                why = "a resend got another id or generation, or had another body"
                verdict.convict(4, "two answers", why, first, resend)
        first = answered[0]
        if (owner := owners.setdefault(first.chunks[0].completion, first)) is not first:
            verdict.convict(4, "shared id", "two requests got one completion id", owner, first)


def _key_lost(facts: Facts, first: Exchange, resend: Exchange) -> bool:
    """A documented limit: the key was lost with the log, and that was unnoticed or waived."""
    return any(
        loss.copied_at <= first.chunks[0].at and first.at <= loss.at <= resend.ended_at
        for loss in facts.faults
        if loss.kind == "lost-keys" and loss.excused_at <= resend.ended_at
    )


def _bad_ending(facts: Facts, exchange: Exchange) -> tuple[str, str] | None:
    outcome = exchange.outcome
    chunks = exchange.chunks
    if outcome == "cut":
        return "cut stream looks whole", "it ended with neither [DONE] nor an error"
    choices = choices_of(exchange)
    has_ended = all(choice.finish_reason for choice in choices)
    if outcome == "complete" and not has_ended:
        return "cut stream looks whole", "it ended as a success, with no finish reason"
    if outcome == "error" and has_ended:
        return "cut stream looks whole", "it has a finish reason, and then an error"
    if outcome in ("refused", "error") and not exchange.error:
        return "unclear refusal", "it has no error code"
    if exchange.status in (429, 503) and not exchange.retry_after:
        return "unclear refusal", "it has no Retry-After"
    if exchange.status == 500:
        return "unclear refusal", "the gateway met an error of its own"
    if len({chunk.completion for chunk in chunks}) > 1:
        return "two answers", "its chunks have different ids"
    for own in (choice.chunks for choice in choices):
        finished = [index for index, chunk in enumerate(own) if chunk.finish_reason]
        if finished and (finished[1:] or any(chunk.text for chunk in own[finished[0] + 1 :])):
            return "two answers", "it goes on after its finish reason"
    if outcome in ("broken", "hung") and not any(
        fault.role == "gateway" and fault.name == exchange.gateway
        for fault in facts.faults_during(exchange.at, exchange.ended_at)
    ):
        return "no ending", f"the request was left {outcome} by a gateway that had no fault"
    return None
