"""Ends a model's thinking at the request's budget, by making the closing tag its only choice."""

from ringserve.backends.checked import Texts
from ringserve.backends.features import ThinkingBudget, opens_thinking


class Thought:
    """One answer so far. Its thinking is what the gateway takes for that."""

    def __init__(self, budget: ThinkingBudget, texts: Texts, answer: list[int]) -> None:
        self._budget = budget
        self._texts = texts
        self._tokens = answer.copy()
        self._text = bytearray(budget.lead.encode() + b"".join(texts[each] for each in answer))

    @property
    def state(self) -> object:
        """All that `forced` reads, besides its budget."""
        return len(self._tokens), self._tokens[-len(self._budget.closing) :], self._text

    def take(self, token: int) -> None:
        self._tokens.append(token)
        self._text += self._texts[token]

    def forced(self) -> int | None:
        """The closing tag's next token, if the budget is spent and the model still thinks."""
        budget, tokens = self._budget, self._tokens
        opener, closer = budget.tags
        if len(tokens) < budget.tokens or closer.encode() in self._text:
            return None
        if not (budget.opened or opens_thinking(self._text.decode(errors="replace"), opener)):
            return None
        closing = list(budget.closing)
        begun = (count for count in range(1, len(closing)) if tokens[-count:] == closing[:count])
        return closing[max(begun, default=0)]
