"""The head of one ring: it opens epochs, takes sessions, and turns results into tokens.

- A heartbeat that finds every stage and link up opens an epoch. Probes then go round, and a later
  heartbeat surveys the stages' caches and must show that nothing was lost meanwhile. Only then do
  sessions' rows leave.
- Any loss ends only the epoch. Sessions rewind and go on, and gateways see just a pause.
- If the survey finds that blocks are gone, the sessions end too, and their gateways replay them,
  here or on another ring. Whatever the stages still hold is the new prefix cache.
- A lapsed lease loses nothing, and makes no prompt overdue.
- The head judges each token before the next row starts, so no row runs past an answer's end.
"""

import dataclasses
import heapq
import math
from collections import OrderedDict, defaultdict
from dataclasses import dataclass
from operator import attrgetter

from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.backends.interface import Token
from ringserve.head import closing, survey
from ringserve.head.admission import Admission
from ringserve.head.capacity import Capacity
from ringserve.head.epoch import Epoch, Flight
from ringserve.head.mirroring import Mirror, Room
from ringserve.head.schedule.capacity import Use, use
from ringserve.head.schedule.costs import RingCosts
from ringserve.head.schedule.planner import Planner, Rate, Workload
from ringserve.head.session import Priority, Session
from ringserve.head.tables import rows_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.mirror import Copy
from ringserve.protocol.plan.schema import Limits, Ring
from ringserve.protocol.ring import (
    MAX_BATCHES_IN_FLIGHT,
    MAX_CLAIMS,
    Alarm,
    Batch,
    Claim,
    Heartbeat,
    HeartbeatId,
    Lane,
    Returned,
)
from ringserve.protocol.sessions import (
    Cancel,
    Ended,
    HeadToGateway,
    Open,
    Progress,
    RingReport,
    Tokens,
)
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS, blocks_for, cache_blocks

IDLE_PROBE_S = 3.0
"""An idle ring is probed this often, so that a hung or slow stage shows before a request comes."""
SLOW_PROBE_S = 0.5
GRACE_S = 0.75
"""How long a ring with no epoch still counts as serving. A link that was reset is back sooner, and
gateways would otherwise move every stream to a ring that lacks its cache."""
ANSWERED_S = 0.35
"""With no heartbeat back for this long, some host is down, and not only a stage."""
LOST_BATCHES_S = 5.0
"""However low `hung_s` is, heartbeats get this long to find that some stage has the batches."""
PROGRESS_S = 1.0
RECENT_CONVERSATIONS = 4096
MOST_LEAD_S = 1.2
"""How far ahead of the inter-token target, or behind it, a stream is counted. The most urgent go
first, so a wider range would leave some streams silent for long."""


@dataclass(slots=True)
class _Residence:
    """All that the head loses with the stages' KV caches."""

    work: Work
    admission: Admission
    mirror: Mirror
    conversations: OrderedDict[int, int]
    """The rows of the most recent ones, by key."""
    costs: RingCosts | None = None
    """None until the stages have been timed."""


@dataclass(slots=True)
class _Totals:
    refused: int = 0
    finished: int = 0
    late: int = 0
    preempted: int = 0
    """In caches that have since been lost."""
    decode_tokens: int = 0
    rows_done: int = 0


