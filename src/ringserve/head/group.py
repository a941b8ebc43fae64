"""Runs a request of several choices as a group of sessions, which its gateway sees as one.

- Each prompt is read by its first choice. The others open once that has a token, and find the
  prompt in the prefix cache. Until then the first holds their places in the limits on sessions.
- A group is admitted, cancelled, handed over and lost as a whole.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from ringserve.backends.answer import Finish, Options
from ringserve.backends.choices import SCORED, Choices, Entry, Made, Merger, tokens_by_choice
from ringserve.head.session import Choice, Priority, Session
from ringserve.head.states import State
from ringserve.head.work import Work
from ringserve.protocol.sessions import Open, Tokens
from ringserve.rows import CHOICE_SHIFT

MESSAGE_ENTRIES = 512
"""A choice that has been behind releases many entries at once, and a message has a limit."""
BURST_BYTES = 1 << 20
BYTES_PER_S = 4 << 20
"""The rest of them follow at this pace, or they could overfill the link to their gateway."""
ENTRY_BYTES = 32
"""About what an entry takes besides its text."""
MAX_GROUP_BYTES = 128 << 20
MAX_RING_BYTES = 256 << 20
"""The memory of the entries that await their turn, for one group and for all. It is counted as it
fills, since `max_tokens` is often the whole context and says little of what a group will hold."""


class Group:
    """One request of `Choices` on this ring. Its id, gateway and state are like a session's."""

    def __init__(self, gateway: int, request: Open, choices: Choices, work: Work) -> None:
        self.gateway = gateway
        self.id = request.session
        self.request = request
        self.state = State.NEW
        self.sessions: list[Session] = []
        """All that it has opened."""
        self._choices = choices
        self._work = work
        self._made = made = request.made or (Made(),) * choices.count
        self._given = request.generated
        self._merger = Merger(choices, request.generated, made)
        tokens = np.frombuffer(request.tokens, np.uint32)
        self._prompts = choices.prompts(tokens)
        self._answers = tokens_by_choice(tokens[sum(choices.lengths) + choices.scores :], made)
        self._unopened = [
            [choice for choice in range(first, first + choices.n) if not made[choice].has_ended]
            for first in range(0, choices.count, choices.n)
        ]
        """By prompt."""
        self._cached = [0] * choices.count
        self._first_sent_at: float | None = None
        self._failure: Entry | None = None
        self._allowance = float(BURST_BYTES)

    def open(self, served_s: float, admits: Callable[[Session], bool]) -> bool:
        """Open the first sessions, unless admission refuses the group.

        Its first prompt is judged, with seats for all. The rest go with it, as the later parts of
        a long prompt do. If they were judged too, even an idle ring would refuse a long list.
        """
        readers = self._readers(served_s)
        for session in readers:
            self._work.allocator.estimate(session)
        for first in readers[:1]:
            seats, first.seats = first.seats, sum(each.seats for each in readers)
            if not admits(first):
                return False
            first.seats = seats
        for session in readers:
            session.priority = Priority.REPLAY if self._given else first.priority
            session.deadline, session.token_due = first.deadline, first.token_due
            self._add(session)
        return True

    @property
    def held_bytes(self) -> int:
        return self._merger.held_bytes

    @property
    def is_too_large(self) -> bool:
        return self.held_bytes > MAX_GROUP_BYTES

    def close(self) -> None:
        self.state = State.CLOSED
        for session in self.sessions:
            if session.state is not State.CLOSED:
                self._work.close(session)
        self.sessions.clear()

    def _readers(self, served_s: float) -> list[Session]:
        """Return a new session for each prompt that has rows left to run."""
        readers = []
        for prompt, scores in enumerate(self._choices.scores_left(self._given)):
            unopened = self._unopened[prompt]
            is_read = not scores and (self._given > 0 or len(self._prompts[prompt]) == 1)
            if self._choices.only_reads and is_read:
                self._end_empty(prompt)
            elif self._choices.only_reads:
                readers.append(self._session(unopened[0], served_s, scores))
            elif unopened:
                readers.append(self._session(unopened.pop(0), served_s, scores))
                readers[-1].seats += len(unopened)
        return readers

    def take(self, session: Session, token: int, text: bytes, finish: int, served_s: float) -> None:
        """Take a score or a token."""
        assert session.choice
        choices, number = self._choices, session.choice.number
        prompt = number // choices.n
        self._first_sent_at = self._first_sent_at or session.first_sent_at
        if finish == Finish.FAILED:
            self._failure = token, text, finish
            return
        if finish == SCORED:
            self._merger.add(number, token, text, SCORED)
            return
        if session.choice.is_reading:
            session.choice.is_reading = False
            self._cached[session.choice.first] = session.cached
        if choices.only_reads:
            if choices.scored is not None:
                self._merger.add(number, token, text, SCORED)
            self._end_empty(prompt)
            return
        self._merger.add(number, token, text, finish)
        while self._unopened[prompt]:
            follower = self._session(self._unopened[prompt].pop(0), served_s, follows=True)
            follower.copy_digests(session, len(self._prompts[prompt]))
            self._work.allocator.estimate(follower)
            follower.token_due = session.token_due
            self._add(follower)
            if session.state is not State.CLOSED:
                self._work.tenants.give_up_seat(session)

    def messages(self, now: float) -> Iterator[Tokens]:
        """The entries whose turn has come."""
        numbered = enumerate([self._failure] if self._failure else self._paced(), self._given)
        entries = [(self.id, index, *entry) for index, entry in numbered]
        self._given += len(entries)
        prefill_s = {self.id: now - (self._first_sent_at or now)}
        for at in range(0, len(entries), MESSAGE_ENTRIES):
            some = entries[at : at + MESSAGE_ENTRIES]
            cached = tuple(self._cached)
            yield Tokens(self.request.ring, some, {self.id: sum(cached)}, prefill_s, cached)

    def _paced(self) -> Iterator[Entry]:
        entries = self._merger.take()
        # Safeguard: held tokens leave at a limited pace
        while self._allowance > 0 and (entry := next(entries, None)):
            self._allowance -= ENTRY_BYTES + len(entry[1])
            yield entry

    def tick(self, passed_s: float) -> None:
        self._allowance = min(self._allowance + passed_s * BYTES_PER_S, BURST_BYTES)
        # Once one prompt has started, the others are not refused for waiting behind it.
        if any(session.attempt for session in self.sessions):
            for session in self.sessions:
                session.is_under_way = True

    def _end_empty(self, prompt: int) -> None:
        for choice in self._unopened[prompt]:
            self._merger.add(choice, 0, b"", Finish.LENGTH)

    def _session(
        self, number: int, served_s: float, scores: int = 0, *, follows: bool = False
    ) -> Session:
        choices, made = self._choices, self._made[number]
        prompt, options = self._prompts[number // choices.n], choices.options_of(number)
        tokens = prompt.tobytes() + self._answers[number].tobytes()
        if choices.only_reads:  # As in any answer, the last token's row is not needed.
            tokens, options = prompt[:-1].tobytes(), Options(1, cache_salt=options.cache_salt)
        request = replace(
            self.request,
            session=xxh3_64_intdigest(self.request.session.to_bytes(8), number + 1) >> 1 | 1,
            tokens=tokens,
            options=options,
            generated=made.tokens,
            text=made.tail,
            waited_s=0 if follows else self.request.waited_s,
        )
        tenant = self._work.tenants.named(request.tenant, request.share)
        session = Session(self.gateway, request, tenant, served_s)
        first = number - number % choices.n
        unscored = len(prompt) - 1 - scores
        session.group = self
        # Safeguard: each choice has rows of its own
        session.flags |= number << CHOICE_SHIFT
        session.choice = Choice(number, first, prompt, unscored, choices.scored or 0, not follows)
        session.is_under_way = follows or self._given > 0
        if follows:
            session.resumed = False  # Or all of them would go ahead of other tenants' prompts.
            session.priority = min(session.priority, Priority.PREEMPTED)
            session.deadline = served_s
        return session

    def _add(self, session: Session) -> None:
        # The tenant may have been new when the session was made.
        session.tenant = self._work.tenants.named(self.request.tenant, self.request.share)
        self._work.add(session)
        self.sessions.append(session)


def has_memory_for(tenant: str, groups: Collection[Group]) -> bool:
    """A tenant may open a group while it holds no more than is free, which leaves others some."""
    held = _held_by_tenant(groups)
    return held[tenant] <= max(0, MAX_RING_BYTES - held.total())


def over_memory(groups: Collection[Group]) -> Group | None:
    """Return a group that must end. On a full ring it is one of the tenant that holds most."""
    held = _held_by_tenant(groups)
    if held.total() > MAX_RING_BYTES:
        return max(groups, key=lambda each: (held[each.request.tenant], each.held_bytes))
    return next((each for each in groups if each.is_too_large), None)


def _held_by_tenant(groups: Collection[Group]) -> Counter[str]:
    held: Counter[str] = Counter()
    for group in groups:
        held[group.request.tenant] += group.held_bytes
    return held
