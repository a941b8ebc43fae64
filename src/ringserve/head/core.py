"""The head of one ring: it opens epochs, admits sessions, and feeds the first stage.

A lap that finds every stage and link up opens an epoch. Probes then go round, and the next lap
brings the costs that they measured. From then on the ring is healthy for as long as it has a lease.
A lapsed lease loses nothing. A closed epoch loses the cache, and gateways replay its sessions.
"""

from ringserve.head.costs import RingCosts
from ringserve.head.epoch import Epoch
from ringserve.head.pace import Pace
from ringserve.head.session import Session
from ringserve.head.work import Work
from ringserve.plan.schema import Limits, Ring
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane, Lap, Returned
from ringserve.protocol.sessions import Cancel, Ended, HeadToGateway, Open, RingReport
from ringserve.rows import blocks_for, cache_blocks

IDLE_PROBE_S = 3.0
"""An idle ring is probed this often, so that a hung or slow stage shows before a request comes."""
SLOW_PROBE_S = 0.5
RATE_MEMORY_S, LEAST_ACHIEVED = 2.0, 0.1
ACCEPTED_QUEUE = 0.8
"""The longest expected wait, as a share of `queue_s`. The rest is for error in the estimate, so
that few prompts are accepted only to be refused when `queue_s` is up."""
LATE_QUEUE = 0.75
"""A prompt that will be late anyway lets others pass until this share of `queue_s` has gone. The
longer that is, the fewer of them a burst makes late."""


