"""Whether stages fit their devices, where a plan says how large those are (`device_gb`).

A device is a host, a ring's name and a stage's index. Alone, a stage must fit with its whole cache.
Beside others, it borrows from their caches, which must then still hold one request each.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from ringserve.backends.interface import Pin
from ringserve.protocol.fence import written_name
from ringserve.protocol.plan.schema import Limits, Plan, Ring
from ringserve.protocol.plan.values import PlanError
from ringserve.rows import BLOCK_ROWS, cache_blocks

MAX_CACHE_ROWS = 2**24
"""An order to resize a cache has a bit for each block, and must fit in a socket's buffer."""
SWAP = 'use strategy = "swap"'
RENAME = "another model has that device, so rename the ring"


class Placed(NamedTuple):
    """One ring of one generation."""

    ring: Ring
    pin: Pin
    limits: Limits

    @property
    def least_blocks(self) -> int:
        """The cache for one request of the longest context."""
        longest = min(self.limits.context_tokens, self.pin.context_tokens or 2**32)
        return cache_blocks(min(self.limits.cache_rows, longest))


class Fit(NamedTuple):
    """What some stages need of their one device, in bytes."""

    device: int
    weight_sets: int
    weights: int
    whole_caches: int
    least_caches: int
    block: int
    """Of the first of those stages."""

    @property
    def borrowed(self) -> int:
        return max(0, self.weights + self.whole_caches - self.device)

    @property
    def shared_rows(self) -> int:
        """What the caches can hold together."""
        return max(0, self.whole_caches - self.borrowed) // self.block * BLOCK_ROWS

    @property
    def is_possible(self) -> bool:
        return self.weights + self.least_caches <= self.device


def fit(index: int, rings: Sequence[Placed]) -> Fit | None:
    """For the stages at this index of the rings. None if no plan gives the device a size."""
    sized = [each.pin.sizes for each in rings if each.pin.sizes]
    if not sized:
        return None
    weights: list[tuple[object, int]] = []
    whole = least = first_block = 0
    for placed in rings:
        ring, pin, limits = placed
        layers = ring.stages[index].layers
        # A plan with no `device_gb` has no sizes either, and is taken to be like the others.
        weight_bytes, block = (pin.sizes or sized[0]).of(layers)
        if (copy := ((pin.digests, pin.arithmetic, layers), weight_bytes)) not in weights:
            weights.append(copy)
        whole += cache_blocks(limits.cache_rows) * block
        least += placed.least_blocks * block
        first_block = first_block or block
    device = min(each.device_bytes for each in sized)
    held = sum(size for _, size in weights)
    return Fit(device, len(weights), held, whole, least, first_block)


def fits_beside(new: Placed, others: Iterable[Placed]) -> dict[int, Fit]:
    """For each stage whose device has a size: how it fits with those others that share it."""
    name = written_name(new.ring.name)
    namesakes = [each for each in others if written_name(each.ring.name) == name]
    found = {}
    for index, stage in enumerate(new.ring.stages):
        there = (e for e in namesakes if stage.host in hosts_at(e.ring, index))
        if together := fit(index, [new, *there]):
            found[index] = together
    return found


def hosts_at(ring: Ring, index: int) -> set[str]:
    """The host of the ring's stage at this index, if it has one."""
    return {stage.host for stage in ring.stages[index : index + 1]}


def check_fit(
    plan: Plan, pin: Pin, running: Sequence[Placed] = (), others: Sequence[Placed] = ()
) -> None:
    """Refuse a plan that cannot fit its devices: alone, beside all the rings of `others` models,
    or beside those and any one of its own model's `running` rings."""
    loads = [(pin, plan.limits), *((each.pin, each.limits) for each in (*running, *others))]
    if any(p.sizes for p, _ in loads) and any(e.cache_rows > MAX_CACHE_ROWS for _, e in loads):
        raise PlanError(f"beside a plan with device_gb, cache_rows is at most {MAX_CACHE_ROWS}")
    by_name = defaultdict(list)
    for each in running:
        by_name[written_name(each.ring.name)].append(each)
    for ring in plan.rings:
        new = Placed(ring, pin, plan.limits)
        for index, alone in fits_beside(new, ()).items():
            if alone.borrowed:
                rows = alone.shared_rows - cache_blocks(0) * BLOCK_ROWS
                less = f"lower cache_rows to {rows}, or " if rows > 0 else ""
                needs = (
                    f"its weights take {_gb(alone.weights)} and its cache {_gb(alone.whole_caches)}"
                )
                raise _refusal(ring, index, alone, f"{needs}; {less}use more stages")
        former = by_name[written_name(ring.name)]
        for beside, cure in (others, RENAME), *(([each, *others], SWAP) for each in former):
            for index, found in fits_beside(new, beside).items():
                if not found.is_possible:
                    needs = (
                        f"its weights and the running ones take {_gb(found.weights)}, and the "
                        f"caches for one request each of context_tokens {_gb(found.least_caches)}"
                    )
                    raise _refusal(ring, index, found, f"{needs}; {cure}")


def _refusal(ring: Ring, index: int, found: Fit, why: str) -> PlanError:
    where = f"ring {written_name(ring.name)}, stage {index} on {ring.stages[index].host}"
    return PlanError(f"{where} does not fit in device_gb = {found.device / 1e9:g}: {why}")


def _gb(size: int) -> str:
    return f"{size / 1e9:.4g} GB"
