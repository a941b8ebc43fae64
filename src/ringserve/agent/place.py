"""A place stands for one device. Its stages, one for each generation, take turns on it."""

from ringserve.agent.instructions import Fill, Instruction, RunTurn
from ringserve.agent.worker import Worker
from ringserve.protocol.ring import Batch, Lane


class Place:
    def __init__(self, out: list[Instruction]) -> None:
        self.workers: list[Worker] = []
        """The one that has waited longest comes first."""
        self.slowdown = 1.0
        self._out = out

    def dispatch(self, now: float) -> None:
        """Start a turn, if the place is free and a stage has one to run."""
        # A hung stage loses its hold, so that it cannot stop another generation.
        if any(worker.phase == "running" and not worker.overdue_s for worker in self.workers):
            return
        for worker in self.workers:
            if worker.can_run(now) and (turn := worker.turn or self._next_turn(worker, now)):
                worker.turn, worker.phase, worker.turn_s = turn, "running", 0
                self._out.append(RunTurn(worker.ring, worker.index, turn, self.slowdown))
                self.workers.remove(worker)
                self.workers.append(worker)
                return

    def _next_turn(self, worker: Worker, now: float) -> list[Batch]:
        if worker.head:
            fills = [Fill(*new) for new in worker.head.next_turn(now)]
            self._out += fills
            return [fill.batch for fill in fills]
        for lane in Lane:
            if queue := worker.queues[lane]:
                return [queue.popleft()]
        return []
