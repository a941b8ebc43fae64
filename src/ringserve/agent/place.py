"""A place stands for one device. Its stages, one for each generation, take turns on it.

Express turns go first, as their sender cut them. A turn cannot be interrupted, so a bulk turn
starts only if it will end before the next express one is due. Hosts share no clock, so each express
turn says how long after its own arrival that is. A place joins as many bulk batches as fit.

The agent runs a little ahead of its stages. A stage says when its turn is nearly done, the next
turn is handed out then, and gates keep each one from starting before its place and rows are free.

Forecasts only save time. When one is missing or long overdue, bulk runs in short turns, and bulk
that has waited too long runs whatever is due. The first place has no queues: it asks the heads'
schedule.
"""

import math

from ringserve.agent.instructions import Fill, Instruction, RunTurn, WakeAt
from ringserve.agent.worker import Worker
from ringserve.head.epoch import Epoch
from ringserve.head.pace import bulk_rows
from ringserve.head.schedule import Schedule
from ringserve.protocol.ring import Batch, Lane

STARVED_PERIODS = 3
PREPARE_AFTER_S = 0.002


class Place:
    def __init__(self, out: list[Instruction]) -> None:
        self.workers: list[Worker] = []
        """The one that has waited longest comes first."""
        self.slowdown = 1.0
        self._schedule = Schedule()
        self._out = out
        self._gap_at = 0.0
        """When the last express turn ended."""
        self._wake_at = math.inf

    def dispatch(self, now: float) -> None:
        """Start a turn, if the place is free and a stage has one to run."""
        # A hung stage loses its hold, so that it cannot stop another generation.
        for running in self.workers:
            if running.phase == "running" and not running.overdue_s:
                if self._schedule.has_cars_to_go:
                    self._prepare_car(running, now)
                return
        workers = [worker for worker in self.workers if worker.can_run(now)]
        if not workers:
            return
        gates = {
            w: w.leaving.gate
            for w in self.workers
            if w.leaving and w.phase != "held" and not w.overdue_s
        }
        handed_back = next((w for w in workers if w.turn), None)
        if handed_back and gates:
            return
        choose = self._from_heads if workers[0].head else self._from_queues
        if worker := handed_back or choose(workers, now):
            worker.start_turn(now)
            if worker.turn[0].lane == Lane.EXPRESS:
                self._gap_at = now + worker.cost.turn(worker.turn_rows)
            # Two generations must not run at once. A stage keeps its own turns apart by itself.
            # Safeguard: a generation waits for the other to leave the place
            after = {gate for other, gate in gates.items() if other is not worker}
            after.update(batch.gate for batch in worker.turn if batch.gate)
            self._out.append(
                RunTurn(
                    worker.ring,
                    worker.index,
                    worker.turn,
                    self.slowdown,
                    sorted(after),
                    worker.notice_s,
                )
            )
            self.workers.remove(worker)
            self.workers.append(worker)
            if self._schedule.has_cars_to_go:
                self._sleep_until(now + PREPARE_AFTER_S, now)

    def wake(self, now: float) -> None:
        self._wake_at = math.inf
        self.dispatch(now)

    def _sleep_until(self, time: float, now: float) -> None:
        if now < time < self._wake_at:
            self._wake_at = time
            self._out.append(WakeAt(time))

    def _prepare_car(self, running: Worker, now: float) -> None:
        """Write the convoy's next car while this one runs, or a hole would open behind each."""
        workers = [w for w in self.workers if w is running or w.can_run(now)]
        if not any(w.has_turn(Lane.EXPRESS) for w in workers):
            epochs = _epochs(workers)
            free_at = max(now, running.started_at + running.cost.turn(running.turn_rows))
            if car := self._schedule.next_car([e for e in epochs if e.pace], free_at):
                epochs[car.epoch].queues[Lane.EXPRESS] += self._fill(car.epoch.send(car, free_at))

    def _from_heads(self, workers: list[Worker], now: float) -> Worker | None:
        if prepared := [worker for worker in workers if worker.has_turn(Lane.EXPRESS)]:
            return prepared[0].take_express()
        epochs = _epochs(workers)
        for epoch, worker in epochs.items():
            if epoch.probes and not epoch.in_flight:
                worker.turn = self._fill([epoch.send_probe(now)])
                return worker
        serving = [epoch for epoch in epochs if epoch.pace]
        if serving and (turn := self._schedule.next_turn(serving, now)):
            worker = epochs[turn.epoch]
            worker.turn = self._fill(turn.epoch.send(turn, now))
            return worker
        self._sleep_until(self._schedule.wake_at, now)
        return None

    def _fill(self, batches: list[tuple[Batch, bytes]]) -> list[Batch]:
        self._out += (Fill(*new) for new in batches)
        return [batch for batch, _ in batches]

    def _from_queues(self, workers: list[Worker], now: float) -> Worker | None:
        bulky = [worker for worker in workers if worker.has_turn(Lane.BULK)]
        bulky.sort(key=lambda worker: worker.bulk_waits_since)
        for worker in bulky:
            first = worker.queues[Lane.BULK][0]
            starved = now > worker.bulk_waits_since + STARVED_PERIODS * first.hint.period_s
            if starved or first.probe:
                return worker.take_bulk(max(first.rows, first.hint.car_rows), now)
        if express := [worker for worker in workers if worker.has_turn(Lane.EXPRESS)]:
            return min(express, key=lambda w: w.queues[Lane.EXPRESS][0].arrived_at).take_express()
        if not bulky:
            return None
        expected = [worker for worker in workers if now < worker.expected_until]
        turns = max(worker.queues[Lane.BULK][0].hint.bulk_turns for worker in bulky)
        for worker in bulky:
            first = worker.queues[Lane.BULK][0]
            rows: float = max(first.rows, first.hint.car_rows)
            if expected:
                due_at = min(other.express_due_at for other in expected)
                longest_s = max((due_at - self._gap_at) / turns, worker.cost.turn(int(rows)))
                rows = bulk_rows(worker.cost, due_at - now, longest_s)
            if rows >= first.rows:
                return worker.take_bulk(rows, now)
        self._sleep_until(min(worker.expected_until for worker in expected), now)
        return None


def _epochs(workers: list[Worker]) -> dict[Epoch, Worker]:
    return {worker.head.epoch: worker for worker in workers if worker.head and worker.head.epoch}
