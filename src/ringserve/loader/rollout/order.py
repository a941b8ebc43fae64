"""Keeps a model's loads in the order in which they were asked for.

A call reads its weights before it reaches the loader, so a slow one can arrive after a later one.
It says how long ago it began, and is refused if a call that began later has taken effect.
"""

from msgspec.structs import replace

from ringserve.loader.journal.intent import Asked, Intent
from ringserve.loader.review import Review
from ringserve.protocol.operator import Save
from ringserve.system.errors import RingserveError


def check(review: Review, intent: Intent, request: Save) -> None:
    """A canary replaces nothing, and a later change of the plan alone overtakes no weights."""
    asked = _asked(review, intent)
    latest = asked.weights_at if request.follows == "plan" else asked.any_at
    may_force = request.follows != "plan"
    is_exempt = request.share is not None or (may_force and request.force)
    if _began_at(review, request.age_s) < latest and not is_exempt:
        cure = "load it again if it is still wanted" + ", with --force" * may_force
        raise RingserveError(
            f"a later call has loaded or rolled back {request.plan.name} while these weights were "
            f"being read, so nothing was changed; {cure}"
        )


def noted(review: Review, intent: Intent, age_s: float = 0, *, weights: bool = True) -> Intent:
    """The intent, once the open request has taken effect. It has chosen `weights`, or a plan."""
    before, at = _asked(review, intent), _began_at(review, age_s)
    weights_at = max(before.weights_at, at) if weights else before.weights_at
    return replace(intent, asked=Asked(review.journal.term, weights_at, max(before.any_at, at)))


def _began_at(review: Review, age_s: float) -> float:
    return _unix_time(review, review.asked_at - age_s)


def _asked(review: Review, intent: Intent) -> Asked:
    """An earlier leader's clock may have been ahead, which must not refuse this term's calls."""
    asked = intent.asked
    if asked.term == review.journal.term:
        return asked
    began_at = _unix_time(review, review.started_at)
    return Asked(asked.term, min(asked.weights_at, began_at), min(asked.any_at, began_at))


def _unix_time(review: Review, at: float) -> float:
    return at + review.unix_offset
