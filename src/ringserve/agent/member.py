"""This host's part in one ring of one generation: its stages, its lease and its view of the epoch.

The caller has already passed each event through the fence.
"""

from typing import assert_never

import msgspec
from xxhash import xxh3_64_intdigest

from ringserve.agent.instructions import (
    Discard,
    Forward,
    Instruction,
    Keep,
    KillStage,
    Log,
    RecordReturned,
    SetLease,
    StartStage,
    ToPeer,
)
from ringserve.agent.lease import Lease
from ringserve.agent.place import Place
from ringserve.agent.worker import Leaving, Worker
from ringserve.head.core import Head
from ringserve.head.epoch import CALIBRATING_BATCHES
from ringserve.plan.schema import Ring
from ringserve.protocol.control import Load
from ringserve.protocol.ring import NEVER, Alarm, Ask, Batch, Lane, Lap, LapId, Returned, Route
from ringserve.rows import cache_blocks
from ringserve.stage.messages import Done, Failed, Held, NearlyDone, NotStarted, Ready, StageMessage

IDLE_LAP_S = 0.4


class Member:
    def __init__(
        self,
        host: str,
        incarnation: int,
        load: Load,
        ring: Ring,
        places: dict[int, Place],
        out: list[Instruction],
    ) -> None:
        self.id = load.ring_id(ring.name)
        self.load = load
        self.ring = ring
        self.lease = Lease()
        self.head = None
        if ring.head == host:
            self.head = Head(self.id, ring, load.plan.limits, incarnation)
        self.places = places
        self.workers = {
            index: Worker(self.id, index, self.lease, None if index else self.head)
            for index in places
        }
        hosts, last = ring.hosts, len(ring.stages) - 1
        self.next_host = hosts[(hosts.index(host) + 1) % len(hosts)]
        # Results go from the last stage to the notary, and from there to the head.
        self._relays = ring.notary == host != ring.head
        self.returns_to = ring.notary if last in places else None
        if self._relays:
            self.returns_to = ring.head
        self.returns_from = ring.stages[-1].host if ring.notary == host else ring.notary
        self.peers = {self.next_host, self.returns_to or host} - {host}
        self.routes_down = {
            Route(self.id, index, lane)
            for index in range(1, last + 1)
            for lane in Lane
            if (index in places) != (index - 1 in places)
        }
        self.routes = frozenset(self.routes_down)
        self.can_return = self.returns_to is None
        self.confirmed_until = 0.0
        """The head sends laps only until then, so a ring on one host cannot vouch for itself."""
        self.lease_s = load.plan.lease_s(ring)
        self._host = host
        self._incarnation = incarnation
        self._out = out
        self._epoch = 0
        self._epoch_open = False
        self._losses = 0
        self._returned_lap: LapId | None = None

    def amend(self, load: Load) -> None:
        self.load = load
        self.lease_s = load.plan.lease_s(self.ring)
        if self.head:
            self.head.limits = load.plan.limits

    def tick(self, elapsed_s: float, now: float) -> None:
        plan = self.load.plan
        for worker in self.workers.values():
            worker.tick(elapsed_s, now)
            if worker.life == "down" and now >= worker.start_at:
                worker.life, worker.age_s = "starting", 0
                worker.blocks = cache_blocks(plan.limits.cache_rows)
                self._out.append(StartStage(self.load, self.ring, worker.index, worker.blocks))
            elif worker.life == "starting":
                if worker.age_s > plan.reload.place_s + 2 * self.load.pin.load_s:
                    self._kill(worker, "the stage hung while it started")
            elif worker.life == "ready" and worker.overdue_s > plan.limits.hung_s:
                # Safeguard: a hung stage is killed
                self._kill(worker, "the stage hung on a batch")
        if self.head:
            self.head.tick(elapsed_s if self.lease.holds(now) else 0)
            if not self.skips_tick(now):
                self.send_lap(now)
        if not self.lease.holds(now) and self.next_host != self._host:
            # Safeguard: a host with no lease asks its neighbour
            self._out.append(ToPeer(self.next_host, Ask(self.id)))

    def skips_tick(self, now: float) -> bool:
        """An idle head leaves out every other lap and report, if its lease is long enough."""
        fresh = self.lease.until - now > self.lease_s - IDLE_LAP_S
        return bool(self.head and self.head.idle) and fresh and self.lease_s >= 5 * IDLE_LAP_S

    def dispatch(self, now: float) -> None:
        for place in self.places.values():
            place.dispatch(now)

    # Laps

    def confirm(self, asked_at: float, now: float) -> None:
        lapsed = now >= self.confirmed_until
        # Safeguard: confirmation counts from the question
        # Safeguard: confirmation is never dated ahead
        self.confirmed_until = max(self.confirmed_until, min(asked_at, now) + self.lease_s)
        if lapsed:
            self.send_lap(now)

    def send_lap(self, now: float) -> None:
        # Safeguard: the head needs confirmation
        if self.head and now < self.confirmed_until:
            self.head.laps_sent += 1
            self.head.wants_lap = False
            # Safeguard: the head vouches only for returned laps
            lap = Lap(self.id, (self._incarnation, self.head.laps_sent), self._returned_lap)
            self._forward_lap(lap, now)

    def receive_lap(self, lap: Lap, now: float) -> None:
        if self.head is None:
            self._forward_lap(lap, now)
            # Safeguard: only a later lap proves a lap
            self._extend_lease(lap.after, now)
        # Safeguard: the head knows its own laps
        elif lap.id[0] == self._incarnation and lap.id > (self._returned_lap or (0, 0)):
            self._returned_lap = lap.id
            self.head.lap_returned(lap)
            if self._extend_lease(lap.id, now):
                self.send_lap(now)  # Only a later lap tells the other hosts.
            self.places[0].dispatch(now)

    def _extend_lease(self, returned: LapId | None, now: float) -> bool:
        """Return whether a lapsed lease has come back."""
        lapsed = not self.lease.holds(now)
        self.lease.extend(returned, self.lease_s)
        # Safeguard: stages get the agent's lease
        self._out.append(SetLease(self.id, self.lease.until))
        if renewed := lapsed and self.lease.holds(now):
            self.dispatch(now)
        return renewed

    def _forward_lap(self, lap: Lap, now: float) -> None:
        workers = self.workers.values()
        # Safeguard: a hung stage withholds laps
        if any(worker.overdue_s for worker in workers):
            return  # The head then sees a broken ring, and requests go elsewhere.
        # Safeguard: an old lap is not forwarded
        if not self.lease.stamp(lap.id, now, self.lease_s):
            return
        ready = self.can_return and not self.routes_down and all(w.life == "ready" for w in workers)
        # Safeguard: a restart changes the laps' fingerprint
        history = b"%d %d" % (self._incarnation, self._losses)
        links = [worker.link_row_s for worker in workers]
        lap = msgspec.structs.replace(
            lap,
            # Safeguard: a lap says what is down
            ready=lap.ready and ready,
            busy=lap.busy
            or any(worker.turn or worker.leaving or worker.queued_rows for worker in workers),
            fingerprint=xxh3_64_intdigest(history, lap.fingerprint),
            # Safeguard: a lap gathers the highest epoch
            highest_epoch=max(lap.highest_epoch, self._epoch),
            blocks=min(lap.blocks, *(worker.blocks for worker in workers)),
            costs=lap.costs + b"".join(worker.cost.pack(worker.index) for worker in workers),
            links=(max(lap.links[0], *links), lap.links[1] + sum(links)),
            relayed=lap.relayed or self._relays,
        )
        if self.next_host == self._host:
            self.receive_lap(lap, now)
        else:
            self._out.append(ToPeer(self.next_host, lap))

    # Epochs

    def lose(self, why: str) -> None:
        """A batch or a cache may have been lost here, so nothing more of this epoch may run."""
        # Safeguard: a loss changes the laps' fingerprint
        self._losses += 1
        if self._epoch_open:
            self._out.append(Log(self.id, f"closed the epoch: {why}"))
            # Safeguard: waiting batches go with a closed epoch
            self._epoch_open = False
            self._drop_waiting()
            # Safeguard: a loss raises an alarm
            self.receive_alarm(Alarm(self.id, self._epoch))

    def receive_alarm(self, alarm: Alarm) -> None:
        if self.head is None:
            self._out.append(ToPeer(self.next_host, alarm))
        # Safeguard: an alarm's epoch
        elif self.head.epoch and self.head.epoch.number == alarm.epoch:
            self.head.close_epoch()

    def route_changed(self, route: Route, up: bool) -> None:
        # A link that replaces a live one has lost whatever the old one still carried.
        # Safeguard: a broken link closes the epoch
        # Safeguard: a replaced link closes the epoch
        if route not in self.routes_down:
            self.lose(f"the link into stage {route.stage} broke")
        (self.routes_down.discard if up else self.routes_down.add)(route)

    def _open_epoch(self, epoch: int) -> None:
        # Safeguard: waiting batches go when an epoch opens
        self._epoch, self._epoch_open = epoch, True
        self._drop_waiting()
        for worker in self.workers.values():
            worker.expected = dict.fromkeys(Lane, 0)

    def _drop_waiting(self) -> None:
        for worker in self.workers.values():
            for queue in worker.queues.values():
                self._discard(worker, list(queue))
                queue.clear()
            if worker.phase == "free":
                self._discard(worker, worker.turn)
                worker.turn = []

    def _discard(self, worker: Worker, batches: list[Batch]) -> None:
        self._out += (Discard(self.id, worker.index, batch.buffer) for batch in batches)

    def _in_epoch(self, batch: Batch) -> bool:
        # Safeguard: only a probe opens an epoch
        # Safeguard: an epoch opens once
        if batch.opens_epoch and batch.epoch > self._epoch:
            self._open_epoch(batch.epoch)
        # Safeguard: a batch's epoch
        # Safeguard: a closed epoch runs nothing
        return self._epoch_open and batch.epoch == self._epoch

    # Batches

    def enqueue(self, batch: Batch, now: float) -> None:
        worker = self.workers[batch.stage]
        current = self._in_epoch(batch)
        # Safeguard: no batch is skipped
        # Safeguard: no batch is repeated
        # Safeguard: no batch waits for a restarted stage
        if current and batch.number == worker.expected[batch.lane] and worker.life == "ready":
            worker.expected[batch.lane] += 1
            worker.queues[batch.lane].append(batch)
            batch.arrived_at = now
            worker.link_row_s, batch.link_row_s = batch.link_row_s, 0
            if not batch.follows:
                self.places[batch.stage].dispatch(now)
            return
        self._discard(worker, [batch])
        if current:
            self.lose(f"stage {batch.stage} missed a batch")

    def receive_returned(self, returned: Returned, now: float) -> None:
        if self.head:
            self.head.returned(returned, now)
            if self.head.wants_lap:
                self.send_lap(now)
            self.places[0].dispatch(now)
        # Safeguard: the notary records only its own epoch
        elif self._relays and self._epoch_open and returned.epoch == self._epoch:
            # Safeguard: the notary records
            self._out.append(RecordReturned(self.id, returned.tables))
            self._out.append(ToPeer(self.ring.head, msgspec.structs.replace(returned, tables=())))

    def gate_opened(self, batches: list[Batch], gate: int, now: float) -> None:
        for batch in batches:
            if batch.gate == gate:  # Otherwise the next stage has been through it already.
                batch.gate = 0
        if (worker := self.workers.get(batches[0].stage)) and worker.phase == "free":
            self.places[worker.index].dispatch(now)

    def _pass_on(self, worker: Worker, turn: list[Batch], gate: int, now: float) -> None:
        for position, batch in enumerate(turn, 1):
            batch.stage += 1
            batch.follows, batch.gate = len(turn) - position, gate
            batch.next_s = worker.forecast_s(batch, now)
            if batch.stage in self.workers:
                self.enqueue(batch, now)
            else:
                self._out.append(Forward(batch))

    def _release(self, worker: Worker, turn: list[Batch], done: Done, now: float) -> None:
        # Safeguard: a closed epoch's output goes no further
        if not self._in_epoch(turn[0]):
            self._discard(worker, turn)
        elif worker.index + 1 < len(self.ring.stages):
            self._pass_on(worker, turn, 0, now)
        else:
            results = [(b.lane, b.number, t) for b, t in zip(turn, done.tokens, strict=True)]
            # Safeguard: results that end on the head's host go by way of the notary
            tables = self.head.tables_to_relay(turn) if self.head else ()
            returned = Returned(self.id, turn[0].epoch, results, tables)
            if self.returns_to and (tables or not self.head):
                self._out.append(ToPeer(self.returns_to, returned))
                self._discard(worker, turn)
            else:
                self._discard(worker, turn)
                self.receive_returned(returned, now)

    # Stages

    def stage_said(self, index: int, message: StageMessage, now: float) -> None:
        worker = self.workers[index]
        if worker.life == "stopping":
            return
        match message:
            case Done():
                self._finish_turn(worker, message, now)
            case NearlyDone():
                self._move_on(worker, message.gate, now)
            case Ready():
                worker.life, worker.error, worker.bad_model = "ready", "", False
            case Held():
                # Were it still overdue, no lap could bring the lease that it waits for.
                # Safeguard: a held turn withholds no laps
                worker.phase, worker.turn_s = "held", 0
            case NotStarted():
                worker.phase = "free"
                # Safeguard: a turn that was handed back runs again
                # Safeguard: a closed epoch's unstarted turn is dropped
                if not self._in_epoch(worker.turn[0]):
                    self._discard(worker, worker.turn)
                    worker.turn = []
            case Failed():
                worker.bad_model = message.bad_model
                # Safeguard: a stage that refuses a turn is killed
                self._kill(worker, message.error)
            case _:
                assert_never(message)
        self.places[index].dispatch(now)

    def _move_on(self, worker: Worker, gate: int, now: float) -> None:
        """Free the place, and pass a car on ahead of its rows. Bulk is in no such hurry."""
        turn, worker.turn, worker.phase = worker.turn, [], "free"
        urgent = turn[0].lane == Lane.EXPRESS and worker.index + 1 < len(self.ring.stages)
        passes = urgent and self._in_epoch(turn[0])
        worker.leaving = Leaving(turn, gate, now - worker.started_at, passes)
        if passes:
            # The stage may still write there, even if the next one drops the batch.
            # Safeguard: a buffer outlasts the stage that may still write to it
            self._out += (Keep(self.id, worker.index, batch.buffer) for batch in turn)
            # Safeguard: a batch that is passed on early keeps its gate
            self._pass_on(worker, turn, gate, now)

    def _finish_turn(self, worker: Worker, done: Done, now: float) -> None:
        leaving, worker.leaving = worker.leaving, None
        if leaving is None:
            leaving, worker.turn = Leaving(worker.turn, 0, now - worker.started_at, False), []
        turn, worker.phase = leaving.batches, "running" if worker.turn else "free"
        rows = sum(batch.rows for batch in turn)
        worker.ran_s += done.seconds
        if turn[0].number < CALIBRATING_BATCHES:
            worker.cost.calibrate(rows, done.seconds)
        else:
            worker.cost.observe(rows, done.seconds)
        worker.cost.observe_handover(leaving.took_s - done.seconds)
        if worker.cost.row_s:
            worker.failures = 0
        if leaving.passed_on:
            self._discard(worker, turn)
            self.gate_opened(turn, leaving.gate, now)
        else:
            self._release(worker, turn, done, now)

    def _kill(self, worker: Worker, error: str) -> None:
        worker.life, worker.error = "stopping", error
        self._out.append(KillStage(self.id, worker.index))
        self.lose(f"stage {worker.index} failed")

    def stage_exited(self, index: int, now: float) -> None:
        worker = self.workers[index]
        self._discard(worker, worker.turn)
        if leaving := worker.leaving:
            self._discard(worker, leaving.batches)
            for batch in leaving.batches:
                if batch.gate == leaving.gate:
                    batch.gate = NEVER
        worker.turn, worker.leaving = [], None
        worker.exited(now)
        self._out.append(Log(self.id, f"a stage ended: {worker.error}", index))
        # Safeguard: a stage's end closes the epoch
        self.lose(f"stage {index} ended")
        self.places[index].dispatch(now)
