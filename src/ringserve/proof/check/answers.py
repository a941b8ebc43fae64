"""Promise 1: whatever is delivered is the reference's, for the one generation that it names."""

from ringserve.proof.check.facts import Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Exchange


def check(facts: Facts, verdict: Verdict) -> None:
    for request in facts.requests:
        for exchange in request:
            if exchange.chunks:
                _check_answer(facts, verdict, exchange)
        first = request[0]
        # A resend may be answered by the generation that its request was first sent to.
        for exchange in request:
            generation = exchange.generation
            if generation is not None and first.at > facts.retired_at(generation):
                command = facts.replacement(generation)
                if command and first.at > command.ended_at + facts.slack.skew_s:
                    why = f"generation {generation} answered after a newer load was complete"
                    verdict.convict(1, "stale answer", why, command, exchange)


def _check_answer(facts: Facts, verdict: Verdict, exchange: Exchange) -> None:
    generation = exchange.generation
    named = {generation, *(chunk.generation for chunk in exchange.chunks)}
    if generation is None or len(named) > 1:
        why = f"the header and chunks name {sorted(named, key=str)}"
        verdict.convict(1, "mixed generations", why, exchange)
        return
    model = facts.models.get(generation) or _find_model(facts, generation, exchange)
    if model is None:
        why = f"no load explains this answer of generation {generation}"
        verdict.convict(1, "unknown generation", why, exchange)
    elif why := _difference(facts, model, exchange):
        verdict.convict(1, "wrong answer", why, exchange)
    whole = exchange.outcome == "complete"
    verdict.evidence[1]["whole answers" if whole else "partial answers"] += 1


def _find_model(facts: Facts, generation: int, exchange: Exchange) -> str | None:
    """Settle the weights of a generation whose `load` never told its number."""
    for load in facts.loads:
        began = load.at <= exchange.ended_at + facts.slack.skew_s
        # A store that forgets a load makes its command save it again, under another number.
        untold = load.generation is None or facts.store_lost(load.at, load.ended_at)
        if untold and began and not _difference(facts, load.model, exchange):
            if len(exchange.text) > 12:  # Less could match other weights by chance.
                facts.models[generation] = load.model
            return load.model
    return None


def _difference(facts: Facts, model: str, exchange: Exchange) -> str:
    text = exchange.text
    expected = facts.oracle.answer(model, exchange.body, len(text))
    whole = exchange.outcome == "complete" or exchange.finish_reason
    if not expected.text.startswith(text) or (whole and text != expected.text):
        same = next(i for i, c in enumerate(text + "\0") if c != expected.text[i : i + 1])
        return (
            f"after {same} right characters came {text[same : same + 30]!r}, "
            f"where the reference has {expected.text[same : same + 30]!r}"
        )
    if exchange.finish_reason and exchange.finish_reason != expected.finish_reason:
        return f"it ends with {exchange.finish_reason!r}, not {expected.finish_reason!r}"
    if exchange.outcome == "complete" and exchange.tokens:
        counts = len(facts.oracle.prompt(model, exchange.body)), expected.tokens
        if exchange.tokens[::2] != counts:
            return f"its prompt and completion tokens are {exchange.tokens[::2]}, not {counts}"
    return ""
