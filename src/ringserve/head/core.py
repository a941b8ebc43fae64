"""The head of one ring: it opens and closes the epochs in which its `service` runs sessions.

- A heartbeat that finds every stage and link up opens an epoch. Probes then go round, and a later
  heartbeat surveys the stages' caches and must show that nothing was lost meanwhile. Only then do
  sessions' rows leave.
- Any loss ends only the epoch. Sessions rewind and go on, and gateways see just a pause.
- If the survey finds that blocks are gone, the sessions end too, and their gateways replay them,
  here or on another ring. Whatever the stages still hold is the new prefix cache.
- A lapsed lease loses nothing, and makes no prompt overdue.
"""

import heapq
import math
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

from msgspec.structs import replace

from ringserve.head import closing, flex, survey
from ringserve.head.epoch import Epoch
from ringserve.head.mirroring import Room
from ringserve.head.outbox import Outbox
from ringserve.head.reports import with_load
from ringserve.head.schedule.costs import RingCosts
from ringserve.head.service import Service, Totals, failure
from ringserve.head.suspects import CRASHED, Suspects
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.mirror import Copy
from ringserve.protocol.plan.schema import Limits, Ring
from ringserve.protocol.ring import (
    MAX_BATCHES_IN_FLIGHT,
    MAX_CLAIMS,
    Alarm,
    Batch,
    CacheSize,
    Claim,
    Heartbeat,
    HeartbeatId,
    Returned,
)
from ringserve.protocol.sessions import (
    Cancel,
    Ended,
    HeadToGateway,
    Open,
    Resume,
    RingReport,
)
from ringserve.protocol.tier import NO_LABELS, Labels, Transfer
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


