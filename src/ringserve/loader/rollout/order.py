"""Keeps a model's changes in the order in which they were asked for.

A call may read weights, or wait for a loader, before it arrives. So a slow one can come after a
later one. It says how long ago it began, and is refused if it would undo a call that began later.
"""

from typing import Literal

from msgspec.structs import replace

from ringserve.loader.journal.intent import Asked, Intent
from ringserve.loader.review import Review
from ringserve.protocol.operator import Change, Save
from ringserve.system.errors import RingserveError

Choice = Literal["weights", "plan", "hosts", "canary"]


def check(
    review: Review, intent: Intent, request: Change, *choices: Choice, cure: str = ""
) -> None:
    """Refuse a request that makes these choices, if a later call has made one of them."""
    latest = _asked(review, intent).at
    for choice in choices:
        if _began_at(review, request.age_s) < latest.get(choice, 0):
            raise RingserveError(
                f"a later call has changed the model's {choice} since this one began, so nothing "
                f"was changed; ask again if this is still wanted{cure}"
            )


def check_save(review: Review, intent: Intent, request: Save) -> None:
    """A load of weights alone takes any plan."""
    choices: list[Choice] = ["weights"] if request.share is None else ["weights", "canary"]
    if request.follows == "plan":
        check(review, intent, request, *choices)
    elif not request.force:
        choices += ["plan"] if request.follows else ["plan", "hosts"]
        check(review, intent, request, *choices, cure=", or pass --force")


def noted(review: Review, intent: Intent, age_s: float, *choices: Choice) -> Intent:
    """The intent, once the open request has made these choices."""
    latest, at = _asked(review, intent).at, _began_at(review, age_s)
    latest |= {choice: max(latest.get(choice, 0), at) for choice in choices}
    return replace(intent, asked=Asked(review.journal.term, tuple(sorted(latest.items()))))


def note(review: Review, lineage: int, request: Change, *choices: Choice) -> None:
    intent = review.state.intents[lineage]
    review.journal.intend(lineage, noted(review, intent, request.age_s, *choices))


def awaited_leader(review: Review, age_s: float) -> bool:
    """Whether the open request began before this loader led."""
    return age_s > 0 and review.asked_at - age_s < review.started_at


def _began_at(review: Review, age_s: float) -> float:
    return review.asked_at - age_s + review.unix_offset


def _asked(review: Review, intent: Intent) -> Asked:
    """An earlier leader's clock may have been ahead, which must not refuse this term's calls."""
    asked = intent.asked
    if asked.term == review.journal.term:
        return asked
    began_at = review.started_at + review.unix_offset
    return Asked(asked.term, tuple((choice, min(at, began_at)) for choice, at in asked.choices))
