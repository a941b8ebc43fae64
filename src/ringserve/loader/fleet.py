"""The connected nodes' last reports. None is journaled: nodes report again after a crash."""

import math
from collections import Counter
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from functools import lru_cache

from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.records import NodeRole
from ringserve.protocol.control import (
    AgentStatus,
    Assignment,
    Fetching,
    GatewayStatus,
    Staged,
    StageStatus,
    Trial,
    Unreachable,
    Verified,
)
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Hello
from ringserve.protocol.health import Neighbour
from ringserve.protocol.operator import Problem
from ringserve.protocol.sessions import RingReport
from ringserve.protocol.weights import Shares

CLEAR_MEMORY = (
    "delete its assignment.json and any /dev/shm/ringserve-memo-*-NAME, and start it 70 s later"
)
"""The wait outlasts the memo that an agent's keeper holds, which would restore the memory."""
UNSIGNED = (
    "remembers changes that the journal lacks, and that this loader's keys did not sign; if its "
    f"credential was stolen, rotate, and otherwise stop it, {CLEAR_MEMORY}"
)

_NO_AGENT, _NO_GATEWAY = AgentStatus(0, 0, (), ()), GatewayStatus(0, 0)
_shared_set = lru_cache(maxsize=4)(frozenset[RingId])
"""Most gateways name the same rings, and each ring is looked for in every gateway's set."""


@dataclass
class Question:
    number: int
    answer: Verified | None = None
    failed_at: float | None = None
    """When the node answered with an error. None again once the question has been repeated."""


@dataclass(frozen=True)
class StandbyFailure:
    at: float
    error: str
    link: tuple[str, str] | None = None
    """The host that dials and the host that it dials, if that link is what failed."""


@dataclass
class Node:
    link: int
    role: NodeRole
    hello: Hello
    heard_at: float
    source: str = ""
    """The IP address that it dialled from."""
    heard_awake_s: float = 0
    """`heard_at`, on a clock that leaves out the loader's own stalls."""
    joined: bool = False
    has_memory: bool = False
    """It joined with an assignment, whether signed or not."""
    news: object = None
    """The parts of its last status that decisions use. A change in them triggers a review."""
    known: Assignment | None = None
    """Its assignment: the signed part of the one it joined with, or the last one sent since."""
    told_retired: tuple[tuple[int, int], ...] = ()
    """The generations in the last `Hold`."""
    sent: Assignment | None = None
    first_sent: int = 0
    """The first sequence sent on this link. A lower one might come from another journal."""
    compared_at: int = 0
    """Up to this entry, nothing has changed for the node since `sent`."""
    sequence: int = 0
    asked_at: float | None = None
    """The newest status that has no `Current` yet."""
    as_agent: AgentStatus = _NO_AGENT
    as_gateway: GatewayStatus = _NO_GATEWAY
    """Its last status. The other role's stays blank, and the fields below index parts of it."""
    stages: dict[tuple[RingId, int], StageStatus] = field(default_factory=dict)
    reports: dict[RingId, RingReport] = field(default_factory=dict)
    stopping: bool = False
    neighbours: dict[str, Neighbour] = field(default_factory=dict)
    staged: dict[int, Staged] = field(default_factory=dict)
    fetching: dict[int, Fetching] = field(default_factory=dict)
    """Both are by generation."""
    shares: Shares = field(default_factory=Shares)
    """The shares of weights that it was last told to fetch."""
    fetched: dict[int, tuple[int, float]] = field(default_factory=dict)
    """By generation: the most bytes that the present fetch has had, and when it last grew."""
    needed: frozenset[RingId] = frozenset()
    healthy: frozenset[RingId] = frozenset()
    trials: dict[RingId, Trial] = field(default_factory=dict)
    unreachable: tuple[Unreachable, ...] = ()
    questions: dict[Hashable, Question] = field(default_factory=dict)
    """By their purpose."""
    standby_failures: dict[int, StandbyFailure] = field(default_factory=dict)
    """By generation."""
    failed_proofs: int = 0
    unproven: str = ""
    """Why this host, which was given up, last failed to prove itself."""

    @property
    def name(self) -> str:
        return self.hello.name

    def __str__(self) -> str:
        return f"{'host' if self.role == 'agent' else self.role} {self.name}"

    def has_fetched(self, generation: int) -> bool:
        report = self.fetching.get(generation)
        return report is not None and report.done_bytes == report.total_bytes

    @property
    def fetching_news(self) -> object:
        return [
            (g, each.done_bytes == each.total_bytes, each.has_folder, bool(each.error))
            for g, each in self.fetching.items()
        ]

    def _note_fetches(self) -> None:
        before, self.fetched = self.fetched, {}
        for generation, report in self.fetching.items():
            most, at = before.get(generation, (0, -math.inf))
            if self.has_fetched(generation):
                most = 0
            elif report.done_bytes > most:
                most, at = report.done_bytes, self.heard_at
            self.fetched[generation] = most, at

    def failed_dial(self, host: str) -> Unreachable | None:
        return next((failed for failed in self.unreachable if failed.host == host), None)

    def has(self, sequence: int) -> bool:
        """Whether an assignment at least as new as that entry is in force."""
        if self.sent is None:
            return False
        if sequence <= self.compared_at:
            sequence = min(sequence, self.sent.sequence)
        return self.sequence >= max(sequence, self.first_sent)

    def hear(self, status: AgentStatus | GatewayStatus) -> bool:
        """Take in a status, and say whether it could change a decision."""
        self.sequence = status.sequence
        self.asked_at = status.asked_at
        if isinstance(status, AgentStatus):
            self.as_agent = status
            self.stages = {(stage.ring, stage.index): stage for stage in status.stages}
            self.reports = {report.ring: report for report in status.rings}
            self.stopping |= status.stopping
            self.neighbours = {each.host: each for each in status.neighbours}
            self.staged = {each.generation: each for each in status.staged}
        else:
            self.as_gateway = status
            self.needed = frozenset(status.needed)
            self.healthy = _shared_set(status.healthy)
            self.trials = {trial.ring: trial for trial in status.trials}
        self.unreachable = status.unreachable
        self.fetching = {each.generation: each for each in status.fetching}
        self._note_fetches()
        before, self.news = self.news, self._news()
        return self.news != before

    def _news(self) -> object:
        states = [(at, stage.state) for at, stage in self.stages.items()]
        health = [(at, report.healthy, report.drained) for at, report in self.reports.items()]
        heard = [each.state for each in self.neighbours.values()]
        of_agent = states, health, heard, self.staged, self.as_agent.problem
        of_gateway = self.needed, self.as_gateway.unready, self.trials, self.healthy
        return self.sequence, self.fetching_news, of_agent, of_gateway


