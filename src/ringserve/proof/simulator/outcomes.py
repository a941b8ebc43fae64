"""Judges a command's last answer, at the moment that the loader gives it.

- Success means that the plan which was asked for is in force.
- A change that has failed is over, so that it cannot take traffic later.
"""

from msgspec.structs import replace

from ringserve.loader.journal.state import State
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Settled
from ringserve.protocol.plan.schema import Plan


def require_in_force(state: State, plan: Plan, settled: Settled) -> None:
    live = state.load(settled.generation)
    if live is None:
        return
    said = f"generation {live.generation} was reported as a success"
    assert replace(live.load.plan, rings=plan.rings) == plan, f"{said}, with other settings"
    if not state.is_wanted(live):  # It has served, and a later load has replaced it since.
        return
    rings = live.standing()
    assert rings.keys() == {ring.name for ring in plan.rings}, f"{said}, with rings {[*rings]}"
    for written in plan.rings:
        ring = rings[written.name]
        is_excused = settled.held or written.name in settled.missing_rings
        assert ring.state == RingState.SERVING or is_excused, f"{said}, before {ring.id} serves"
        assert written.same_slices(ring.ring), f"{said}, with other slices in {ring.id}"
        for host in set(ring.hosts).difference(written.hosts, written.standby):
            assert host in " ".join(settled.notes), f"{said}, with no word of host {host}"


def require_over(state: State, plan: Plan, generation: int) -> None:
    """A load that had become whole stays, though its command may fail for a later fault."""
    live = state.live.get(generation)
    if live is None:
        return
    intent, said = state.intent(live), f"generation {generation} was reported as a failure"
    asked = [t for t in intent.wanted() if (t.generation, t.written) == (generation, plan)]
    if intent.want in asked:
        assert not intent.pending, f"{said}, and its rollout goes on"
    elif intent.canary in asked:
        assert not intent.canary_before, f"{said}, and its amendment goes on"
        assert live.within(RingState.SERVING), f"{said}, and may yet take its share"
