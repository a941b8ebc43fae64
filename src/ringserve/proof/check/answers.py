"""Promise 1: whatever is delivered is the reference's, for the one generation that it names."""

from ringserve.proof.check.facts import Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Exchange
from ringserve.proof.oracle import mixed_generations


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
    if (why := mixed_generations(exchange)) or generation is None:
        verdict.convict(1, "mixed generations", why, exchange)
        return
    if (name := exchange.body.get("model")) and not facts.is_of(generation, name):
        verdict.convict(1, "wrong model", f"generation {generation} is not {name}", exchange)
    model = facts.models.get(generation) or _find_model(facts, generation, exchange)
    if model is None:
        why = f"no load explains this answer of generation {generation}"
        verdict.convict(1, "unknown generation", why, exchange)
    elif why := facts.oracle.difference(model, exchange):
        verdict.convict(1, "wrong answer", why, exchange)
    whole = exchange.outcome == "complete"
    verdict.evidence[1]["whole answers" if whole else "partial answers"] += 1


def _find_model(facts: Facts, generation: int, exchange: Exchange) -> str | None:
    """Infer the weights of a generation whose number no `load` reported, from this answer."""
    for load in facts.loads:
        began = load.at <= exchange.ended_at + facts.slack.skew_s
        # A store that forgets a load makes its command save it again, under another number.
        untold = load.generation is None or facts.store_lost(load.at, load.ended_at)
        if untold and began and not facts.oracle.difference(load.model, exchange):
            if len(exchange.text) > 12:  # Less could match other weights by chance.
                facts.models[generation] = load.model
            return load.model
    return None
