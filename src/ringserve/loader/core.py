"""The leading loader, as a synchronous core. One instance lasts for one spell of leadership.

Events only gather news. Decisions are made in a review, which ends in one `Commit`: the log checks
the lead and appends the new entries. Everything that the review wants to say is held until
`committed`. So no command, `Current` or answer leaves before its cause is durable, or from a loader
that had been replaced when it was asked. One commit is under way at a time, and whatever happens
meanwhile shares the next. If a commit fails, drop every link and this core.

While most copy holders are away, a commit is only on the loader's disk. Unloads and moves go on,
and every other change waits until the log confirms again.

A review looks at everything, but runs only if something can have changed: see `_is_review_due`.

A leader believes only what a loader has signed, and turns away a node that has other news. It
commands nothing once a node's mark has shown that the log has lost commits: see `marks`.
"""

import math
import random
from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from ringserve import __version__
from ringserve.host.health.usual import SAMPLE_S
from ringserve.idempotency.rules import Facts
from ringserve.loader import commands
from ringserve.loader.assigner import Assigner
from ringserve.loader.deadlines import Deadlines
from ringserve.loader.failover import maintenance, moves, standbys, suspects
from ringserve.loader.fleet import UNSIGNED, Fleet, Node
from ringserve.loader.instructions import Close as Close
from ringserve.loader.instructions import Commit as Commit
from ringserve.loader.instructions import Destroyed, GiveUp, Order
from ringserve.loader.instructions import Send as Send
from ringserve.loader.journal import marks, records, recovery, runs
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.loader.rollout import amendments, drains, results, retirement, rollout
from ringserve.loader.rollout.shares import Sharing
from ringserve.loader.status import summary
from ringserve.loader.status.outlook import Outlook
from ringserve.protocol import control, operator
from ringserve.protocol.control import SILENT_S, STATUS_S
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Hello
from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.marks import Mark, next_term
from ringserve.protocol.operator import Failure, LoaderToOperator, OperatorToLoader, Progress
from ringserve.protocol.rates import Debts
from ringserve.protocol.signing import Signer
from ringserve.system.errors import RingserveError

TICK_S = 0.02
"""How often to call `tick` when there is no news."""
REVIEW_S = 0.1
"""The most time between commits, each of which also shows the standbys that the leader is alive."""
JUDGE_S = 0.001
"""At rest the judges of health pause this long for each node, up to the time between statuses."""
LISTEN_S = 2.0
QUIET_S = 0.6
"""A new leader keeps waiting for nodes while they arrive at shorter intervals than this."""
MAX_LISTEN_S = 5.0
DOUBT_S = 5.0
"""How long `status` names a node with unsigned news. It may try again after half of that."""
SNAPSHOT_ENTRIES = 2000
_CHANCE = random.SystemRandom()

FromNode = (
    control.Join | control.AgentStatus | control.GatewayStatus | control.Verified | control.Leave
)


_UNDOABLE = (
    operator.Recover
    | operator.Amend
    | operator.Replace
    | operator.Share
    | operator.Drain
    | operator.Undrain
    | operator.Slow
    | operator.KeptDetails
)
"""Requests that must not be applied twice, since a repeat could undo a later request."""
_READS = operator.GetStatus | operator.GetHistory | operator.GetLoad | operator.CheckHosts
_OF_RECOVERY = operator.GetOffer | operator.Prefetch | operator.Recover
_URGENT = operator.Unload | operator.Replace | operator.Forget
"""Changes that cannot wait for copy holders."""
_NEEDS_NO_COPY = _READS | _URGENT | operator.GetOffer | operator.Prefetch
_ANSWERED_LATER = operator.Wait | operator.Recover
_NO_COPY = Progress("the loader is waiting for most copy holders; see `ringserve status`")
_NOT_OF_LOADS = (
    "unsigned_news",
    "name_in_use",
    "gateway_silent",
    "gateway_full",
    "lease_ending",
    "api_keys_rejected",
)
"""The kinds of problem that a halted loader still reports. Its loads may be out of date."""


