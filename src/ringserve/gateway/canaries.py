"""Which side of a canary a request takes, if nothing ties it to a generation.

- A request follows the generation that wrote its last assistant message, if that answer is known.
  The gateway that gave an answer tells the others through a head: see `Wrote`.
- Any other request draws: on its `session_id` if it has one, and otherwise at random. So does one
  whose last answer both sides have written.
- The next turn can reach another gateway before that news does. So a request whose last answer is
  unknown first waits as long as news takes, unless this is the only gateway. It is not waited for
  again, so shared examples cost one wait. The gateway times its own news, which heads send back.
- A canary with no share gets nothing, not even the conversations that it began.
"""

from collections import deque
from random import Random

from msgspec.structs import replace

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.gateway.conversation import recognise
from ringserve.gateway.recent import Recent
from ringserve.gateway.requests import Arrival, Request
from ringserve.gateway.rings import Generation, Rings, RingView

NEWS_S = 0.1
"""The wait is this much more than twice the longest recent round trip of news."""
LONGEST_TRIP_S = 1.0
TRIPS = 16
NOBODY = 0
"""The author of an answer that was waited for in vain."""


class Canaries:
    def __init__(self, rings: Rings, random: Random, answers: int) -> None:
        """At least so many of the newest `answers` are remembered."""
        self._rings = rings
        self._random = random
        self._authors: Recent[tuple[int, ...]] = Recent(answers)
        """The newest two generations that wrote each answer, which suffice to show both sides."""
        self._early: dict[int, tuple[Arrival, int, float]] = {}
        """By client: each request that waits for news, its last answer, and when it came."""
        self.awaited: set[int] = set()
        """Those answers."""
        self._trips_s = deque([0.0], TRIPS)
        self._told: dict[int, float] = {}
        """When each of the newest answers was told to a head, if that has yet to come back."""
        self._timed: set[int] = set()
        """The canaries for which that has been timed."""

    def told(self, now: float, answer: int) -> None:
        self._told[answer] = now
        if len(self._told) > TRIPS:
            del self._told[next(iter(self._told))]

    def heard(self, now: float, answer: int, generation: int) -> None:
        self.note(answer, generation)
        if answer in self._told:
            self._trips_s.append(min(now - self._told.pop(answer), LONGEST_TRIP_S))

    def probes(self, now: float) -> list[tuple[RingView, int]]:
        """A made-up answer for each new canary's head, so that the first wait is timed too."""
        probes = []
        self._timed &= self._rings.generations.keys()
        for number, generation in self._rings.generations.items():
            if not generation.is_canary or number in self._timed:
                continue
            shared = (r for r in generation.rings if r.healthy and r.report.gateways > 1)
            if ring := next(shared, None):
                self._timed.add(number)
                self.told(now, answer := hash((now, number)) % (1 << 63))
                probes.append((ring, answer))
        return probes

    def note(self, answer: int, generation: int) -> None:
        authors = {generation, *(self._authors.find(answer) or ())}
        self._authors.put(answer, tuple(sorted(authors)[-2:]))

    def was_written(self, answer: int) -> bool:
        """False for a worked example, which many new conversations may share."""
        return any(author != NOBODY for author in self._authors.find(answer) or ())

    def of(self, model: str) -> Generation | None:
        """The model's canary, if it has one that takes a share."""
        takers = (each for each in self._rings.of(model) if each.load.share and not each.closed)
        return next(takers, None)

    def holds(self, now: float, arrival: Arrival) -> bool:
        """Whether the request must wait for news. If so, `release` gives it back."""
        ask = arrival.ask
        grant = arrival.credential()
        canary = self.of(self._rings.model_for(ask.model, grant.allows)) if grant else None
        if not canary or all(ring.report.gateways == 1 for ring in canary.rings):
            return False
        if arrival.generation is not None or ask.session or parse_completion_id(arrival.key or ""):
            return False
        answer = recognise(arrival.tenant, ask).last_answer
        if not answer or self._authors.find(answer):
            return False
        self._early[arrival.client] = arrival, answer, now
        self.awaited.add(answer)
        return True

    def release(self, now: float, *, at_once: bool = False) -> list[Arrival]:
        """Return the requests whose answer has become known, or that have waited so long."""
        released, after_s = [], NEWS_S + 2 * max(self._trips_s)
        for client, (arrival, answer, since) in list(self._early.items()):
            if at_once or self._authors.find(answer) or now - since >= after_s:
                self.note(answer, NOBODY)
                del self._early[client]
                released.append(replace(arrival, waited_s=arrival.waited_s + now - since))
        self.awaited = {answer for _, answer, _ in self._early.values()}
        return released

    def hung_up(self, client: int) -> None:
        self._early.pop(client, None)

    def takes(self, canary: Generation, request: Request) -> bool:
        authors = self._authors.find(request.conversation.last_answer) or ()
        sides = {author == canary.number for author in authors if author != NOBODY}
        if len(sides) == 1:
            return sides.pop()
        # A request that waits is placed many times, and must not get a new chance with each.
        if request.draw is None:
            session = request.conversation.session
            request.draw = self._random.random() if session is None else session / (1 << 64)
        return request.draw < (canary.load.share or 0)
