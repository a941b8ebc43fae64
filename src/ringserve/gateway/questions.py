"""A gateway's unanswered questions to the store of idempotency keys."""

import math
from random import Random

from ringserve.gateway.births import Births
from ringserve.gateway.instructions import Instruction, ToLoader
from ringserve.gateway.requests import Request
from ringserve.protocol.control import Bind, Load

ASK_AGAIN_S = 1.0
MAX_WITHDRAWALS = 1000
"""Past this, a key that was bound too late stays with its load."""


class Questions:
    """A request has one at a time: first a lookup, and a binding before its first token."""

    def __init__(self, births: Births, random: Random, out: list[Instruction]) -> None:
        self._births = births
        self._random = random
        self._out = out
        self._asking: dict[int, tuple[Request, Load]] = {}
        """Each with the load that would answer."""
        self._withdrawals: dict[int, Bind] = {}
        self._withdrawn_at = -math.inf

    def ask(self, now: float, request: Request, load: Load) -> None:
        """Look the key up if the request has no draft yet, and otherwise bind it."""
        request.question = self._random.randrange(1, 1 << 63)
        request.asked_at = now
        self._asking[request.question] = request, load
        self._send(request, load)

    def answered(self, question: int) -> Request | None:
        """Stop asking, and return the request that asked, if any still did."""
        self._withdrawals.pop(question, None)
        request, _ = self._asking.pop(question, (None, None))
        if request:
            request.question = 0
        return request

    def end(self, question: int) -> None:
        """Take no answer to it. The store may yet bind the key, so it must hear of that."""
        if (request := self.answered(question)) and len(self._withdrawals) < MAX_WITHDRAWALS:
            withdrawal = Bind(-question, request.nonce, b"", 0, only_looks=True, withdraws=True)
            self._withdrawals[-question] = withdrawal

    def ask_again(self, now: float, older_than_s: float = ASK_AGAIN_S) -> None:
        if now - self._withdrawn_at >= older_than_s and self._withdrawals:
            self._withdrawn_at = now
            self._out += map(ToLoader, self._withdrawals.values())
        for request, load in self._asking.values():
            if now - request.asked_at >= older_than_s:
                self._send(request, load)

    def check_invariants(self) -> None:
        assert all(question == each.question for question, (each, _) in self._asking.items())

    def _send(self, request: Request, load: Load) -> None:
        key = request.question, request.nonce, request.input_hash, load.generation, load.load_id
        only_looks = request.draft is None
        born = self._births.earliest if only_looks else request.born or 0
        cached = request.draft.cached_tokens if request.draft else None
        self._out.append(ToLoader(Bind(*key, only_looks, born, cached)))