@dataclass
class _Request:
    message: OperatorToLoader
    arrived_at: float
    told_at: float
    deadlines: Deadlines
    begun: bool = False
    """The change has been made. Making it again could undo another open request's."""
    amended: int = 0
    """The generation of an amendment, since another load may come while it waits."""
    held_reply: LoaderToOperator | None = None
    """The reply, held back until the assignments that follow from the change are sent."""
    answered: bool = False


class Loader:
    def __init__(
        self,
        name: str,
        signer: Signer,
        state: State,
        inherited: int | None,
        now: float,
        unix_time: float,
        replayed: int = 0,
        chance: random.Random = _CHANCE,
    ) -> None:
        """`inherited` is the index of the log's last record. `replayed` counts the entries since
        the snapshot.

        With no `inherited` the log has not started, and `state` may be old. The loader then only
        unloads, forgets and shows its status, and its commits go to no log: see `repeat`.
        """
        self.out: list[Order] = []
        self.state = state
        """For reading only. Between a review and `committed`, it is ahead of the store."""
        self.ledger_problem = ""
        self.usage_problems: list[operator.Problem] = []
        self.key_problems: list[operator.Problem] = []
        self.runs_known_at = 0.0
        """Every run that began before this Unix time is in `state`. It is 0 unless `sure`."""
        self.held: operator.Problem | None = None
        """While the shell sets this, the loader commands nothing, and changes wait."""
        self.awaits_loaders = False
        """Set at the start, it listens on until `heard_loaders`."""
        self.mark: Mark | None = None
        """The signed mark of the last confirmed commit in which the loader was `sure`."""
        self._name = name
        self.has_log = inherited is not None
        self.is_of_latest_log: Callable[[], bool] = lambda: True
        """False while the shell reads a later log than `state`'s. A recovery waits for that."""
        self.signer = signer
        self._confirmed_term = 0
        self._inherited_at = state.written_at
        self._journal = Journal(state, next_term(state.term, chance), unix_time)
        self.fleet = Fleet()
        self.sharing = Sharing(signer)
        self._review = Review(self._journal, self.fleet, now)
        self._nodes = OrderedDict[int, Node]()
        """By link. The one that has been silent for longest comes first."""
        self._asking: dict[int, Node] = {}
        self._debts = Debts()
        self._recovering: tuple[RingId, ...] = ()
        self._awaited: tuple[RingId, ...] = ()
        self._requests: dict[int, _Request] = {}
        self._outlooks: dict[int, Outlook] = {}
        self.marks = marks.Marks(self._journal, chance)
        self._has_listened = False
        self._is_alone = False
        """The last commit is only on the loader's disk."""
        self._has_unconfirmed_change = False
        self._proved_at = -math.inf
        """When the last confirmed commit began."""
        self._new_names: set[str] = set()
        """Gateways whose enrolment may be unconfirmed, so that a later leader might lack it."""
        self._assigner = Assigner()
        self._beat_gap_s = 0.0
        self._beat_at = self._ticked_at = self._judged_at = now
        self._awake_s = 0.0
        """Seconds that this loader has run, so that its pauses are no node's silence."""
        self._unsnapshotted = replayed
        self._committing = False
        self._news = True
        self._is_timing = False
        self._listen_until = now
        self._listen(now)
        self._journal.write(records.TermBegan(name, self.term, inherited or 0))
        if not self.has_log:
            self.halt("most copies of its log are missing")

    def objection(self, now: float, hello: Hello) -> str | None:
        """A node's new incarnation replaces the old one only once that is silent."""
        if hello.purpose != "control" or hello.role not in ("agent", "gateway"):
            return None
        node = self.fleet.nodes[hello.role].get(hello.name)
        unsigned_at = self.fleet.unsigned.get((hello.role, hello.name))
        if not node and unsigned_at is not None and now - unsigned_at < DOUBT_S / 2:
            return f"{hello.role} {hello.name} {UNSIGNED}"
        if node and node.hello.incarnation != hello.incarnation and self._silent_s(node) < SILENT_S:
            self.fleet.rivals[hello.role, hello.name] = now
            return f"another {hello.role} named {hello.name} is running"
        return None

    def node_connected(self, now: float, link: int, hello: Hello, source: str = "") -> None:
        role: records.NodeRole = "agent" if hello.role == "agent" else "gateway"
        self._nodes[link] = Node(link, role, hello, now, source, self._awake_s)

    def peer_closed(self, hello: Hello) -> None:
        """Note that a node closed a link cleanly, which shows that its process has ended."""
        if hello.role == "agent":
            self.fleet.closed.add(hello.name)

    def disconnected(self, now: float, link: int) -> None:
        self._requests.pop(link, None)
        self._asking.pop(link, None)
        if (node := self._nodes.pop(link, None)) and node.joined:
            del self.fleet.nodes[node.role][node.hello.name]
            if node.role == "agent" and self._silent_s(node) <= SILENT_S:
                self.fleet.hung_up_at[node.name] = now
                if node.stopping:
                    self.fleet.stopped.add(node.name)
            self.fleet.rivals.pop((node.role, node.hello.name), None)
            self._news = True

    def node_said(self, now: float, link: int, message: FromNode) -> None:
        node = self._nodes.get(link)
        if node is None:
            return
        node.heard_at, node.heard_awake_s = now, self._awake_s
        self._nodes.move_to_end(link)
        if node.role == "agent":
            self.fleet.closed.discard(node.name)
        self._journal.unix_time = now + self._review.unix_offset
        if isinstance(message, control.Join):
            self._join(now, node, message)
        elif not node.joined:
            self._close(now, link)
        elif isinstance(message, control.Verified):
            for question in node.questions.values():
                if question.number == message.question:
                    question.answer = message
                    question.failed_at = now if message.error or message.unreachable else None
                    self._news = True
        elif isinstance(message, control.Leave):
            self._journal.write(records.NodeLeft(node.role, node.hello.name, stopped=True))
            self._close(now, link)
        else:
            self._news |= node.hear(message)
            self._asking[link] = node
            if isinstance(message, control.GatewayStatus):
                self._debts.raise_to(now, message.known_debts, message.rates)
                self._debts.add(now, message.new_debts, message.rates)
            if node.role == "agent" and node.has(0):
                self.fleet.caught_up.add(node.name)

    def operator_asked(self, now: float, link: int, request: OperatorToLoader) -> None:
        self._requests[link] = _Request(request, now, now, self._review.new_deadlines())
        self._news = True

    def sign_with(self, signer: Signer) -> None:
        """After a rotation, every node gets its assignment again under the new keys."""
        if signer is not self.signer:
            self.signer, self.mark = signer, None
            self._assigner, self._news = Assigner(), True
            self.sharing.signer = signer

    @property
    def wants_review(self) -> bool:
        """Whether a `tick` would run a review now."""
        return self._news and not self._committing

    def tick(self, now: float) -> None:
        self._awake_s += min(now - self._ticked_at, STATUS_S / 2)
        self._ticked_at = now
        if self._committing:
            self._apologise(now)
        elif self._news or now - self._beat_at >= REVIEW_S:
            self._decide(now)

    def committed(self, now: float, head: int | None) -> None:
        """`head` is the log's newest confirmed index, or None if this commit is not confirmed."""
        self._committing = False
        self._news |= self._is_alone != (head is None)
        self._is_alone = head is None
        mark = None
        if head is not None:
            self._confirmed_term, self._has_unconfirmed_change = self.term, False
            self._proved_at = self._beat_at
            if not self._journal.unsaved:
                self._new_names.clear()
            is_acting = self.sure and not self.listening
            self.runs_known_at = self.unix_time(self._beat_at) if is_acting else 0
            if self.sure:
                is_same = self.mark and (self.mark.term, self.mark.index) == (self.term, head)
                mark = self.mark if is_same else self.signer.mark(Mark(self.term, head))
                self.mark = mark
        for link, message in self._review.messages:
            if isinstance(message, control.Current):
                message = replace(message, mark=mark, lease_s=self._lease_s(now, link))
            elif self._is_alone and link in self._requests:
                message = self._without_copy(self._requests[link], message)
            self.out.append(Send(link, message))
        self._review.messages = []
        self._requests = {link: r for link, r in self._requests.items() if not r.answered}

    def _lease_s(self, now: float, link: int) -> float:
        node = self._nodes.get(link)
        if node is None or (self._is_alone and node.name in self._new_names):
            return 0
        return max(0, self._proved_at + LEASE_S - now)

    def _without_copy(self, request: _Request, reply: object) -> object:
        if isinstance(request.message, operator.Unload) and isinstance(reply, operator.Unloaded):
            return replace(reply, has_copy=False)
        if isinstance(request.message, _NEEDS_NO_COPY) or isinstance(reply, Failure | Progress):
            return reply
        # Safeguard: no change is reported before it is confirmed
        request.answered = False
        return _NO_COPY

    def halt(self, why: str) -> None:
        """Command nothing more until an operator runs `recover`."""
        marks.halt(self._journal, why)
        self._news = True

    def skip_numbers(self) -> None:
        """Number on from the Unix time, since a lost commit may have used the next generation."""
        self._journal.write(records.NumbersRaised(0, int(self._journal.unix_time) + 1))

    def repeat(self, events: Iterable[operator.Event]) -> None:
        """Apply the unloads and forgets that `pending.json` took before the log started.

        A forget lapses once another loader has led without it, since its node may have returned.
        """
        for event in events:
            if event.action == records.KEY_OF_FORGET:
                self._journal.write(records.ChangeBegan(int(event.detail)))
            elif event.action != "forget" or event.at > self._inherited_at:
                recovery.repeat(self._review, event)

    def heard_loaders(self, unloads: Iterable[operator.Event]) -> None:
        """Take the other loaders' `pending.json`, before any stage that they unloaded can start."""
        self.repeat(event for event in unloads if event.generation)
        self.awaits_loaders, self._news = False, True

    @property
    def term(self) -> int:
        return self._journal.term

    def unix_time(self, now: float) -> float:
        """The cluster's time. No step of this machine's clock moves it."""
        return now + self._review.unix_offset

    @property
    def sure(self) -> bool:
        """Whether the loader may act on its log. No key is bound and no period closed otherwise."""
        is_begun = self._has_listened and self._confirmed_term == self.term
        return is_begun and not (self.state.halted or self.held)

    @property
    def awaits_copies(self) -> bool:
        """Whether a later log may yet be found. Changes wait, and no halt is reported."""
        return not self.has_log or self.marks.awaits_holders(self.fleet)

    def mark_at(self, index: int) -> Mark | None:
        """For a confirmed record. There is none until this term's own first record is confirmed."""
        return self.mark and self.signer.mark(Mark(self.mark.term, index))

    def key_facts(self, now: float) -> Facts:
        state = self.state
        recovery = state.recovered_at, state.keys_waived
        return Facts(self.unix_time(now), state.tombstones, *recovery, self.sure)

    def drop_runs(self, numbers: Iterable[int]) -> None:
        """Remove runs from the journal, once the ledger needs no more of their usage logs."""
        runs.drop(self._journal, self.fleet, numbers)
        self._news |= bool(self._journal.unsaved)

    def status(self) -> operator.Status:
        status = summary.status(self._review, self._name, self._outlooks, self.ledger_problem)
        problems, of_parts = status.problems, [*self.usage_problems, *self.key_problems]
        if self.state.halted:
            kept = (problem for problem in problems if problem.kind in _NOT_OF_LOADS)
            of_log = self.fleet.store_problems
            if self.marks.awaits_holders(self.fleet) and self.has_log:
                of_log = marks.LATE_HOLDERS, *(p for p in of_log if p.kind != "copies_away")
            halted = [] if self.awaits_copies else [marks.halted(self.state)]
            problems = *halted, *of_log, *recovery.outage(self._review), *kept
            status = replace(status, loads=recovery.known_loads(self._review, status.loads))
            # A halted loader refuses to accept a gap or lost keys, so it does not ask for that.
            of_parts = [each for each in of_parts if each.kind not in ("usage_gap", "keys_awaited")]
        if self.held:
            problems = self.held, *problems
        return replace(status, problems=(*problems, *of_parts))

    def check_invariants(self) -> None:
        self.state.check_invariants()
        assert self._committing or not self._review.messages, "a message is held with no commit"
        joined = [node for node in self._nodes.values() if node.joined]
        assert len(joined) == len(self.fleet.joined()), "a name has two links, or a link no name"
        for node in joined:
            assert self.fleet.nodes[node.role][node.name] is node, f"{node} has another's link"
            assert node.name in self.state.roster(node.role), f"{node} is not in the journal"

    def _close(self, now: float, link: int) -> None:
        self.disconnected(now, link)
        self.out.append(Close(link))

    def _join(self, now: float, node: Node, join: control.Join) -> None:
        journal = self._journal
        key = (node.role, node.hello.name)
        earlier = self.fleet.nodes[node.role].get(node.hello.name)
        if earlier is not node and self.objection(now, node.hello):
            return self._close(now, node.link)
        signer = self.signer.believing_since(journal.state.heard_under.get(key, ()))
        # Safeguard: only signed news is merged
        known = join.known and signer.believed(join.known)
        if join.mark and signer.has_signed(join.mark):
            self.marks.check(join.mark, str(node))
        if join.known and known:
            # An assignment's term was confirmed, but its sequence may not have been.
            self.marks.check(Mark(known.term, 0), str(node))
            is_current = signer is self.signer or self.signer.believed(join.known) == known
            news = known if is_current else marks.only_retiring(known)
            # Safeguard: a node's tombstones are merged
            marks.merge(journal, news)
        if join.known and self._has_unsigned_news(join.known, known):
            self.fleet.unsigned[key] = now
            return self._close(now, node.link)
        if earlier and earlier is not node:
            self._close(now, earlier.link)
        if node.role == "agent":
            self.fleet.hung_up_at.pop(node.name, None)
            self.fleet.stopped.discard(node.name)
        node.joined = True
        node.known, node.has_memory = known, join.known is not None
        self._news = True
        self.fleet.nodes[node.role][node.hello.name] = node
        if key not in self.fleet.heard:
            self._listen_until = max(self._listen_until, now + QUIET_S)
        self.fleet.heard.setdefault(key, now)
        # A new machine may take over a name in DNS too, and so have the same address.
        moved = journal.state.roster(node.role).get(node.name) != join.address
        source = journal.state.sources.get(key, "")
        machine, earlier_machine = join.machine, journal.state.machines.get(node.name, "")
        is_news = moved or source != node.source or machine not in ("", earlier_machine)
        if node.role == "gateway" and is_news:
            self._new_names.add(node.name)
        is_other = node.role == "gateway" and node.hello.software != __version__
        unseals = is_other and any(live.load.is_sealed for live in journal.state.live.values())
        has_booted = join.boot not in ("", journal.state.boots.get(node.name))
        if is_news or unseals or has_booted:
            is_elsewhere = source not in ("", node.source)
            is_elsewhere |= bool(machine) and earlier_machine not in ("", machine)
            # A gateway's memory may be a copy, while the machine that had it holds a lease.
            may_be_clone = node.role == "gateway" and is_elsewhere
            stranger = may_be_clone or (join.known is None and (moved or is_elsewhere))
            facts = join.address, stranger, node.source, unseals, machine, join.boot
            journal.write(records.NodeJoined(node.role, node.name, *facts))
        runs.begin(journal, node.hello.incarnation, *key)
        return None

    def _has_unsigned_news(
        self, known: control.Assignment, signed: control.Assignment | None
    ) -> bool:
        """Whether the node's memory is ahead of the journal in a way that no signature proves."""
        held = self.state.tombstones
        bounds = [(self._journal.term, self.state.sequence)]
        bounds += [(signed.term, signed.sequence)] if signed else []
        return (known.term, known.sequence) > max(bounds) or held.merge(known.tombstones) != held

    def _listen(self, now: float) -> None:
        state = self._journal.state
        self._expected = state.nodes()
        self.listening, self._listening_since = True, now
        has_a_past = self._expected or state.halted
        self._listen_until = now + (LISTEN_S if has_a_past else QUIET_S)
        self._listen_limit = now + (MAX_LISTEN_S if has_a_past else QUIET_S)

    def _review_all(self, now: float, *, stalled: bool) -> None:
        if stalled:
            self._listen(now)
        elif self.listening:
            present = all(self._has_reported(*node) for node in self._expected)
            over = now >= min(self._listen_until, self._listen_limit)
            is_first = not (self._confirmed_term or self._is_alone)  # Its term has yet to begin.
            is_early = is_first or self.awaits_loaders
            self.listening = is_early or not (over or (present and self._expected))
        acts = self.sure and not self.listening
        self._review.begin(now, keep_deadlines=acts, keep_questions=self.listening)
        self._news = False
        if self.listening:
            for link, request in self._requests.items():
                request.deadlines.keep_only()
                self._tell(link, request, Progress("the loader is waiting for the nodes to report"))
        else:
            if not (self._has_listened or self.state.halted or self.marks.is_vouched(self.fleet)):
                self.skip_numbers()
            self._has_listened = True
            self._act() if self.sure else self._hold()
        self._is_timing = self._review.is_timing

    def _has_reported(self, role: records.NodeRole, name: str) -> bool:
        node = self.fleet.nodes[role].get(name)
        # A node that has only joined has said nothing yet of its stages and rings.
        return node is not None and node.news is not None and node.heard_at >= self._listening_since

    def _silent_s(self, node: Node) -> float:
        return self._awake_s - node.heard_awake_s

    def _decide(self, now: float) -> None:
        # Time in which this loader or its store stood still is not held against anyone.
        # A store that is always this slow has not stood still, or no timer would ever run out.
        usual_s = min(max(1.5 * self._beat_gap_s, SILENT_S / 2), SILENT_S)
        self._beat_gap_s, self._beat_at = now - self._beat_at, now
        stalled = self._beat_gap_s > usual_s and not self.listening
        while self._nodes and self._silent_s(node := next(iter(self._nodes.values()))) > SILENT_S:
            self._close(now, node.link)
        self.fleet.unsigned = {k: at for k, at in self.fleet.unsigned.items() if now - at < DOUBT_S}
        journal = self._journal
        journal.unix_time = now + self._review.unix_offset
        if stalled or self._is_review_due(now):
            self._review_all(now, stalled=stalled)
        if self.sure and not (self.listening or self._is_saving_a_change):
            self._confirm_nodes(now)
        self._unsnapshotted += len(journal.unsaved)
        snapshot = None
        if journal.unsaved and self._unsnapshotted >= SNAPSHOT_ENTRIES:
            snapshot = msgspec.msgpack.encode(journal.state)
            self._unsnapshotted = 0
        self.out.append(Commit(tuple(journal.unsaved), snapshot))
        self._news |= bool(journal.unsaved)
        journal.unsaved = []
        # Safeguard: nothing leaves until the commit
        self._committing = True

    def _act(self) -> None:
        review = self._review
        retirement.confirm(review)
        drains.watch(review)
        drains.note_idle_rings(review)
        self._judge_hosts()
        moves.advance(review)
        self._reconcile()
        for link, request in self._requests.items():
            if self._is_saving_a_change and isinstance(request.message, operator.Change):
                continue  # It must not find a load that has no rings yet.
            reconciled = self.state.sequence
            self._answer(link, request)
            if self.state.sequence != reconciled:
                self._reconcile()
        if self._is_saving_a_change:
            return  # No node hears of an intent that the reconciler has not seen.
        standbys.dismiss_unplanned(review)
        recovery.renumber_moves(review)
        runs.follow_rings(self._journal, self.fleet)
        marks.end_earlier_keys(self._journal, self.fleet, self.signer)
        # A node that proves to have its assignment already will bring no news of that.
        self._news |= bool(self._journal.unassigned) or not all(n.sent for n in self.fleet.joined())
        review.messages[:0] = self.sharing.due(review) + self._assigner.due(review, self.signer)
        self._recovering = moves.recovering(review)
        self._awaited = moves.awaited(review, self._recovering)

    def _judge_hosts(self) -> None:
        suspects.find(self._review)
        self._judged_at = self._review.now

    def _is_review_due(self, now: float) -> bool:
        """False if the last review changed nothing and set no deadline, and no news came."""
        review = self._review
        has_news = self._news or self._journal.unassigned or self._requests
        if has_news or self._is_timing or self.listening or not self.sure:
            return True
        review.now = now
        if now - self._judged_at >= min(max(SAMPLE_S, JUDGE_S * len(self._nodes)), STATUS_S):
            self._judge_hosts()
            self._is_timing = review.is_timing
        return self._is_timing or review.is_count_due

    def _confirm_nodes(self, now: float) -> None:
        unix_time, debts = self.unix_time(now), self._debts.unpaid(now)
        for node in self._asking.values():
            if node.asked_at is not None:
                rings = self._recovering if node.role == "gateway" else ()
                awaited = self._awaited if rings else ()
                owed, rates = (
                    (debts, dict(self._debts.rates)) if node.role == "gateway" else ({}, {})
                )
                current = control.Current(
                    node.asked_at, rings, unix_time, awaited=awaited, debts=owed, rates=rates
                )
                self._review.messages.append((node.link, current))
                node.asked_at = None
        self._asking.clear()

    @property
    def _is_saving_a_change(self) -> bool:
        """Whether an operator's change awaits its commit. The next review acts on it."""
        return self._has_unconfirmed_change and not self._is_alone

    def _reconcile(self) -> None:
        # Safeguard: a change that may yet be lost starts and stops nothing
        if self._has_unconfirmed_change:
            return
        self._outlooks = rollout.advance(self._review)
        drains.advance(self._review)

    def _hold(self) -> None:
        """Review while halted: send no assignments, but only tombstones, which hold on any log."""
        for link, request in self._requests.items():
            self._answer(link, request)
        retired = self.state.tombstones.generations
        for node in self.fleet.joined():
            if node.asked_at is not None or node.told_retired != retired:
                news = retired if node.told_retired != retired else ()
                node.told_retired, node.asked_at = retired, None
                self._review.messages.append((node.link, control.Hold(self.signer.notices(news))))

    def _answer(self, link: int, request: _Request) -> None:
        sequence = self.state.sequence
        self._review.request, self._review.asked_at = request.deadlines, request.arrived_at
        try:
            reply = request.held_reply or self._carry_out(link, request)
        except RingserveError as error:
            reply = Failure(str(error))
        if self.state.sequence != sequence and not isinstance(request.message, _URGENT):
            self._has_unconfirmed_change = True
            if not isinstance(reply, Progress):
                request.held_reply, reply = reply, Progress("")
        self._tell(link, request, reply)

    def _tell(self, link: int, request: _Request, reply: LoaderToOperator) -> None:
        now = self._beat_at
        if not isinstance(reply, Progress):
            request.answered = True
        elif now - request.told_at < STATUS_S / 2:
            return
        else:
            request.told_at = now
        self._review.messages.append((link, reply))

    def _apologise(self, now: float) -> None:
        for link, request in self._requests.items():
            if now - max(request.told_at, self._beat_at) >= STATUS_S:
                request.told_at = now
                self.out.append(Send(link, Progress("the loader is waiting for its store")))

    def _carry_out(self, link: int, request: _Request) -> LoaderToOperator:
        message = request.message
        change_id = message.change_id if isinstance(message, _UNDOABLE) else 0
        begun = request.begun or change_id in self.state.changes
        if isinstance(message, operator.Forget):
            return self._forget(message)
        if not (self.sure or isinstance(message, _READS | _OF_RECOVERY)):
            return self._handle_unsure(message)
        if (
            isinstance(message, operator.GetOffer | operator.Recover)
            and not self.is_of_latest_log()
        ):
            return Progress("the loader is reading the latest log in reach")
        if isinstance(message, operator.Recover) and not (self.has_log or begun):
            recovery.check(self._review, message)
            self.out.append(GiveUp())
            return Progress("")  # The command asks again, of the loader that then starts.
        # A halted loader gives no node a copy, so a recovery cannot wait for one before it begins.
        if self._is_alone and not isinstance(message, _NEEDS_NO_COPY | _ANSWERED_LATER):
            return _NO_COPY
        amended = request.amended or self.state.changes.get(change_id, 0)
        if isinstance(message, operator.Amend) and not begun:
            if progress := amendments.verify_folder(self._review, message, link):
                return progress
            amended = amendments.amended(self.state, message.plan).generation
        request.amended = amended
        reply = self._handle(link, message, begun)
        request.begun = True
        if change_id and not begun:
            self._journal.write(records.ChangeBegan(change_id, amended))
        return reply

    def _forget(self, request: operator.Forget) -> operator.Done:
        """A repeat changes nothing, since the node may have returned with the only copy."""
        if request.change_id in self.state.changes:
            return operator.Done()
        forget = maintenance.forget if self.sure and not self._is_alone else recovery.forget
        done = forget(self._review, request)
        self.out.append(Destroyed(request.role, request.name))
        if request.change_id:
            self._journal.write(records.ChangeBegan(request.change_id, forgets=True))
        return done

    def _handle_unsure(self, request: OperatorToLoader) -> LoaderToOperator:
        if isinstance(request, operator.Unload):
            return recovery.unload(self._review, request)
        if self.state.halted and not self.awaits_copies:
            return Failure(marks.halted(self.state).text)
        return Progress(self.held.text) if self.held else _NO_COPY

    def _recover(self, request: operator.Recover, begun: bool) -> operator.Done | Progress:
        if begun:
            return operator.Done()
        recovery.recover(self._review, request, self._name, self.marks.term_of_recovery())
        for node in self.fleet.joined():
            node.sent, node.first_sent = None, 0
        self._assigner = Assigner()
        return Progress("")  # The answer leaves with the first assignments.

    def _handle(self, link: int, request: OperatorToLoader, begun: bool) -> LoaderToOperator:
        if isinstance(request, operator.Recover):
            return self._recover(request, begun)
        if isinstance(request, operator.Prefetch):
            return self.sharing.prefetch(self._review, request, link)
        if isinstance(request, operator.GetStatus):
            return self.status()
        if isinstance(request, operator.Wait):
            return results.wait(self._review, request, self._outlooks)
        return commands.handle(self._review, request, link, begun, self._requests[link].amended)
