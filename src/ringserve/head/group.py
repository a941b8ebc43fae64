"""Runs a request of several choices as a group of sessions, which its gateway sees as one.

- Each prompt is read by its first choice. The others open once that has a token, and find the
  prompt in the prefix cache. Until then the first holds their places in the limits on sessions.
  They open a few at a time, since each has a copy of the prompt: see `effort`.
- A group is admitted, cancelled, handed over and lost as a whole.
"""

from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator

import numpy as np
from msgspec.structs import force_setattr, replace
from xxhash import xxh3_64_intdigest

from ringserve.backends.answer import Finish, Options
from ringserve.backends.choices import SCORED, Choices, Entry, Made, Merger, tokens_by_choice
from ringserve.head.effort import Effort
from ringserve.head.lending import name_lenders
from ringserve.head.session import Choice, Priority, Session, Whole
from ringserve.head.states import State
from ringserve.head.work import Work
from ringserve.protocol.sessions import Open, Tokens
from ringserve.rows import BLOCK_ROWS, CHOICE_SHIFT

MESSAGE_ENTRIES = 512
"""A choice that has been behind releases many entries at once, and a message has a limit."""
BURST_BYTES = 1 << 20
BYTES_PER_S = 4 << 20
"""The rest of them follow at this pace, or they could overfill the link to their gateway."""
ENTRY_BYTES = 32
"""About what an entry takes besides its text."""
SWAP_S = 3.0
"""After so long with no entry, choices that lack room in the cache get that of those ahead."""
MAX_GROUP_BYTES = 112 << 20
"""Well under half of the ring's, at which one resting group would shut out its tenant's others."""
MAX_RING_BYTES = 256 << 20
"""The memory of the entries that await their turn, for one group and for all. It is counted as it
fills, since `max_tokens` is often the whole context and says little of what a group will hold."""
LEAD_BYTES = 4 << 10
"""Beyond those limits, a choice rests if it holds more. Choices that keep pace hold less."""
MAX_COPIED_TOKENS = 1 << 28
"""The later choices' copies of their prompts, for all groups. They take 4 bytes each."""


