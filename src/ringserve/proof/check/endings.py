"""Promise 4: every request ends, says truthfully how, and has at most one answer."""

from functools import partial

from ringserve.proof.check.facts import DISK_LOSSES, Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Exchange, Fault
from ringserve.protocol.keys import COPIES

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
    """The stated limit: the store lost the key, and no gateway could give it back in time."""
    # Another gateway has a copy only if it was in touch with the loader as the key was bound.
    copied = [
        gateway
        for gateway in facts.gateways - {first.gateway}
        if not facts.cut_off(gateway, first.at, first.chunks[0].at)
    ]
    # The history does not say which were chosen, so those that may have missed it count first.
    others = len(facts.gateways) - 1
    sure = min(COPIES, others) - (others - len(copied))
    for loss in facts.store_losses + [each for each in facts.faults if each.kind == "lost-keys"]:
        bound_between = loss.copied_at <= first.chunks[0].at and first.at <= loss.ended_at
        if not bound_between or loss.at > resend.ended_at:
            continue
        failed = partial(_could_not_give_back, facts, first, resend, loss)
        if failed(first.gateway) and sum(map(failed, copied)) >= sure:
            return True
    return False


def _could_not_give_back(
    facts: Facts, first: Exchange, resend: Exchange, loss: Fault, gateway: str
) -> bool:
    own = [each for each in facts.faults if (each.role, each.name) == ("gateway", gateway)]
    forgot = any(
        fault.kind in (*DISK_LOSSES, "full-disk")
        and first.at <= fault.ended_at
        and fault.at <= resend.ended_at
        for fault in own
    )
    return forgot or any(
        fault in own
        or (fault.role == "loader" and not fault.kind.startswith(("kill", *DISK_LOSSES)))
        for fault in facts.faults_during(loss.at, resend.ended_at)
    )


def _bad_ending(facts: Facts, exchange: Exchange) -> tuple[str, str] | None:
    outcome = exchange.outcome
    chunks = exchange.chunks
    if outcome == "cut":
        return "cut stream looks whole", "it ended with neither [DONE] nor an error"
    if outcome == "complete" and not exchange.finish_reason:
        return "cut stream looks whole", "it ended as a success, with no finish reason"
    if outcome == "error" and exchange.finish_reason:
        return "cut stream looks whole", "it has a finish reason, and then an error"
    if outcome in ("refused", "error") and not exchange.error:
        return "unclear refusal", "it has no error code"
    if exchange.status in (429, 503) and not exchange.retry_after:
        return "unclear refusal", "it has no Retry-After"
    if exchange.status == 500:
        return "unclear refusal", "the gateway met an error of its own"
    if len({chunk.completion for chunk in chunks}) > 1:
        return "two answers", "its chunks have different ids"
    finished = [index for index, chunk in enumerate(chunks) if chunk.finish_reason]
    if finished and (finished[1:] or any(chunk.text for chunk in chunks[finished[0] + 1 :])):
        return "two answers", "it goes on after its finish reason"
    if outcome in ("broken", "hung") and not any(
        fault.role == "gateway" and fault.name == exchange.gateway
        for fault in facts.faults_during(exchange.at, exchange.ended_at)
    ):
        return "no ending", f"the request was left {outcome} by a gateway that had no fault"
    return None