class Head:
    def __init__(
        self, ring_id: RingId, ring: Ring, limits: Limits, incarnation: int, row_bytes: int = 0
    ) -> None:
        self._row_bytes = row_bytes
        self.id = ring_id
        self.limits = limits
        self.retiring = False
        """The loader has set the ring to drain."""
        self.closing = closing.Closing()
        self.out: list[tuple[int, HeadToGateway]] = []
        """Messages for gateways, by the number of the gateway's link."""
        self.notes: list[str] = []
        """For the log."""
        self.epoch: Epoch | None = None
        self.wants_heartbeat = False
        """Progress waits for a heartbeat, so the next tick is too late."""
        self._layers = [len(stage.layers) for stage in ring.stages]
        self._relayed = ring.second_recorder not in (None, ring.head)
        self._incarnation = incarnation
        self._residence: _Residence | None = None
        self._handed_over = False
        self._last_epoch = 0
        self._heartbeats = 0
        self._stale_heartbeats = 0
        """Those up to this one left before the last change, and say nothing about it."""
        self._answered_at = -math.inf
        """When a heartbeat last returned."""
        self._returned_tables: list[bytes] = []
        self._served_s = 0.0
        """A clock that stops while the ring does, so that a pause makes no prompt overdue."""
        self._quiet_s = 0.0
        """Served time since a batch was last seen to move."""
        self._grace_s = 0.0
        self._trip_s = 0.0
        self._totals = _Totals()
        self._tokens = Rate()
        self._prompt_rows = Rate()
        self._progress_at = 0.0
        self._progress_rows = 0
        self._new_conversations: dict[int, int] = {}

    @property
    def work(self) -> Work | None:
        return self._residence.work if self._residence else None

    @property
    def serving(self) -> bool:
        """Whether it takes sessions. It is healthy if it also has a lease."""
        return self._grace_s > 0

    @property
    def idle(self) -> bool:
        return bool(self.epoch and self.epoch.costs and not self.epoch.work.sessions)

    # Epochs

    def next_heartbeat(self) -> HeartbeatId:
        self._heartbeats += 1
        self.wants_heartbeat = False
        return self._incarnation, self._heartbeats

    @property
    def wants_survey(self) -> bool:
        """Once the probes are back, no batch of an earlier epoch can still change a cache."""
        epoch = self.epoch
        # Safeguard: no session's rows go before the probes are back
        return epoch is not None and not epoch.costs and not (epoch.probes or epoch.in_flight)

    def heartbeat_returned(
        self, heartbeat: Heartbeat, now: float, stamps: survey.Stamps = survey.NO_STAMPS
    ) -> None:
        """`stamps` are the first stage's, if the heartbeat has a survey."""
        self._answered_at = now
        if heartbeat.copy and self._residence:
            self._residence.mirror.answered(heartbeat.copy)
        # Safeguard: a heartbeat from before a loss opens nothing
        if heartbeat.id[1] <= self._stale_heartbeats:
            return
        epoch = self.epoch
        if epoch is None:
            # Safeguard: only a ready ring gets an epoch
            if heartbeat.ready and not self._handed_over:
                self._open_epoch(heartbeat)
        elif (
            # Safeguard: a heartbeat that is not ready closes the epoch
            not heartbeat.ready
            # Safeguard: the heartbeats' flight fingerprint
            or heartbeat.flight_fingerprint != epoch.fingerprint
            # Safeguard: a rival head may have written to the cache
            or heartbeat.highest_epoch > epoch.number
        ):
            self._close_epoch()
        else:
            if heartbeat.busy:
                self._quiet_s = 0
            if epoch.costs:
                self._serve(epoch, heartbeat)
            # Safeguard: a new head waits to hear what the old one keeps
            elif heartbeat.survey is not None and heartbeat.taken is not None:
                self._take_survey(epoch, heartbeat, survey.agreed(heartbeat.survey, stamps))
                self._serve(epoch, heartbeat)

    def _take_survey(self, epoch: Epoch, heartbeat: Heartbeat, stamps: survey.Stamps) -> None:
        assert self._residence and heartbeat.taken is not None
        cache = epoch.work.cache
        fits = blocks_for(PROBE_ROWS) + cache.whole_size <= heartbeat.blocks
        # Safeguard: sessions go on only if the stages still hold their blocks
        if self._residence.costs and fits and cache.is_among(stamps):
            self.notes.append("the cache is whole, so the sessions go on")
            return
        self._end_residence()
        epoch.work = self._begin_residence(heartbeat)
        epoch.work.avoid(heartbeat.taken)
        rows = epoch.work.cache.restore(stamps) * BLOCK_ROWS
        self.notes.append(f"starting from the {rows:,} cached rows that every stage holds")

    def _serve(self, epoch: Epoch, heartbeat: Heartbeat) -> None:
        """Take a heartbeat of a surveyed epoch, which shows no loss."""
        residence = self._residence
        assert residence
        if heartbeat.taken is not None:
            residence.work.avoid(heartbeat.taken)
            residence.work.predecessor_claims = heartbeat.drainers
        if self._handed_over and heartbeat.may_keep is not None:
            residence.work.give_way(heartbeat.may_keep)
            self._make_room(residence.work)
        self._take_costs(residence, heartbeat)
        epoch.costs = residence.costs
        epoch.limits = self.limits
        epoch.retiring = self.retiring
        self._grace_s = GRACE_S

    def _take_costs(self, residence: _Residence, heartbeat: Heartbeat) -> None:
        costs = RingCosts(heartbeat.stage_costs(), self._layers)
        if residence.costs is None:  # Sessions may come before the timetable has planned a round.
            plan = Planner().plan(costs, self.limits, Workload(), 0)
            residence.work.capacity = Capacity.of(plan, 0)
        residence.costs = costs

    def _open_epoch(self, heartbeat: Heartbeat) -> None:
        # Safeguard: a new epoch is above all others
        count = (max(heartbeat.highest_epoch, self._last_epoch) >> 32) + 1
        # The low bits keep two incarnations of this head from ever opening the same epoch.
        # Safeguard: two heads never open the same epoch
        number = self._last_epoch = count << 32 | self._incarnation & 0xFFFF_FFFF
        work = self.work or self._begin_residence(heartbeat)
        timed = all(cost.row_s for cost in heartbeat.stage_costs())
        self.epoch = Epoch(self.id, number, heartbeat.flight_fingerprint, work, timed=timed)
        self._quiet_s = 0

    def _begin_residence(self, heartbeat: Heartbeat) -> Work:
        # Safeguard: the cache fits every stage
        work = Work(min(heartbeat.blocks, cache_blocks(self.limits.cache_rows)))
        admission = Admission(work, self._served_s)
        self._residence = _Residence(work, admission, Mirror(work.cache), OrderedDict())
        return work

    def _end_residence(self) -> None:
        if work := self.work:
            self._totals.preempted += work.preemptions
            work.part()
            for session in work.sessions.values():
                self._send_back(session)
        self._residence = None
        self._new_conversations.clear()

    def alarm(self, alarm: Alarm, now: float) -> None:
        # Safeguard: an alarm's epoch
        if self.epoch and self.epoch.number == alarm.epoch:
            self._close_epoch()
        # It may also be the news that a link or a stage is back.
        self.wants_heartbeat |= self.epoch is None and not self._handed_over

    def _close_epoch(self) -> None:
        if self._handed_over:
            self.close()
        if epoch := self.epoch:
            # Safeguard: sessions whose rows are lost are rewound
            epoch.work.rewind_all(epoch.sessions)
            epoch.work.make_room()
            if not epoch.costs:
                self._grace_s -= GRACE_S / 3  # Or a link that keeps breaking would look sound.
        self.epoch = None
        self._await_heartbeat()

    def close(self) -> None:
        """End all sessions, because this head's placement is over."""
        self._end_residence()
        self.epoch = None
        self._grace_s = 0
        self._await_heartbeat()

    def _send_back(self, session: Session) -> None:
        # Safeguard: a lost cache's sessions are told
        self.out.append((session.gateway, Ended(self.id, session.id, "lost")))

    def _await_heartbeat(self) -> None:
        self._stale_heartbeats = self._heartbeats
        self.wants_heartbeat = not self._handed_over

    def copy_order(self, now: float) -> Copy | None:
        """What the next heartbeat should have the hosts copy to the standby."""
        epoch = self.epoch
        if not (self._residence and epoch and epoch.costs) or self._handed_over:
            return None
        row_s = epoch.costs.slowest_link_row_s
        plan = epoch.work.capacity.plan
        room = Room(
            self.limits.mirrored_rows // BLOCK_ROWS,
            self._row_bytes / row_s if row_s else 0,
            row_s * (self._tokens.per_s(now) + self._prompt_rows.per_s(now)),
            plan.prefill_rows_per_s / max(1, plan.fullest.prefill_rows_per_s) if plan else 0,
        )
        return self._residence.mirror.order(epoch.work.sessions.values(), room, now)

    # Draining beside a newer placement

    def hand_over(self) -> None:
        """Finish the sessions that have started, and leave all else to the next head."""
        self._handed_over = True
        if self.epoch and self.epoch.costs:
            self._make_room(self.epoch.work)
            self.keeps()
        else:
            self.close()

    def take_back(self) -> None:
        """The hand-over was lost with the store. The next head may have used any free block."""
        self._handed_over = False
        self.close()

    def keeps(self) -> tuple[int, bytes] | None:
        """After `hand_over`: the open epoch, and the blocks and seats that it may still use."""
        if not (self._handed_over and self.epoch):
            return None
        return self.epoch.number, self.epoch.work.keep_least(self.epoch.sessions)

    def claims(self) -> tuple[Claim, ...]:
        """After `hand_over`: the tenants that hold most, for the next head to count."""
        claims = self.work.claims() if self.work and self._handed_over else []
        return tuple(heapq.nlargest(MAX_CLAIMS, claims, key=attrgetter("blocks")))

    def leaves(self) -> int | None:
        """The most blocks that older heads should keep, if they keep some that are owed here."""
        return self.work.ask_predecessor() if self.work else None

    def _make_room(self, work: Work) -> None:
        work.make_room()
        if self._handed_over:
            for session in [each for each in work.waiting if not each.started]:
                self._send_back(session)
                work.close(session)

    # Time

    def tick(self, served_s: float, now: float) -> None:
        """`served_s` is how much of the time since the last tick the ring had a lease for."""
        empty = not (self.work and self.work.sessions)
        self.closing.tick(served_s if self.serving else 0, empty=empty)
        epoch = self.epoch
        if epoch is None or self._residence is None:
            self._grace_s -= max(served_s, 0)
            return
        self._quiet_s = 0 if epoch.moved else self._quiet_s + served_s
        epoch.moved = False
        # Safeguard: batches that never return close the epoch
        if epoch.in_flight and self._quiet_s > max(self.limits.hung_s, LOST_BATCHES_S):
            self._close_epoch()  # No stage has the batches, and they have not come back.
        elif epoch.costs:
            self._served_s += served_s
            self._residence.admission.tick(self.limits, served_s)
            epoch.work.tick(now)
            for session in self._residence.admission.overdue(self.limits):
                epoch.work.close(session)
                self._refuse(session, max(1, self.limits.queue_s / 2))
            self._report_progress(epoch)
            idle_s = SLOW_PROBE_S if epoch.costs.slow_stages else IDLE_PROBE_S
            if self._quiet_s > idle_s and not epoch.in_flight and not epoch.probes:
                epoch.probes.append((Lane.DECODE, 1))

    def _report_progress(self, epoch: Epoch) -> None:
        work = epoch.work
        if self._served_s < self._progress_at + min(PROGRESS_S, self.limits.stall_s / 4):
            return
        since, self._progress_at = self._progress_at, self._served_s
        # The rows that bring room may all be those of the head before.
        awaits_room = work.predecessor_sessions and not epoch.in_flight
        # Safeguard: a ring that completes no rows reports no progress
        if self._totals.rows_done == self._progress_rows and not awaits_room:
            return
        self._progress_rows = self._totals.rows_done
        silent: defaultdict[int, list[int]] = defaultdict(list)
        advancing: defaultdict[int, list[int]] = defaultdict(list)
        # Only so much is ahead of one that is pressed: some rows, here or at the head before, and
        # the turns that follow them.
        line_moves = bool(work.served_pressed or work.turns or work.predecessor_sessions)
        work.served_pressed = False
        for session in work.sessions.values():
            if session.made == session.progress_mark:
                silent[session.gateway].append(session.id)
                if session.read_at >= since or (session.pressed and line_moves):
                    advancing[session.gateway].append(session.id)
            session.progress_mark = session.made
        for gateway, ids in silent.items():
            self.out.append((gateway, Progress(self.id, ids, advancing[gateway])))

    # Sessions

    def open(self, gateway: int, request: Open, now: float) -> None:
        if self.closing.refuses(request):
            self.out.append(
                (gateway, Ended(self.id, request.session, "overloaded", 1, closing.WHY))
            )
            return
        if self._residence is None or not self.serving or self._handed_over:
            # Safeguard: a session that the ring cannot run is told
            self.out.append((gateway, Ended(self.id, request.session, "lost")))
            return
        work = self._residence.work
        admission = self._residence.admission
        # Safeguard: a session opens once
        if request.session in work.sessions:
            return
        session = work.prepare(gateway, request, self._served_s)
        # Safeguard: a prompt that can never fit is refused
        if blocks_for(len(session.tokens)) > work.cache.whole_size:
            self.out.append((gateway, Ended(self.id, session.id, "too_large")))
            return
        if retry_after_s := admission.judge(session, self.limits, self._trip_s, now):
            self._refuse(session, retry_after_s)
        else:
            work.add(session)
            self._note_conversation(session)

    def _refuse(self, session: Session, retry_after_s: float) -> None:
        if self.work and session.request.purpose == "client":
            self._totals.refused += 1
            self.work.refused_rows += session.unsent_rows
        self.out.append((session.gateway, Ended(self.id, session.id, "overloaded", retry_after_s)))

    def cancel(self, request: Cancel) -> None:
        work = self.work
        session = work.sessions.get(request.session) if work else None
        if work and session:
            if session.made:
                work.forecast.learn(session, cut_short=False)
            work.close(session)
            self._make_room(work)

    def gateway_left(self, gateway: int) -> None:
        if work := self.work:
            for session in [each for each in work.sessions.values() if each.gateway == gateway]:
                work.close(session)
            self._make_room(work)

    def _note_conversation(self, session: Session) -> None:
        key = session.request.conversation
        if key and self._residence:
            recent = self._residence.conversations
            recent[key] = self._new_conversations[key] = len(session.tokens)
            recent.move_to_end(key)
            if len(recent) > RECENT_CONVERSATIONS:
                self._new_conversations.pop(recent.popitem(last=False)[0], None)

    # Results

    def tables_to_relay(self, batches: list[Batch]) -> tuple[bytes, ...]:
        """What another host must record before a step that ended on this one may return."""
        epoch = self.epoch
        if epoch is None or not self._relayed or batches[0].epoch != epoch.number:
            return ()
        numbers = {batch.number for batch in batches}
        flights = epoch.flights[batches[0].lane]
        return tuple(flight.table for flight in flights if flight.number in numbers)

    def take_returned_tables(self) -> list[bytes]:
        """The tables of batches that are back, which must be recorded before `out` is sent."""
        tables = self._returned_tables
        self._returned_tables = []
        return tables

    def returned(self, returned: Returned, now: float) -> None:
        epoch = self.epoch
        # Safeguard: a result's epoch
        if epoch is None or returned.epoch != epoch.number:
            return
        messages: defaultdict[int, Tokens] = defaultdict(lambda: Tokens(self.id, [], {}))
        outgrown: list[Session] = []
        in_order = True
        for lane, number, tokens in returned.batches:
            flight = epoch.receive(lane, number, now)
            if flight is None:
                in_order = False
                break
            self._returned_tables.append(flight.table)
            if lane == Lane.DECODE:
                self._time_trip(flight, now)
            outgrown += self._settle(epoch.work, flight, tokens, messages, now)
        self.out += messages.items()
        self._make_room(epoch.work)
        self.out += ((each.gateway, Ended(self.id, each.id, "too_large")) for each in outgrown)
        # Safeguard: a result out of order closes the epoch
        if not in_order:
            self._close_epoch()
        elif not epoch.costs and not epoch.probes:
            self._await_heartbeat()

    def _time_trip(self, flight: Flight, now: float) -> None:
        trip_s = now - flight.sent_at
        # A pause says nothing about the next trip, and an idle ring has few to correct it with.
        if trip_s < self._trip_s / 2 or not self._trip_s:
            self._trip_s = (self._trip_s + trip_s) / 2 if flight.spans else trip_s
        else:
            self._trip_s += (min(trip_s, 2 * self._trip_s) - self._trip_s) * 0.1

    def _settle(
        self,
        work: Work,
        flight: Flight,
        tokens: list[Token],
        messages: defaultdict[int, Tokens],
        now: float,
    ) -> list[Session]:
        """Take one batch's results. Return the sessions that have outgrown the whole cache."""
        sampled = iter(tokens)
        outgrown = []
        gap_s = work.capacity.inter_token_s
        earliest, latest = now + gap_s - MOST_LEAD_S, now + gap_s + MOST_LEAD_S
        for session, _, end in flight.spans:
            if end < len(session.tokens):
                session.read_at = self._served_s
                work.rows_returned(session, end)
                continue
            token, text, ends = next(sampled)
            if ends == Finish.RETRY:
                # The last stage is still compiling this session's grammar. Its row must run again.
                work.rows_returned(session, end - 1)
                work.rewind(session)
                continue
            work.rows_returned(session, end)
            if session.closed:
                continue
            session.silent_since = self._served_s
            session.pressed = session.has_turn = False
            message = messages[session.gateway]
            index = session.ending.count
            finish = session.ending.judge(text, ends)
            message.tokens.append((session.id, index, token, text, finish))
            if not session.streaming:
                self._begin_stream(session, message, index, finish, now)
            session.token_due = min(max(session.token_due + gap_s, earliest), latest)
            # Safeguard: no row runs past the last token
            if finish:
                self._finish(work, session, finish, now)
            elif end < work.cache.whole_size * BLOCK_ROWS:
                work.continue_with(session, token, now)
            else:
                work.close(session)
                outgrown.append(session)
        if flight.spans:
            rows = rows_of(flight.spans)
            self._totals.rows_done += rows
            self._totals.decode_tokens += len(tokens)
            self._tokens.add(len(tokens), now)
            self._prompt_rows.add(rows - len(tokens), now)
        return outgrown

    def _begin_stream(
        self, session: Session, message: Tokens, index: int, finish: Finish, now: float
    ) -> None:
        """Take the token that follows a prefill, which is not the first after a preemption."""
        if index == session.request.generated:
            message.cached[session.id] = session.cached
            session.first_token_at = now
            session.first_token_late = now > session.token_due
        session.token_due = now

    def _finish(self, work: Work, session: Session, finish: Finish, now: float) -> None:
        if finish != Finish.FAILED:
            work.forecast.learn(session, cut_short=finish == Finish.LENGTH)
            allowed_s = (session.made - 1) * self.limits.token_gap_ms / 1000
            slow = now - session.first_token_at > allowed_s
            self._totals.finished += 1
            self._totals.late += session.first_token_late or slow
            self._note_conversation(session)
        work.close(session)

    # Reports

    def report(self, leased: bool, now: float) -> RingReport:
        totals = self._totals
        work = self.work
        report = RingReport(
            self.id,
            now,
            # Safeguard: a ring with no lease is not healthy
            healthy=leased and self.serving,
            intact=self.serving,
            recovering=leased and not self.serving and now < self._answered_at + ANSWERED_S,
            refused=totals.refused,
            finished=totals.finished,
            late=totals.late,
            preempted=totals.preempted + (work.preemptions if work else 0),
            decode_tokens=totals.decode_tokens,
            rows_done=totals.rows_done,
            closed=self.closing.closed,
            handed_over=self._handed_over,
        )
        if not (work and work.capacity.plan and self._residence and self._residence.costs):
            return report
        waiting = sum(not session.attempt for session in work.waiting)
        replays = [each for each in work.waiting if each.priority is Priority.REPLAY]
        costs = self._residence.costs
        # The timetable plans by the busiest generation, whose ring may have another shape.
        conditions = dataclasses.replace(work.capacity.plan.conditions, costs=costs)
        tokens_per_s = self._tokens.per_s(now)
        used = use(conditions, tokens_per_s, self._prompt_rows.per_s(now))
        cache_used = work.cache.held / work.cache.whole_size
        sessions_used = len(work.sessions) / self.limits.sessions
        uses = used, Use(cache_used, ("cache", 0)), Use(sessions_used, ("sessions", 0))
        most_used = max(uses, key=attrgetter("share"))
        link_rows_s = enumerate(costs.links_row_s)
        return replace(
            report,
            running=len(work.sessions) - waiting,
            waiting=waiting,
            replaying=len(replays),
            replay_rows=sum(session.unsent_rows for session in replays),
            tokens_left=max((each.tokens_left for each in work.sessions.values()), default=0),
            wait_s=work.waiting.rows / work.capacity.prefill_rows_per_s,
            lap_s=self._trip_s,
            rows_per_s=work.capacity.prefill_rows_per_s,
            cache_used=cache_used,
            tokens_per_s=tokens_per_s,
            capacity_used=most_used.share,
            bottleneck=most_used.bottleneck,
            link_bytes_per_s=tuple((i, self._row_bytes / s) for i, s in link_rows_s if s),
            mirrored=self._residence.mirror.share(work.sessions.values()),
            slow_stages=self._residence.costs.slow_stages,
        )

    def announce(self, leased: bool, now: float) -> RingReport:
        """The report for all gateways, with the conversations that they have not heard of."""
        news = tuple(self._new_conversations.items())
        self._new_conversations.clear()
        return replace(self.report(leased, now), conversations=news)

    def greet(self, leased: bool, now: float) -> RingReport:
        """The report for a gateway that has just connected."""
        recent = tuple(self._residence.conversations.items()) if self._residence else ()
        return replace(self.report(leased, now), conversations=recent)

    def check_invariants(self) -> None:
        epoch = self.epoch
        if self._residence is None:
            assert epoch is None and not self.serving
            return
        self._residence.work.check_invariants(epoch.sessions if epoch else ())
        if epoch:
            assert epoch.number == self._last_epoch
            assert epoch.in_flight <= MAX_BATCHES_IN_FLIGHT
            assert epoch.costs or not epoch.sessions, "rows have left ahead of the probes"
