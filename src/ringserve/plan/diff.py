"""How a plan differs from the running one, and what loading it would mean."""

from collections.abc import Iterator, Mapping
from typing import Any

from msgspec.structs import asdict

from ringserve.backends.interface import Pin
from ringserve.plan.schema import Plan, Ring, Stage


def differences(old: Plan, old_pin: Pin, new: Plan, new_pin: Pin) -> Iterator[str]:
    yield from _changed("", _model(old, old_pin), _model(new, new_pin))
    changed = old_pin.digests.items() ^ new_pin.digests.items()
    if changed:
        every = old_pin.digests.keys() | new_pin.digests.keys()
        yield f"weights: {len(dict(changed))} of {len(every)} tensors and files differ"
    yield from _changed("", old.settings, new.settings)
    yield from _changed("reload.", asdict(old.reload), asdict(new.reload))
    yield from _changed("limits.", asdict(old.limits), asdict(new.limits))
    before, after = ({ring.name: ring for ring in plan.rings} for plan in (old, new))
    for name in before | after:
        if name not in after:
            yield f"ring {name}: removed"
        elif name not in before:
            yield f"ring {name}: added"
        else:
            yield from _moved(before[name], after[name])
    if before == after and list(before) != list(after):
        yield "the rings are in another order"


def outage(old: Plan, new: Plan) -> str:
    """Why clients would be refused if `new` were loaded over `old`, or empty text."""
    if new.name != old.name:
        return f"clients that ask for {old.name!r} are refused once it is retired"
    first = {host for ring in new.rings[: new.reload.rings_at_a_time or 1] for host in ring.hosts}
    if new.reload.strategy == "swap" and all(first & set(ring.hosts) for ring in old.rings):
        return "swap must stop every running ring to make room for its first step"
    return ""


def _model(plan: Plan, pin: Pin) -> dict[str, object]:
    return {
        "name": plan.name,
        "model": plan.model,
        "back end": pin.backend,
        "arithmetic": pin.arithmetic,
        "layers": pin.layers,
    }


def _changed(prefix: str, old: Mapping[str, Any], new: Mapping[str, Any]) -> Iterator[str]:
    for key in {**old, **new}:
        if old.get(key) != new.get(key):
            yield f"{prefix}{key}: {old.get(key, 'not set')} -> {new.get(key, 'not set')}"


def _moved(old: Ring, new: Ring) -> Iterator[str]:
    def place(ring: Ring, index: int) -> str:
        return _place(ring.stages[index]) if index < len(ring.stages) else "none"

    for index in range(max(len(old.stages), len(new.stages))):
        if place(old, index) != place(new, index):
            yield f"ring {new.name}, stage {index}: {place(old, index)} -> {place(new, index)}"


def _place(stage: Stage) -> str:
    return f"layers {stage.layers_text} on {stage.host} {stage.device}".rstrip()