class Fleet:
    def __init__(self) -> None:
        self.nodes: dict[NodeRole, dict[str, Node]] = {"agent": {}, "gateway": {}}
        self.agents = self.nodes["agent"]
        self.gateways = self.nodes["gateway"]
        self.heard: dict[tuple[NodeRole, str], float] = {}
        """When each node first joined this leader, in that order."""
        self.caught_up: set[str] = set()
        """Hosts that have confirmed an assignment of this term. Others may run unknown stages."""
        self.rivals: dict[tuple[NodeRole, str], float] = {}
        """When a second process last asked for a name that is in use."""
        self.unsigned: dict[tuple[NodeRole, str], float] = {}
        """When a node was lately turned away for news that no loader had signed."""
        self.hung_up_at: dict[str, float] = {}
        """Silent hosts that closed their link. A paused or cut-off host does not do that."""
        self.closed: set[str] = set()
        """Hosts that have closed a link, and not reset it, since they last spoke. A firewall only
        resets. So does a process that ends with data unread, but hardly on all its links."""
        self.stopped: set[str] = set()
        """Hosts whose last agent said that it was ending its stages. A crash says nothing."""
        self.times_given_up: Counter[str] = Counter()
        self.store_problems: tuple[Problem, ...] = ()
        self.holders: tuple[str, ...] = ()
        self.doubted_holders: set[str] = set()
        self.latest_log: tuple[int, ...] = ()
        """The rank of the latest log in reach, while copies are awaited."""
        self.awaited_copies: tuple[str, ...] = ()
        """The shell copies these four from the store before each tick."""

    def joined(self) -> list[Node]:
        return [*self.agents.values(), *self.gateways.values()]

    def silent(self, hosts: Iterable[str]) -> list[str]:
        return [host for host in hosts if host not in self.agents]

    def report(self, ring: LiveRing) -> RingReport | None:
        head = self.agents.get(ring.ring.head)
        return head.reports.get(ring.id) if head else None

    def healthy(self, ring: LiveRing) -> bool:
        report = self.report(ring)
        return bool(report and report.healthy)

    def stages(self, ring: LiveRing) -> list[StageStatus | None]:
        return [
            agent.stages.get((ring.id, index)) if (agent := self.agents.get(stage.host)) else None
            for index, stage in enumerate(ring.ring.stages)
        ]

    def incoming_stages(self, ring: LiveRing) -> list[tuple[str, StageStatus | None]]:
        """Each stage that the move under way gives a new host, as that host reports it."""
        found = []
        for index, host in enumerate(ring.move.hosts if ring.move else ()):
            if host != ring.ring.stages[index].host:
                agent = self.agents.get(host)
                found.append((host, agent.stages.get((ring.next_id, index)) if agent else None))
        return found

    def gateways_behind(self, sequence: int) -> list[str]:
        return [name for name, gateway in self.gateways.items() if not gateway.has(sequence)]
