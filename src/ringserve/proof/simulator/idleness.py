"""A healthy ring with waiting work and free cache runs a step. See `head.lending`."""

from collections import Counter

from ringserve.head.core import Head
from ringserve.head.epoch import Epoch
from ringserve.host.agent.core import AgentCore
from ringserve.host.agent.slot import DeviceSlot
from ringserve.host.agent.supervisor import State
from ringserve.proof.simulator.world import World

IDLE_TICKS = 4


class Idleness:
    """Looks at one agent's heads after each tick, when the scheduler has just been asked."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._ticks: Counter[Head] = Counter()
        """How often each has left its device idle since it last read a prompt."""

    def tick(self, core: AgentCore, now: float) -> None:
        earlier, self._ticks = self._ticks, Counter()
        for pipeline in core.pipelines:
            head = pipeline.member.head
            if head and head.epoch and head.epoch.serves and pipeline.member.lease.holds(now):
                self._count_rare_states(head.epoch)
                slot = pipeline.slots[0]
                if _has_work(head.epoch) and not _is_reading(slot):
                    is_idle = all(s.state is State.IDLE and not s.background for s in slot.stages)
                    ticks = self._ticks[head] = earlier[head] + is_idle
                    self._world.require(ticks < IDLE_TICKS, f"{head.id} idles beside waiting work")

    def _count_rare_states(self, epoch: Epoch) -> None:
        reached = self._world.reached
        for session in epoch.work.sessions.values():
            reached["prefix lent"] += session.runs_first is not session and not session.group
            reached["flex work promoted"] += session.request.flex and not session.is_flex


def _has_work(epoch: Epoch) -> bool:
    waiting = epoch.work.queues.waiting
    is_short = any(each.lacks_room or each.is_fetching for each in waiting)
    return not is_short and not all(each.is_barred for each in waiting)


def _is_reading(slot: DeviceSlot) -> bool:
    """Whether any head of the device has more than its streams' rows in the ring."""
    epochs = (queue.head.epoch for queue in slot.queues if queue.head and queue.head.epoch)
    flights = (flight for epoch in epochs for lane in epoch.flights.values() for flight in lane)
    return any(each.ends and not each.ends.is_microbatch for each in flights)
