"""How a plan differs from the running one, and what loading it would mean."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import asdict, replace

from ringserve.backends.interface import Pin
from ringserve.backends.registry import renewed
from ringserve.protocol.plan.schema import Plan, Ring, Stage
from ringserve.protocol.plan.values import PlanError


def same_model(one: Pin, other: Pin) -> bool:
    """Whether the pins are of the same bytes. The day and the release that made them may differ."""
    one, other = renewed(one.bare), renewed(other.bare)
    return replace(one, date=other.date, arithmetic=other.arithmetic, sizes=other.sizes) == other


def same_weights(one: Pin, other: Pin) -> bool:
    """Whether the tensors and the files that matter are equal, whatever the plans' settings."""
    return renewed(one).digests == renewed(other).digests


def same_files(old: Pin, new: Pin) -> bool:
    """Whether nodes that fetch by the old pin would find its pieces in the new one's files."""
    return not (old.inventory and new.inventory) or old.inventory.digest() == new.inventory.digest()


def differences(old: Plan, old_pin: Pin, new: Plan, new_pin: Pin) -> Iterator[str]:
    yield from _changed("", _model(old, old_pin), _model(new, new_pin))
    changed = renewed(old_pin).digests.items() ^ renewed(new_pin).digests.items()
    if changed:
        every = old_pin.digests.keys() | new_pin.digests.keys()
        yield f"weights: {len(dict(changed))} of {len(every)} tensors and files differ"
    elif not same_files(old_pin, new_pin):
        yield "weights: the same tensors lie in other files"
    yield from _changed("", old.settings, new.settings)
    yield from _changed("reload.", asdict(old.reload), asdict(new.reload))
    yield from changed_limits(old, new)
    before = {ring.name: ring for ring in old.rings}
    after = {ring.name: ring for ring in new.rings}
    for name in before | after:
        if name not in after:
            yield f"ring {name}: removed"
        elif name not in before:
            yield f"ring {name}: added"
        else:
            yield from _moved(before[name], after[name])
    if before == after and list(before) != list(after):
        yield "the rings are in another order"


def changed_limits(old: Plan, new: Plan) -> Iterator[str]:
    return _changed("limits.", asdict(old.limits), asdict(new.limits))


def outage(old: Plan, new: Plan, *, stops_all: bool) -> str:
    """Why clients would be refused if `new` were loaded over `old`, or empty text."""
    if new.name != old.name:
        return f"clients that ask for {old.name!r} are refused once it is retired"
    if stops_all:
        return "swap must stop every running ring to make room for its first step"
    return ""


def swap_stops_all(answering: Iterable[Ring], new: Plan) -> bool:
    first = {host for ring in new.rings[: new.reload.rings_at_a_time or 1] for host in ring.hosts}
    return new.reload.strategy == "swap" and all(first & set(ring.hosts) for ring in answering)


def only_hosts_differ(old: Plan, new: Plan) -> bool:
    """Whether `new` moves stages to other hosts, and changes nothing else but standbys."""
    if replace(new, rings=old.rings) != old or len(old.rings) != len(new.rings):
        return False
    pairs = list(zip(old.rings, new.rings, strict=True))
    same_rings = all(one.name == other.name and one.same_slices(other) for one, other in pairs)
    return same_rings and any(one.stages != other.stages for one, other in pairs)


def on_running_hosts(plan: Plan, running: Plan) -> Plan:
    """The plan, with each ring on the hosts that the running ring of its name has now.

    A host of the plan that stands by for that ring now goes on doing so.
    """
    namesakes = {ring.name: ring for ring in running.rings}
    written = {host for ring in plan.rings for host in ring.hosts}
    rings = []
    for ring in plan.rings:
        now = namesakes.get(ring.name, ring)
        hosts = now.stage_hosts
        if len(hosts) != len(ring.stages):
            raise PlanError(
                f"--keep-hosts: ring {ring.name} has {len(ring.stages)} stages in the plan, "
                f"but runs with {len(hosts)}; write its hosts in the plan instead"
            )
        freed = (h for h in now.standby if h in written and h not in hosts + ring.standby)
        rings.append(replace(ring.placed_on(hosts), standby=(*ring.standby, *freed)))
    return replace(plan, rings=tuple(rings))


def on_todays_rings(earlier: Plan, today: Plan) -> Plan:
    """An earlier plan on today's rings, hosts, devices and standbys, with their way to reload.

    A ring gets its earlier split back if it had as many stages then.
    """
    namesakes = {ring.name: ring for ring in earlier.rings}
    rings = []
    for ring in today.rings:
        split = namesakes.get(ring.name, ring).stages
        if len(split) != len(ring.stages):
            split = ring.stages
        stages = tuple(
            replace(then, host=now.host, device=now.device)
            for then, now in zip(split, ring.stages, strict=True)
        )
        rings.append(replace(ring, stages=stages))
    return replace(earlier, rings=tuple(rings), reload=today.reload)


def _model(plan: Plan, pin: Pin) -> dict[str, object]:
    return {
        "name": plan.name,
        "model": plan.model,
        "back end": pin.backend,
        "arithmetic": pin.arithmetic,
        "layers": pin.layers,
        "the chat template's date": pin.date or "not set",
    }


def _changed(prefix: str, old: Mapping[str, Any], new: Mapping[str, Any]) -> Iterator[str]:
    for key in {**old, **new}:
        if old.get(key) != new.get(key):
            before, after = ("not set" if at.get(key) is None else at[key] for at in (old, new))
            yield f"{prefix}{key}: {before} -> {after}"


def _moved(old: Ring, new: Ring) -> Iterator[str]:
    def slot(ring: Ring, index: int) -> str:
        return _described(ring.stages[index]) if index < len(ring.stages) else "none"

    if old.standby != new.standby:
        before = ", ".join(old.standby) or "none"
        yield f"ring {new.name}, standby: {before} -> {', '.join(new.standby) or 'none'}"
    for index in range(max(len(old.stages), len(new.stages))):
        if slot(old, index) != slot(new, index):
            yield f"ring {new.name}, stage {index}: {slot(old, index)} -> {slot(new, index)}"


def _described(stage: Stage) -> str:
    return f"layers {stage.layers_text} on {stage.host} {stage.device}".rstrip()
