"""Bounds the new requests that wait at the gateway while no ring can take them.

A request may wait if the rings, once they are there, could read its prompt and those ahead of it
within `limits.queue_s`. Any more are refused at once, which is kinder than a refusal after the
wait. While a swap's drain has longer than that to go, the bound is only `limits.first_token_s`,
which keeps the room for those who will not wait long. Past the bound, a tenant may still fill its
equal share of it, so a flood shuts nobody out. Each model has a bound of its own. A resumed
stream counts against it, but is never refused.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.conversation import CHARACTERS_A_TOKEN
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Rings

LEAST_ROWS = 64
"""What a shorter prompt counts as, so that the number of requests is bounded too."""


class Backlog:
    """The prompt rows that wait, guessed from the requests' sizes."""

    def __init__(self, rings: Rings) -> None:
        self._rings = rings
        self._rows: defaultdict[str, Counter[str]] = defaultdict(Counter)
        """By model and tenant."""

    def join(self, request: Request) -> None:
        """Count a request that must wait, or raise its refusal."""
        tenant = request.arrival.tenant
        model = self._model(request)
        rows = self._rows[model]
        limits = self._rings.limits(model)
        is_far = self._rings.drain_left_s(model) > limits.queue_s
        bound = (limits.first_token_s if is_far else limits.queue_s) * self._rings.rows_per_s(model)
        tenants = len(rows) + (tenant not in rows)
        if rows.total() >= bound and rows[tenant] >= bound / tenants:
            text = "no ring can take this request yet, and too many are waiting for one"
            raise ApiError("overloaded", text, retry_after_s=limits.queue_s)
        rows[tenant] += likely_rows(request)

    def recount(self, waiting: Iterable[Request]) -> None:
        self._rows.clear()
        for request in waiting:
            if request.held and request.draft is None and not request.is_flex:
                self._rows[self._model(request)][request.arrival.tenant] += likely_rows(request)

    def _model(self, request: Request) -> str:
        """Unknown names share one bound, or a client could have a new one with each name."""
        model = self._rings.model_for(
            request.arrival.ask.model, request.grant.allows, request.fixed
        )
        return model if self._rings.of(model) else ""


def likely_rows(request: Request) -> int:
    ask = request.arrival.ask
    is_text = isinstance(ask.prompt, str) or ask.chat
    return max(LEAST_ROWS, ask.size // CHARACTERS_A_TOKEN if is_text else ask.size)
