"""Whether the store has lost commits. Nothing is inferred: a mark is in its history, or is not.

The journal records where each term began, and how many commits the keys and the ledger held when
that term first opened them. A mark is in the history if its term is there, and no count of it lies
beyond where a later term began. Terms have random low bits, so two stores that went on from one
copy share no later term, however far either grows.

Marks prove nothing about commits that no node in contact remembers. So where the store's `Origin`
leaves room for such commits, the loader takes precautions that are harmless on a sound store.
"""

import random
from collections.abc import Iterator
from typing import Literal, get_args

from ringserve.loader import records
from ringserve.loader.fleet import Fleet, Node
from ringserve.loader.journal import Journal
from ringserve.loader.records import NodeRole
from ringserve.loader.review import listed
from ringserve.loader.state import State
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.marks import TERM_STEP, Mark, Part, next_term
from ringserve.protocol.operator import Event, Problem

PARTS: tuple[Part, ...] = get_args(Part)
NAMES = {"journal": "journal", "keys": "key store", "ledger": "ledger"}

Origin = Literal["same", "restarted", "copied"]
"""What has become of the store since a loader was last sure of it. A snapshot of a whole disk looks
like a restart of its machine or server."""


def is_forgiven(state: State, mark: Mark) -> bool:
    return bool(state.recoveries) and mark.term < state.terms[0].term


def lacking(state: State, mark: Mark) -> str:
    """The part of the store whose history does not have the mark, or empty text."""
    if is_forgiven(state, mark):
        return ""
    # Terms from before marks existed have no random bits, and the journal does not list them.
    is_unlisted = mark.term < TERM_STEP
    if not is_unlisted and all(each.term != mark.term for each in state.terms):
        return "journal"
    later = [each for each in state.terms if each.term > mark.term]
    if mark.journal > (later[0].sequence - 1 if later else state.sequence):
        return "journal"
    for part in PARTS:
        if any(getattr(mark, part) > each.counts[part] for each in later if part in each.counts):
            return part
    return ""


