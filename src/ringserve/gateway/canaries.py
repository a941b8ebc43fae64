"""Which side of a canary a request takes, if nothing ties it to a generation.

- A request follows the generation that wrote its last assistant message, if that answer is known.
  The gateway that gave an answer tells the others through a head: see `Wrote`.
- Any other request draws: on its `session_id` if it has one, and otherwise at random. So does one
  whose last answer both sides have written.
- A canary with no share gets nothing, not even the conversations that it began.
"""

from random import Random

from ringserve.gateway.recent import Recent
from ringserve.gateway.requests import Request
from ringserve.gateway.rings import Generation, Rings


class Canaries:
    def __init__(self, rings: Rings, random: Random, answers: int) -> None:
        """At least so many of the newest `answers` are remembered."""
        self._rings = rings
        self._random = random
        self._authors: Recent[tuple[int, ...]] = Recent(answers)
        """The newest two generations that wrote each answer, which suffice to show both sides."""

    def note(self, answer: int, generation: int) -> None:
        authors = {generation, *(self._authors.find(answer) or ())}
        self._authors.put(answer, tuple(sorted(authors)[-2:]))

    def of(self, model: str) -> Generation | None:
        """The model's canary, if it has one that takes a share."""
        takers = (each for each in self._rings.of(model) if each.load.share and not each.closed)
        return next(takers, None)

    def takes(self, canary: Generation, request: Request) -> bool:
        authors = self._authors.find(request.conversation.last_answer) or ()
        sides = {author == canary.number for author in authors}
        if len(sides) == 1:
            return sides.pop()
        # A request that waits is placed many times, and must not get a new chance with each.
        if request.draw is None:
            session = request.conversation.session
            request.draw = self._random.random() if session is None else session / (1 << 64)
        return request.draw < (canary.load.share or 0)
