"""How a plan differs from the running one, and what loading it would mean."""

from collections.abc import Iterator, Mapping
from typing import Any

from msgspec.structs import asdict

from ringserve.backends.interface import Pin
from ringserve.plan.schema import Plan, Ring, Stage


def differences(old: Plan, old_pin: Pin, new: Plan, new_pin: Pin) -> Iterator[str]:
    yield from _changed("", {"name": old.name, "model": old.model}, asdict(new), only_old=True)
    changed = old_pin.digests.items() ^ new_pin.digests.items()
    if changed:
        every = old_pin.digests.keys() | new_pin.digests.keys()
        yield f"weights: {len(dict(changed))} of {len(every)} tensors and files differ"
    kinds = ("backend", "arithmetic", "layers")
    yield from _changed("model ", {k: getattr(old_pin, k) for k in kinds}, asdict(new_pin), True)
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


def _changed(
    prefix: str, old: Mapping[str, Any], new: Mapping[str, Any], only_old: bool = False
) -> Iterator[str]:
    for key in old if only_old else {**old, **new}:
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
