"""The way of one placement's transfers (see `protocol.tier`) through this host.

- The host's stages make a transfer's moves side by side. Each is given one piece at a time, in
  order with its steps, so no step waits behind a long copy.
- A simulated device copies beside its steps, as a GPU does. Its stage gets the moves when that time
  is over, so a block that was overwritten meanwhile is not spilled.
- Transfers end with their epoch. The probe of the next one is behind any piece that a stage has.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from ringserve.host.agent.instructions import Instruction, MoveBlocks, ToPeer, WakeAt
from ringserve.host.agent.membership import Membership
from ringserve.host.agent.slot import TIMER_ERROR_S, DeviceSlot
from ringserve.host.agent.supervisor import Supervisor
from ringserve.host.stage.messages import Move, Moved
from ringserve.protocol.tier import MOVE, Direction, Transfer


@dataclass(slots=True)
class _Part:
    """What one stage still has to do of a transfer."""

    due_at: float
    made: int = 0


@dataclass(slots=True)
class _Visit:
    transfer: Transfer
    parts: dict[Supervisor, _Part]
    failed: set[int] = field(default_factory=set)


class Transfers:
    def __init__(
        self, member: Membership, slots: dict[int, DeviceSlot], out: list[Instruction]
    ) -> None:
        self._out = out
        self._member = member
        self._slots = slots
        self._visits: deque[_Visit] = deque()
        self._newest = -1
        self._wake_at = math.inf

    def end_epoch(self) -> None:
        self._visits.clear()
        self._newest = -1

    def take(self, transfer: Transfer, stages: list[Supervisor], now: float) -> None:
        # The head gives a transfer up once a later one is back, and then reuses its blocks.
        if transfer.number <= self._newest:
            return
        self._newest = transfer.number
        count = len(transfer.moves) // MOVE.itemsize
        copied = 0 if transfer.direction is Direction.DROP else count
        parts = {stage: _Part(stage.copied_by(copied, now)) for stage in stages if count}
        self._visits.append(_Visit(transfer, parts))
        self.advance(now)

    def wake(self, now: float) -> None:
        if self._visits:
            self._wake_at = math.inf if now >= self._wake_at - TIMER_ERROR_S else self._wake_at
            self.advance(now)

    def advance(self, now: float) -> None:
        visits = self._visits
        while visits and not visits[0].parts:
            done = visits.popleft()
            failed = tuple(sorted(done.failed.union(done.transfer.failed)))
            self._pass_on(replace(done.transfer, failed=failed), now)
        firsts = {stage: visit for visit in reversed(visits) for stage in visit.parts}
        for stage, visit in firsts.items():
            part = visit.parts[stage]
            if now < part.due_at:
                self._sleep_until(part.due_at, now)
            elif stage.loaded and not stage.on_moved:
                self._give(stage, visit)

    def returned(self, transfer: Transfer, now: float) -> None:
        """Take one that has been all the way round."""
        assert self._member.head
        self._member.head.transferred(transfer)
        self._slots[0].dispatch(now)

    def _pass_on(self, transfer: Transfer, now: float) -> None:
        if len(self._member.hosts) == 1:
            self.returned(transfer, now)
        else:
            self._out.append(ToPeer(self._member.next_host, transfer))

    def _sleep_until(self, time: float, now: float) -> None:
        if not now < self._wake_at <= time:
            self._wake_at = time
            self._out.append(WakeAt(max(time, now + TIMER_ERROR_S)))

    def _give(self, stage: Supervisor, visit: _Visit) -> None:
        ring, direction = visit.transfer.ring, visit.transfer.direction
        moves = visit.transfer.moves[visit.parts[stage].made * MOVE.itemsize :]
        most = stage.tier.may_hold(len(moves) // MOVE.itemsize * (direction is Direction.SPILL))
        stage.on_moved = partial(self._moved, stage, visit)
        order = Move(ring, visit.transfer.epoch, direction, moves, most)
        self._out.append(MoveBlocks(ring.unplaced, stage.index, order))

    def _moved(self, stage: Supervisor, visit: _Visit, answer: Moved) -> None:
        part = visit.parts[stage]
        visit.failed.update(part.made + index for index in answer.failed)
        part.made += answer.count
        if part.made * MOVE.itemsize == len(visit.transfer.moves):
            del visit.parts[stage]