class Group(Whole):
    """One request of `Choices` on this ring."""

    def __init__(self, gateway: int, request: Open, choices: Choices, work: Work) -> None:
        super().__init__(gateway, request)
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
        self._followers: deque[tuple[int, Session, list[bytes]]] = deque()
        """The choices that may open, each with its prompt's reader and the digests to share."""
        self.copied_tokens = 0 if choices.only_reads else (choices.n - 1) * sum(choices.lengths)
        self._cached = [0] * choices.count
        self._first_sent_at: float | None = None
        self._failure: Entry | None = None
        self._still_s = 0.0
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
        if not self._given:  # Otherwise the count is settled, or no row may be reused.
            name_lenders(readers)
        for session in readers:
            session.hasten(Priority.REPLAY if self._given else first.priority)
            session.deadline, session.token_due = first.deadline, first.token_due
            self._add(session)
        return True

    @property
    def held_bytes(self) -> int:
        return sum(self._merger.held_bytes)

    def limit_leads(self, served_s: float, *, ring_is_full: bool) -> None:
        """While memory is short, choices that are ahead rest until all that they hold has left."""
        is_short = ring_is_full or self.held_bytes > MAX_GROUP_BYTES
        for session in self.sessions:
            assert session.choice
            held = self._merger.held_bytes[session.choice.number]
            if session.state is State.RESTING:
                if not held:
                    session.silent_since = served_s
                    self._work.allocator.wake(session)
            elif is_short and held > LEAD_BYTES and session.state is not State.CLOSED:
                self._work.allocator.rest(session)

    def close(self) -> None:
        self.state = State.CLOSED
        for session in self.sessions:
            if session.state is not State.CLOSED:
                self._work.close(session)
        self.sessions.clear()
        self._await(-len(self._followers))
        self._followers.clear()

    @property
    def has_followers(self) -> bool:
        return bool(self._followers)

    def open_follower(self, served_s: float) -> Session:
        number, reader, digests = self._followers.popleft()
        follower = self._session(number, served_s, follows=True)
        follower.share_digests(digests, reader.digest(len(digests) - 1))
        self._work.allocator.estimate(follower)
        follower.deadline, follower.token_due = reader.deadline, reader.token_due
        self._add(follower)
        self._await(-1)
        return follower

    def _await(self, more: int) -> None:
        if more:
            tenants = self._work.tenants_for(flex=self.request.flex)
            tenants.await_choices(self._work.tenant_of(self.request), more)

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

    def take(self, session: Session, token: int, text: bytes, finish: int) -> None:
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
            self._cached[session.choice.first] = session.saved
        if choices.only_reads:
            if choices.scored is not None:
                self._merger.add(number, token, text, SCORED)
            self._end_empty(prompt)
            return
        self._merger.add(number, token, text, finish)
        if unopened := self._unopened[prompt]:
            digests = session.digests(-1, len(self._prompts[prompt]) // BLOCK_ROWS - 1)
            self._followers += ((choice, session, digests) for choice in unopened)
            self._await(len(unopened))
            unopened.clear()
            if session.state is not State.CLOSED:
                self._work.tenants_for(flex=session.is_flex).give_up_seats(session)

    def messages(self, now: float) -> Iterator[Tokens]:
        """The entries whose turn has come."""
        numbered = enumerate([self._failure] if self._failure else self._paced(), self._given)
        entries = [(self.id, index, *entry) for index, entry in numbered]
        self._given += len(entries)
        self._still_s *= not entries
        prefill_s = {self.id: now - (self._first_sent_at or now)}
        for at in range(0, len(entries), MESSAGE_ENTRIES):
            some = entries[at : at + MESSAGE_ENTRIES]
            cached = tuple(self._cached)
            yield Tokens(self.request.ring, some, {self.id: sum(cached)}, prefill_s, cached)

    def _paced(self) -> Iterator[Entry]:
        entries = self._merger.take()
        while self._allowance > 0 and (entry := next(entries, None)):
            self._allowance -= ENTRY_BYTES + len(entry[1])
            yield entry

    def tick(self, passed_s: float) -> None:
        self._allowance = min(self._allowance + passed_s * BYTES_PER_S, BURST_BYTES)
        self._still_s += passed_s
        has_tokens = self._given > self._choices.scores
        if (
            has_tokens
            and self._still_s > SWAP_S
            and self._work.allocator.swap(self.sessions, self._still_s)
        ):
            self._still_s = 0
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
        session = Session(self.gateway, request, self._work.tenant_of(request), served_s)
        force_setattr(request, "tokens", b"")  # The session has its own copy.
        first = number - number % choices.n
        unscored = len(prompt) - 1 - scores
        session.group = self
        session.flags |= number << CHOICE_SHIFT
        session.choice = Choice(
            number, first, prompt, unscored, choices.scored or 0, follows, not follows
        )
        session.is_under_way = follows or self._given > 0
        if follows:
            session.resumed = False  # Or all of them would go ahead of other tenants' prompts.
            session.hasten(min(session.priority, Priority.PREEMPTED))
        return session

    def _add(self, session: Session) -> None:
        # The tenant may have been new when the session was made.
        session.tenant = self._work.tenant_of(self.request)
        self._work.add(session)
        self.sessions.append(session)


class Followers:
    """The groups that have choices to open. Their tenants take turns."""

    def __init__(self) -> None:
        self._lines: dict[str, dict[Group, None]] = {}

    def add(self, group: Group) -> None:
        if group.has_followers:
            self._lines.setdefault(group.request.tenant, {})[group] = None

    def open_some(self, served_s: float) -> None:
        effort = Effort()
        while self._lines and not effort.is_spent:
            line = self._lines.pop(tenant := next(iter(self._lines)))
            group = next(iter(line))
            if group.has_followers:  # It has none if it was closed meanwhile.
                effort.count(group.open_follower(served_s))
            if not group.has_followers:
                del line[group]
            if line:
                self._lines[tenant] = line


def has_memory_for(tenant: str, groups: Collection[Group]) -> bool:
    """A tenant may open a group while it holds no more than is free, which leaves others some."""
    copied: Counter[str] = Counter()
    for group in groups:
        copied[group.request.tenant] += group.copied_tokens
    limits = (_held_by_tenant(groups), MAX_RING_BYTES), (copied, MAX_COPIED_TOKENS)
    return all(held[tenant] <= max(0, most - held.total()) for held, most in limits)


def is_over_memory(groups: Collection[Group]) -> bool:
    return sum(group.held_bytes for group in groups) > MAX_RING_BYTES


def _held_by_tenant(groups: Collection[Group]) -> Counter[str]:
    held: Counter[str] = Counter()
    for group in groups:
        held[group.request.tenant] += group.held_bytes
    return held