class Marks:
    """One leader's check of its store."""

    def __init__(self, journal: Journal, fleet: Fleet) -> None:
        self._journal = journal
        self._fleet = fleet
        self._enrolled = set(journal.state.nodes())
        self._stopped = set(journal.state.gateways_stopped)
        """Gateways that left in good order. None is awaited, but each counts if it shows a mark."""
        self._counts: dict[Part, int] = {}
        """What each part last said that it holds. A part that cannot be opened says nothing."""
        self._owed: dict[Part, int] = {
            part: max((each.counts.get(part, 0) for each in journal.state.terms), default=0)
            for part in PARTS
        }
        """The most that each part is known to have held."""
        self._seen_by = dict.fromkeys(PARTS, "a loader")
        self._highest_term = 0
        self._lost: dict[str, tuple[int, int]] = {}
        """The term and sequence of the last lost entry that each witness has seen."""
        self._earlier_runs = set(journal.state.runs)
        self._unverified: dict[tuple[NodeRole, str], Mark] = {}
        self._could_prove: set[tuple[NodeRole, str]] = set()
        self.said_retired: dict[tuple[NodeRole, str], Tombstones] = {}
        """What `weigh_news` was told. It retires nothing, but `recover` does not go against it."""
        self.origin: Origin = "same"
        self.missed_rotations = False
        """The store is from before two rotations, so no witness of a loss could prove it."""
        self.chance: random.Random = random.SystemRandom()
        """For the term of a recovery. The simulator seeds it."""

    def newest(self) -> Mark:
        """It may be signed and sent once the journal's next commit has succeeded."""
        journal = self._journal
        return Mark(journal.term, journal.state.sequence, self._owed["keys"], self._owed["ledger"])

    def check(self, mark: Mark, who: str) -> None:
        """Take a mark that a loader has signed."""
        state = self._journal.state
        self._highest_term = max(self._highest_term, mark.term)
        if part := lacking(state, mark):
            if part == "journal":
                self._lost[who] = max(self._lost.get(who, (0, 0)), (mark.term, mark.journal))
            self._halt(part, who)
        elif not is_forgiven(state, mark):
            for part in PARTS:
                self._owe(part, getattr(mark, part), who)

    def weigh(self, mark: Mark, node: tuple[NodeRole, str], *, is_renewed: bool) -> None:
        """Take a mark that may be forged, or signed with a key that rotations have since dropped.

        It is one node's word, so it counts as that node's vote for the store or against it. A
        node that is `Renewed` could prove a loss, and so gets no vote against the store.
        """
        if node in self._enrolled and node not in self._fleet.heard:
            self._unverified[node] = mark
            if is_renewed:
                self._could_prove.add(node)
            self._count_doubters()

    def weigh_news(self, known: Assignment, node: tuple[NodeRole, str]) -> None:
        """Take a memory that cannot be verified, and for which its node is turned away."""
        if self.missed_rotations and node in self._enrolled and node not in self._fleet.heard:
            self._halt("journal", " ".join(node))
            self.said_retired[node] = known.tombstones

    def _count_doubters(self) -> None:
        parts = {node: lacking(self._journal.state, m) for node, m in self._unverified.items()}
        doubters = sorted(node for node in parts.keys() - self._could_prove if parts[node])
        is_suspect = self.origin == "copied" or self.missed_rotations
        if doubters and (is_suspect or 2 * len(doubters) >= len(self._enrolled)):
            self._halt(parts[doubters[0]], " ".join(doubters[0]))

    def counted(self, part: Part, commits: int) -> None:
        if part not in self._counts:
            self._journal.write(records.Counted(part, commits))
            self._count_doubters()
        self._counts[part] = commits
        self._owe(part, commits, "a loader")

    def hosts_know_more(self) -> bool:
        """Whether the journal has lost entries that no gateway in contact has heard of."""
        heard = [self._lost.get(str(node), (0, 0)) for node in self._fleet.gateways.values()]
        return max(self._lost.values(), default=(0, 0)) > max(heard, default=(0, 0))

    def term_of_recovery(self) -> int:
        journal = self._journal
        passed = max(journal.term, self._highest_term, int(journal.unix_time) * TERM_STEP)
        return next_term(passed, self.chance)

    def begin_again(self) -> None:
        """After a recovery, the parts owe only what they hold."""
        self._enrolled, self._unverified, self.said_retired = set(), {}, {}
        self._owed = {part: self._counts.get(part, 0) for part in PARTS}
        for part, commits in self._counts.items():
            self._journal.write(records.Counted(part, commits))

    def awaited(self) -> list[str]:
        """The nodes that have not joined, unless most have presented marks and it is no copy."""
        heard = self._fleet.heard
        back = (n for n in heard if heard[n] and n[0] == "gateway" and n[1] in self._stopped)
        enrolled = self._enrolled.union(back).intersection(self._journal.state.nodes())
        agree = {n for n, m in self._unverified.items() if not lacking(self._journal.state, m)}
        shown = sum(heard.get(node, False) or node in agree for node in enrolled)
        if 2 * shown > len(enrolled) and self.origin != "copied":
            return []
        return [f"{role} {name}" for role, name in sorted(enrolled - heard.keys())]

    def skip_doubtful_numbers(self) -> None:
        """Call it once no node is awaited. Every disk may have gone back with the store's."""
        journal = self._journal
        ran_on = any(map(self._has_run_on, self._fleet.joined()))
        is_doubtful = self.origin == "copied" or (self.origin == "restarted" and not ran_on)
        if is_doubtful and not journal.state.halted:
            journal.write(records.NumbersRaised(0, int(journal.unix_time) + 1))

    def _has_run_on(self, node: Node) -> bool:
        """A loader that is in doubt journals a process too, but gives it no assignment."""
        run = node.hello.incarnation
        joined_at = self._journal.state.runs_joined_at.get(run, 0)
        return run in self._earlier_runs and bool(node.known and node.known.sequence >= joined_at)

    def waiting(self) -> Problem:
        who = "all" if self.origin == "copied" else "most"
        return Problem(
            "awaiting_marks",
            f"the loader starts and moves nothing until {who} nodes have shown that its store is "
            f"not an old copy: it waits for {listed('node', self.awaited())}; forget those that "
            "are gone for good",
        )

    def _owe(self, part: Part, commits: int, who: str) -> None:
        is_first_witness = commits == self._owed[part] and self._seen_by[part] == "a loader"
        if commits > self._owed[part] or is_first_witness:
            self._owed[part], self._seen_by[part] = commits, who
        if part in self._counts and self._counts[part] < self._owed[part]:
            self._halt(part, self._seen_by[part])

    def _halt(self, part: str, who: str) -> None:
        journal = self._journal
        if not journal.state.halted:
            why = f"the {NAMES[part]} lacks commits that {who} has seen"
            for record in halt(why, journal.unix_time):
                journal.write(record)


def halt(why: str, unix_time: float) -> Iterator[records.Record]:
    yield records.Halted(why)
    yield records.Noted(Event(unix_time, "halt", detail=why))


def halt_a_copy(loader: str, term: int, why: str, unix_time: float) -> Iterator[records.Record]:
    """The term begins first, or the halt would pass for entries of the last one that were lost."""
    yield records.TermBegan(loader, term)
    yield from halt(why, unix_time)


def halted(state: State) -> Problem:
    return Problem(
        "halted",
        f"the loader is halted, since {state.halted}: what runs serves on, but nothing starts or "
        "moves until you run `ringserve recover`",
    )