class Head:
    def __init__(self, ring_id: RingId, ring: Ring, limits: Limits, incarnation: int) -> None:
        self.id = ring_id
        self.limits = limits
        self.out: list[tuple[int, HeadToGateway]] = []
        """Messages for gateways, by the number of the gateway's link."""
        self.returned_tables: list[bytes] = []
        """The tables of batches that are back, which a notary records before `out` is sent."""
        self.epoch: Epoch | None = None
        self.laps_sent = 0
        self.wants_lap = False
        """Progress waits for a lap, so the next tick is too late."""
        self._layers = [len(stage.layers) for stage in ring.stages]
        self._incarnation = incarnation
        self._last_epoch = 0
        self._stale_laps = 0
        """Laps up to this one left before the last change, and say nothing about it."""
        self._served_s = 0.0
        """A clock that stops while the ring does, so that a pause makes no prompt overdue."""
        self._achieved = 1.0
        """The share of the predicted rate at which a standing queue has lately moved."""
        self._quiet_s = 0.0
        """Served time since a batch was last seen to move."""

    @property
    def pace(self) -> Pace | None:
        """None until the ring can serve."""
        return self.epoch.pace if self.epoch else None

    @property
    def idle(self) -> bool:
        return bool(self.epoch and self.epoch.pace and not self.epoch.work.sessions)

    def lap_returned(self, lap: Lap) -> None:
        # Safeguard: a lap from before a loss opens nothing
        if lap.id[1] <= self._stale_laps:
            return
        epoch = self.epoch
        if epoch is None:
            # Safeguard: only a ready ring gets an epoch
            if lap.ready:
                self._open_epoch(lap)
        # Safeguard: a lap that is not ready closes the epoch
        # Safeguard: the laps' fingerprint
        elif not lap.ready or lap.fingerprint != epoch.fingerprint:
            self.close_epoch()
        # Safeguard: a rival's epoch closes this one
        elif lap.highest_epoch > epoch.number:
            self.close_epoch()  # Another incarnation of this head has been at work.
        else:
            if lap.busy:
                self._quiet_s = 0
            if epoch.pace:
                epoch.pace.update(self.limits, RingCosts(lap.costs, self._layers, lap.links))
            elif not epoch.probes and not epoch.in_flight:
                epoch.pace = Pace(self.limits, RingCosts(lap.costs, self._layers, lap.links))

    def _open_epoch(self, lap: Lap) -> None:
        # The low bits keep two incarnations of this head from ever opening the same epoch.
        # Safeguard: a new epoch is above all others
        count = (max(lap.highest_epoch, self._last_epoch) >> 32) + 1
        # Safeguard: two heads never open the same epoch
        self._last_epoch = count << 32 | self._incarnation & 0xFFFF_FFFF
        # Safeguard: the cache fits every stage
        blocks = min(lap.blocks, cache_blocks(self.limits.cache_rows))
        self.epoch = Epoch(self.id, self._last_epoch, lap.fingerprint, blocks)
        self.epoch.relayed = lap.relayed
        self._quiet_s = 0

    def close_epoch(self) -> None:
        if self.epoch:
            for session in self.epoch.work.sessions.values():
                # Safeguard: a closed epoch's sessions are told
                self.out.append((session.gateway, Ended(self.id, session.id, "lost")))
        self.epoch = None
        self._stale_laps = self.laps_sent

    def tick(self, served_s: float) -> None:
        """`served_s` is how much of the time since the last tick the ring had a lease for."""
        self._served_s += served_s
        self._quiet_s += served_s
        epoch = self.epoch
        if epoch and epoch.moved:
            self._quiet_s, epoch.moved = 0, False
        # Safeguard: batches that never return close the epoch
        if epoch and epoch.in_flight and self._quiet_s > self.limits.hung_s:
            self.close_epoch()  # No stage has the batches, and they have not come back.
        elif epoch and epoch.pace:
            self._judge_load(epoch.work, epoch.pace, served_s)
            epoch.work.age(served_s, epoch.pace.most_lead_s)
            oldest = self._served_s - self.limits.queue_s
            for session in list(epoch.work.waiting):
                if session.opened_at < oldest and not session.started and not session.replay:
                    epoch.work.close(session)
                    self._refuse(session, self.limits.queue_s)
            idle_s = SLOW_PROBE_S if epoch.pace.costs.slow_stages else IDLE_PROBE_S
            if self._quiet_s > idle_s and not epoch.in_flight and not epoch.probes:
                epoch.probes.append((Lane.EXPRESS, 1))

    def _judge_load(self, work: Work, pace: Pace, served_s: float) -> None:
        # Neither replays nor one huge prompt may slow the streams that are already here.
        rows_per_s, most_s = pace.prompt_rows_per_s(work.decoding), self.limits.first_token_s / 4
        prompts = (session for session in work.waiting if not session.replay)
        wait_s = sum(min(session.unsent_prompt_rows / rows_per_s, most_s) for session in prompts)
        pace.observe_load(wait_s, work.cache.demand.rows_a_trip(self.limits.sessions), served_s)
        # The prediction knows nothing of a full cache, or of another generation.
        moved_s, work.waiting.rows_served = work.waiting.rows_served / rows_per_s, 0
        if wait_s < self.limits.first_token_s:
            moved_s = served_s
        achieved = self._achieved + (moved_s - self._achieved * served_s) / RATE_MEMORY_S
        self._achieved = min(max(achieved, LEAST_ACHIEVED), 1)

    def open(self, gateway: int, request: Open, now: float) -> None:
        if not (self.epoch and self.epoch.pace):
            # Safeguard: a session with no epoch is told
            self.out.append((gateway, Ended(self.id, request.session, "lost")))
            return
        work = self.epoch.work
        # Safeguard: a session opens once
        if request.session in work.sessions:
            return
        session = Session(gateway, request, self._served_s)
        # Safeguard: a prompt that can never fit is refused
        if not 0 < blocks_for(session.prompt_rows) <= work.cache.size:
            self.out.append((gateway, Ended(self.id, session.id, "too_large")))
            return
        rows_per_s = self.epoch.pace.prompt_rows_per_s(work.decoding)
        wait_s = work.waiting.rows_ahead(session.tenant) / (rows_per_s * self._achieved)
        wait_s = max(wait_s, self._served_s - work.waiting.waits_since(session.tenant))
        # Safeguard: the limit on sessions
        if len(work.sessions) >= self.limits.sessions or (
            # Safeguard: a long wait is refused at once
            wait_s > ACCEPTED_QUEUE * self.limits.queue_s and not session.replay
        ):
            self._refuse(session, wait_s)
            return
        session.cached = work.cache.reusable_rows(session)
        extra_s = session.prompt_rows * self.limits.first_token_row_ms / 1000
        session.token_due = now + self.limits.first_token_s + extra_s
        session.rank = session.token_due - session.unsent_prompt_rows / rows_per_s
        session.late_rank = now + LATE_QUEUE * self.limits.queue_s
        work.sessions[session.id] = session
        work.waiting.add(session)

    def _refuse(self, session: Session, wait_s: float) -> None:
        ended = Ended(self.id, session.id, "overloaded", max(1.0, wait_s / 2))
        self.out.append((session.gateway, ended))

    def cancel(self, request: Cancel) -> None:
        if self.epoch and (session := self.epoch.work.sessions.get(request.session)):
            self.epoch.work.close(session)

    def gateway_left(self, gateway: int) -> None:
        if self.epoch:
            for session in list(self.epoch.work.sessions.values()):
                if session.gateway == gateway:
                    self.epoch.work.close(session)

    def tables_to_relay(self, turn: list[Batch]) -> tuple[bytes, ...]:
        """What another host must record before a turn that ended on this one may return."""
        epoch = self.epoch
        if epoch is None or not epoch.relayed or turn[0].epoch != epoch.number:
            return ()
        numbers = {batch.number for batch in turn}
        return tuple(each.table for each in epoch.flights[turn[0].lane] if each.number in numbers)

    def returned(self, returned: Returned, now: float) -> None:
        epoch = self.epoch
        # Safeguard: a result's epoch
        if epoch is None or returned.epoch != epoch.number:
            return
        messages, in_order = epoch.receive(returned, self.returned_tables, now)
        self.out += messages
        # Safeguard: a result out of order closes the epoch
        if not in_order:
            self.close_epoch()
        elif not epoch.pace and not epoch.probes:
            self._stale_laps = self.laps_sent
            self.wants_lap = True

    def report(self, leased: bool, now: float) -> RingReport:
        if not (self.epoch and self.epoch.pace):
            return RingReport(self.id, now, healthy=False)
        work, pace = self.epoch.work, self.epoch.pace
        waiting, rows_per_s = (
            len(work.waiting),
            pace.prompt_rows_per_s(work.decoding),
        )
        return RingReport(
            self.id,
            now,
            # Safeguard: a ring with no lease is not healthy
            healthy=leased,
            intact=True,
            running=len(work.sessions) - waiting,
            waiting=waiting,
            wait_s=work.waiting.rows_ahead() / rows_per_s,
            lap_s=self.epoch.lap_s,
            rows_per_s=rows_per_s,
            cache_used=work.cache.used,
            slow_stages=pace.costs.slow_stages,
        )