class Head:
    def __init__(
        self, ring_id: RingId, ring: Ring, limits: Limits, incarnation: int, row_bytes: int = 0
    ) -> None:
        self._row_bytes = row_bytes
        self.id = ring_id
        self._limits = limits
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
        self._service: Service | None = None
        self._handed_over = False
        self._last_epoch = 0
        self._closed: Epoch | None = None
        """The last epoch, until the next is surveyed. News of a crash may come after its end."""
        self._suspects = Suspects()
        self._heartbeats = self._answered = 0
        self._outbox = Outbox()
        self._stale_heartbeats = 0
        """Those up to this one left before the last change, and say nothing about it."""
        self._answered_at = -math.inf
        """When a heartbeat last returned."""
        self._returned_tables: list[bytes] = []
        self._quiet_s = 0.0
        """Served time since a batch was last seen to move."""
        self._seemed_slow = False
        """Some stage has, since the ring last had a session."""
        self._grace_s = 0.0
        self._totals = Totals()

    @property
    def limits(self) -> Limits:
        return self._limits

    @limits.setter
    def limits(self, limits: Limits) -> None:
        self._limits = limits
        if self._service:
            self._service.limits = limits

    @property
    def work(self) -> Work | None:
        return self._service.work if self._service else None

    @property
    def serving(self) -> bool:
        """Whether it takes sessions. It is healthy if it also has a lease."""
        return self._grace_s > 0

    @property
    def idle(self) -> bool:
        return bool(self.epoch and self.epoch.serves and not self.epoch.work.sessions)

    @property
    def drained(self) -> bool:
        if self._handed_over:  # Its streams are replayed on the next placement.
            return not self._owes
        return self.closing.is_finished(owes=self._owes)

    @property
    def _owes(self) -> bool:
        """Whether an answer runs, has not reached its gateway, or may yet be resumed."""
        if (service := self._service) is None:
            return False
        if not service.is_empty or service.holding.is_needed:
            return True  # Every event asks, so only a head with no streams may look through them.
        may_wait = self.closing.lingers and not self.closing.closed
        return may_wait and (service.holding.was_cut or service.cuts.any_asks)

    # Epochs

    def next_heartbeat(self) -> HeartbeatId:
        self._heartbeats += 1
        self.wants_heartbeat = False
        return self._incarnation, self._heartbeats

    @property
    def wants_survey(self) -> bool:
        """Once the probes are back, no batch of an earlier epoch can still change a cache."""
        epoch = self.epoch
        return epoch is not None and not epoch.is_surveyed and not (epoch.probes or epoch.in_flight)

    def heartbeat_returned(
        self,
        heartbeat: Heartbeat,
        now: float,
        stamps: survey.Stamps = survey.NO_STAMPS,
        labels: Callable[[], Labels] = lambda: NO_LABELS,
    ) -> None:
        """`stamps` and `labels` are the first stage's, if the heartbeat has a survey."""
        self._answered, self._answered_at = heartbeat.id[1], now
        if heartbeat.copies and self._service:
            self._service.mirrors.answered(heartbeat.copies)
        if heartbeat.id[1] <= self._stale_heartbeats:
            return
        epoch = self.epoch
        if epoch is None:
            if heartbeat.ready and not self._handed_over:
                self._open_epoch(heartbeat)
        elif (
            not heartbeat.ready
            or heartbeat.flight_fingerprint != epoch.fingerprint
            or heartbeat.highest_epoch > epoch.number
        ):
            self._close_epoch()
        else:
            if heartbeat.busy:
                self._quiet_s = 0
            if epoch.is_surveyed:
                self._serve(epoch, heartbeat)
            elif heartbeat.survey is not None and heartbeat.taken is not None:
                self._take_survey(epoch, heartbeat, survey.agreed(heartbeat.survey, stamps), now)
                epoch.is_surveyed, self._closed = True, None
                epoch.work.tier.surveyed(heartbeat.tier, labels)
                epoch.work.quota.surveyed(heartbeat.size)
                self._serve(epoch, heartbeat)

    def _take_survey(
        self, epoch: Epoch, heartbeat: Heartbeat, stamps: survey.Stamps, now: float
    ) -> None:
        assert self._service and heartbeat.taken is not None
        cache = epoch.work.cache
        fits = blocks_for(PROBE_ROWS) + cache.whole_size <= heartbeat.blocks
        if self._service.is_timed and fits and cache.is_among(stamps):
            self.notes.append("the cache is whole, so the sessions go on")
            return
        self._end_service()
        epoch.work = self._begin_service(heartbeat)
        epoch.work.handover.avoid(heartbeat.taken)
        epoch.work.cache.now = now
        rows = epoch.work.cache.restore(stamps) * BLOCK_ROWS
        self.notes.append(f"starting from the {rows:,} cached rows that every stage holds")

    def _serve(self, epoch: Epoch, heartbeat: Heartbeat) -> None:
        """Take a heartbeat of a surveyed epoch, which shows no loss."""
        service = self._service
        assert service
        if heartbeat.taken is not None:
            service.work.handover.avoid(heartbeat.taken)
            service.work.predecessor_claims = heartbeat.drainers
        if self._handed_over and heartbeat.may_keep is not None:
            service.work.handover.give_way(heartbeat.may_keep)
            service.make_room()
        service.work.regulator.has_strangers = heartbeat.has_strangers
        service.work.tier.index.quota = heartbeat.tier.quota
        quota = service.work.quota
        if heartbeat.size and not self._handed_over:
            self.wants_heartbeat |= quota.answered(heartbeat.size, serving=epoch.serves)
            service.make_room()
        if not (epoch.serves or quota.is_followed):
            return
        service.work.regulator.follow(RingCosts(heartbeat.stage_costs(), self._layers), self.limits)
        service.is_timed = epoch.serves = True
        self._grace_s = GRACE_S

    def _open_epoch(self, heartbeat: Heartbeat) -> None:
        count = (max(heartbeat.highest_epoch, self._last_epoch) >> 32) + 1
        # The low bits keep two incarnations of this head from ever opening the same epoch.
        number = self._last_epoch = count << 32 | self._incarnation & 0xFFFF_FFFF
        work = self.work or self._begin_service(heartbeat)
        timed = all(cost.row_s for cost in heartbeat.stage_costs())
        self.epoch = Epoch(
            self.id, number, heartbeat.flight_fingerprint, work, self._suspects, timed=timed
        )
        self._quiet_s = 0

    def _begin_service(self, heartbeat: Heartbeat) -> Work:
        work = Work(min(heartbeat.blocks, cache_blocks(self.limits.cache_rows)))
        self._service = Service(self.id, self.limits, work, self._totals, self.out)
        return work

    def _end_service(self) -> None:
        if self._service:
            self._service.end()
        self._service = None

    def alarm(self, alarm: Alarm, now: float) -> None:
        if self.epoch and self.epoch.number == alarm.epoch:
            self._close_epoch()
        if alarm.crashed and self._closed and self._closed.number == alarm.epoch:
            culprit = self._suspects.crashed(self._closed.spans_of(*alarm.crashed), now)
            if culprit and self._service:
                self.notes.append(f"ended request {culprit.request.request.hex()}: {CRASHED}")
                self._service.fail(culprit, CRASHED, now)
        # It may also be the news that a link or a stage is back.
        self.wants_heartbeat |= self.epoch is None and not self._handed_over

    def _close_epoch(self) -> None:
        if self._handed_over:
            self.close()
        if epoch := self.epoch:
            epoch.work.tier.end_epoch()
            epoch.work.rewind_all(epoch.sessions)
            epoch.work.allocator.make_room()
            if epoch.serves:
                self._closed = epoch
            else:
                self._grace_s -= GRACE_S / 3  # Or a link that keeps breaking would look sound.
        self.epoch = None
        self._await_heartbeat()

    def close(self) -> None:
        """End all sessions, because this head's placement is over."""
        self._end_service()
        self.epoch = self._closed = None
        self._grace_s = 0
        self._await_heartbeat()

    def _await_heartbeat(self) -> None:
        self._stale_heartbeats = self._heartbeats
        self.wants_heartbeat = not self._handed_over

    def cache_size(self, now: float) -> CacheSize | None:
        """What the next heartbeat asks of the devices. After `hand_over`, the next head asks."""
        if (epoch := self.epoch) is None or self._handed_over:
            return None
        quota = epoch.work.quota
        return (
            quota.ask(epoch.number, now) if epoch.is_surveyed else quota.ask_for_all(epoch.number)
        )

    def copy_orders(self, standbys: list[str], now: float) -> tuple[Copy, ...]:
        """What the next heartbeat should have the hosts copy to the standbys."""
        epoch = self.epoch
        if not (self._service and epoch and epoch.serves) or self._handed_over:
            return ()
        row_s = epoch.work.pace.budget.costs.slowest_link_row_s
        room = Room(
            self.limits.mirrored_rows // BLOCK_ROWS,
            self._row_bytes / row_s if row_s else 0,
            row_s * (self._totals.tokens.per_s(now) + self._totals.prompt_rows.per_s(now)),
            epoch.work.regulator.prefill_use(now),
            epoch.work.pace.recompute_s,
        )
        return self._service.mirrors.orders(standbys, epoch.work.room.sessions, room, now)

    def take_transfers(self) -> Sequence[Transfer]:
        epoch = self.epoch
        if epoch and epoch.work.tier.is_due and epoch.serves:
            return epoch.work.tier.take_transfers(self.id, epoch.number)
        return ()

    def transferred(self, transfer: Transfer) -> None:
        if self._service and self.epoch and transfer.epoch == self.epoch.number:
            self._service.work.transferred(transfer)
            self._service.make_room()

    # Draining beside a newer placement

    def hand_over(self) -> None:
        """Finish the sessions that have started, and leave all else to the next head."""
        self._handed_over = True
        if self._service and self.epoch and self.epoch.serves:
            self._service.work.tenants.is_draining = True
            self._service.work.tier.is_handed_over = True
            self._service.make_room()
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
        return self.epoch.number, self.epoch.work.handover.keep_least(self.epoch.sessions)

    def claims(self) -> tuple[Claim, ...]:
        """After `hand_over`: the tenants that hold most, for the next head to count."""
        claims = self.work.tenants.claims() if self.work and self._handed_over else []
        return tuple(heapq.nlargest(MAX_CLAIMS, claims, key=attrgetter("blocks")))

    def leaves(self) -> int | None:
        """The most blocks that older heads should keep, if they keep some that are owed here."""
        return self.work.handover.ask_predecessor() if self.work else None

    # Time

    def tick(self, served_s: float, now: float) -> None:
        """`served_s` is how much of the time since the last tick the ring had a lease for."""
        self.closing.tick(served_s if self.serving else 0, owes=self._owes)
        self._suspects.tick(now)
        epoch = self.epoch
        if self.work:
            self.work.leave_if_absent(now)
        if epoch is None or self._service is None:
            self._grace_s -= max(served_s, 0)
            return
        self._quiet_s = 0 if epoch.moved else self._quiet_s + served_s
        epoch.moved = False
        if epoch.in_flight and self._quiet_s > max(self.limits.hung_s, LOST_BATCHES_S):
            self._close_epoch()  # No stage has the batches, and they have not come back.
        elif epoch.serves:
            self._service.tick(served_s, now, in_flight=bool(epoch.in_flight))
            epoch.work.drained_s = self.closing.drained_s
            flex.unstarve(epoch.work, self._service.served_s, self.limits.stall_s)
            is_slow = bool(epoch.work.pace.budget.costs.slow_stages)
            self._seemed_slow = is_slow or (self._seemed_slow and self._service.is_empty)
            idle_s = SLOW_PROBE_S if is_slow else IDLE_PROBE_S
            if self._quiet_s > idle_s and not epoch.in_flight and not epoch.probes:
                # A stage is judged by its time for many rows, which a probe of one cannot correct.
                epoch.probes.append(PROBE_ROWS if self._seemed_slow else 1)

    # Sessions

    def open(self, gateway: int, request: Open, now: float, beside: Iterable["Head"] = ()) -> None:
        """`beside` are the heads of this ring's other generations and placements."""
        if self.closing.refuses(request):
            self.out.append((gateway, Ended(self.id, request.session, "draining", 1)))
            return
        if self._suspects.is_fatal(request):
            self.out.append(
                (gateway, failure(self.id, request.session, request.generated, CRASHED))
            )
            return
        beside = list(beside)
        if self._service:
            others = (head._service.cuts for head in beside if head._service and head.serving)
            owed = (cuts.is_owed_a_seat(request.tenant) for cuts in others)
            self._service.cuts.is_owed_beside = any(owed)
        if self._service is None or not self.serving or self._handed_over:
            self.out.append((gateway, Ended(self.id, request.session, "lost")))
            return
        for work in filter(None, (head.work for head in beside)):
            self._service.work.allowance.meet(work.allowance)
        self._service.open(gateway, request, now)

    def resume(self, gateway: int, request: Resume) -> None:
        service = self._service
        held = service.resume(gateway, request) if service else None
        keeps_place = bool(service and service.keeps_place(request.request))
        made = service.holding.stopped_transcript(request.request) if service and not held else b""
        not_held = Ended(self.id, request.session, "not_held", 0, "", keeps_place, made)
        self.out.append((gateway, held or not_held))

    def confirmed(self, gateway: int, asked_at: float) -> None:
        if self._service:
            self._service.holding.confirmed(gateway, asked_at, self._service.served_s)

    def cancel(self, request: Cancel) -> None:
        if self._service:
            self._service.cancel(request.session)

    def gateway_left(self, gateway: int) -> None:
        if self._service:
            self._service.gateway_left(gateway)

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
        if epoch is None or returned.epoch != epoch.number:
            return
        assert self._service
        results = []
        in_order = True
        for lane, number, tokens in returned.batches:
            flight = epoch.receive(lane, number, now)
            if flight is None:
                in_order = False
                break
            self._returned_tables.append(flight.table)
            results.append((flight, tokens))
        self._service.returned(results, now)
        if not in_order:
            self._close_epoch()
        elif not epoch.serves and not epoch.probes:
            self._await_heartbeat()

    def take_messages(self, gateways: int, now: float) -> list[tuple[int, HeadToGateway]]:
        """Empty `out`, and return what is to be sent now."""
        if not (self.out or self._outbox.held):
            return []
        gap_s = self.work.pace.lap_s if self.work else 0
        leaving = self._outbox.pass_on(self.out, gateways, gap_s, now)
        self.out.clear()
        return leaving

    # Reports

    def report(self, leased: bool, now: float) -> RingReport:
        totals = self._totals
        work = self.work
        # A report leaves just after a heartbeat, so only the one before can be overdue.
        is_overdue = leased and self._heartbeats > self._answered + 1
        report = RingReport(
            self.id,
            now,
            healthy=leased and self.serving,
            intact=self.serving,
            recovering=leased and not self.serving and now < self._answered_at + ANSWERED_S,
            refused=totals.refused,
            finished=totals.finished,
            preempted=totals.preempted + (work.allocator.preemptions if work else 0),
            rows_done=totals.rows_done,
            closed=self.closing.closed,
            drained=self.drained,
            drained_s=self.closing.drained_s,
            handed_over=self._handed_over,
            unanswered_s=now - self._answered_at if is_overdue else 0,
            repeated_crashes=self._suspects.repeated_crashes,
        )
        return with_load(report, self._service, self._row_bytes, now) if self._service else report

    def announce(self, leased: bool, now: float) -> RingReport:
        """The report for all gateways, with the conversations that they have not heard of."""
        unheard = self._service.new_conversations if self._service else {}
        news = tuple(unheard.items())
        unheard.clear()
        return replace(self.report(leased, now), conversations=news)

    def greet(self, leased: bool, now: float) -> RingReport:
        """The report for a gateway that has just connected."""
        recent = tuple(self._service.conversations.items()) if self._service else ()
        return replace(self.report(leased, now), conversations=recent)

    def check_invariants(self) -> None:
        epoch = self.epoch
        if self._service is None:
            assert epoch is None and not self.serving
            return
        self._service.work.check_invariants(epoch.sessions if epoch else ())
        if epoch:
            assert epoch.number == self._last_epoch
            assert epoch.in_flight <= MAX_BATCHES_IN_FLIGHT
            assert epoch.serves or not epoch.sessions, "rows have left ahead of the probes"
