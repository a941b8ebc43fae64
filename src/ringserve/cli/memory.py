"""What `check` says that a plan needs of each host's memory and devices, and whether that fits.

- Caches count as full. An overlap holds two generations, and the next weights are staged.
  With `device_gb`, two generations share what that leaves of their caches.
- A standby stages every slice of its rings, mirrors their caches, and must run one host's stages.
  In a reload it does so for two generations, if it has the room.
- A need is compared with what is free now if all that runs there stays. If a running generation
  would give way, it is compared with all the memory there is.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import astuple, replace

from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import Pin
from ringserve.cli.terminal import table
from ringserve.protocol.operator import HostMemory
from ringserve.protocol.plan.fit import SWAP, Placed, fits_beside
from ringserve.protocol.plan.schema import Plan, Stage
from ringserve.rows import cache_blocks

Footprints = Callable[[str, Stage], Footprint | None]
"""What a stage would take on a host, if that is known."""


class Need(Struct):
    """One host's memory needs. Its capacities are 0 where they are unknown."""

    needs_bytes: int = 0
    """Host memory for running stages."""
    staged_bytes: int = 0
    """Host memory for staged weights: always on a standby, and elsewhere during a reload."""
    mirror_bytes: int = 0
    host_cache_bytes: int = 0
    """The most that the cache's second tier takes. It uses only memory that is spare."""
    devices: dict[str, int] = {}
    standby: bool = False
    counted: bool = False
    """The back end only counts its memory, so everything fits."""
    available_bytes: int = 0
    total_bytes: int = 0
    device_room: dict[str, tuple[int, int]] = {}
    """Each device's free and total bytes."""

    @property
    def host_bytes(self) -> int:
        return self.needs_bytes + self.staged_bytes + self.mirror_bytes


class StageNeed(Struct):
    weight_bytes: int
    cache_bytes: int
    overlap_bytes: int
    """The least for an overlap reload: two sets of weights, and a cache for one request in each."""

    @property
    def cells(self) -> list[str]:
        """Table cells, in the decimal GB of `device_gb`."""
        return [f"{size / 1e9:.4g} GB" for size in astuple(self)]


def stage_need(placed: Placed, taken: Footprint) -> StageNeed:
    cache_bytes = cache_blocks(placed.limits.cache_rows) * taken.block_bytes
    least = taken.weight_bytes + placed.least_blocks * taken.block_bytes
    return StageNeed(taken.weight_bytes, cache_bytes, 2 * least)


class Loan(Struct):
    """What an overlap reload to other weights of the same shape takes from one ring's cache."""

    borrowed_bytes: int
    """The cache that the new weights displace on the ring's fullest device."""
    shared_cache_rows: int
    """The cache rows that the two generations then share."""
    fits: bool


def loans(plan: Plan, pin: Pin) -> dict[str, Loan]:
    """For each ring whose devices are too small for two whole generations."""
    found = {}
    for ring in plan.rings if plan.reload.strategy == "overlap" else ():
        old, new = (Placed(ring, each, plan.limits) for each in (pin, replace(pin, digests={})))
        if short := [each for each in fits_beside(new, [old]).values() if each.borrowed]:
            # The new generation's cache starts empty, so only the old one's gives anything up.
            borrowed = max(max(0, each.borrowed - each.whole_caches // 2) for each in short)
            rows = min(each.shared_rows for each in short)
            found[ring.name] = Loan(borrowed, rows, all(each.is_possible for each in short))
    return found


def loan_lines(found: Mapping[str, Loan], plan: Plan, pin: Pin) -> Iterator[str]:
    if pin.sizes and not found:
        size = f"device_gb = {pin.sizes.device_bytes / 1e9:g}"
        yield f"A reload by {plan.reload.strategy} fits in {size}, with whole caches."
    for ring, loan in found.items():
        if loan.fits:
            yield (
                f"A reload of ring {ring} borrows {loan.borrowed_bytes / 1e9:.3g} GB a device from "
                f"the cache. Both generations then share {loan.shared_cache_rows:,} rows, where "
                f"one has {plan.limits.cache_rows:,}."
            )
        else:
            yield f"The devices of ring {ring} cannot hold two sets of weights: {SWAP}."


def reported(hosts: Mapping[str, HostMemory], otherwise: Footprints) -> Footprints:
    """A host that has yet to fetch the model reports none. Its devices' room is then unknown."""
    known = {
        (host, each.first_layer, each.last_layer, each.device): each
        for host, memory in hosts.items()
        for each in memory.footprints
    }

    def of(host: str, stage: Stage) -> Footprint | None:
        if found := known.get((host, stage.first_layer, stage.last_layer, stage.device)):
            return found
        found = otherwise(host, stage)
        return found and replace(found, device_free_bytes=0, device_total_bytes=0)

    return of


def needs(plan: Plan, footprints: Footprints, hosts: Mapping[str, HostMemory]) -> dict[str, Need]:
    stages: dict[str, list[Stage]] = {}
    for ring in plan.rings:
        for stage in ring.stages:
            stages.setdefault(stage.host, []).append(stage)
    found = {host: _running(plan, footprints, host, own) for host, own in stages.items()}
    for host in dict.fromkeys(h for ring in plan.rings for h in ring.standby if h not in stages):
        found[host] = _standing_by(plan, footprints, host, stages)
    for host in found.keys() & hosts.keys():
        found[host].available_bytes = hosts[host].available_bytes
        found[host].total_bytes = hosts[host].total_bytes
    return {host: need for host, need in found.items() if need.host_bytes or need.devices}


def _running(plan: Plan, footprints: Footprints, host: str, stages: list[Stage]) -> Need:
    need = Need()
    devices: Counter[str] = Counter()
    for number, each in enumerate(filter(None, (footprints(host, stage) for stage in stages))):
        size = each.weight_bytes + cache_blocks(plan.limits.cache_rows) * each.block_bytes
        need.counted = each.memory == "counted"
        need.host_cache_bytes += plan.limits.tier_blocks * each.block_bytes
        # Weights that run in host memory are staged where they will run.
        if plan.reload.strategy == "swap" or each.memory != "host":
            need.staged_bytes += each.weight_bytes
        if each.memory == "host":
            need.needs_bytes += size
        elif need.counted:
            devices[each.device or str(number)] += size
        else:
            devices[each.device] += size
            need.device_room[each.device] = each.device_free_bytes, each.device_total_bytes
    need.devices = dict(devices)
    return need


def _standing_by(
    plan: Plan, footprints: Footprints, standby: str, stages: Mapping[str, list[Stage]]
) -> Need:
    rings = [ring for ring in plan.rings if standby in ring.standby]
    need = Need(standby=True)
    for host in {host for ring in rings for host in ring.hosts}:
        taken = _running(plan, footprints, standby, stages[host])
        need.needs_bytes = max(need.needs_bytes, taken.needs_bytes)
        need.devices = dict(Counter(need.devices) | Counter(taken.devices))
        need.device_room |= taken.device_room
        need.counted |= taken.counted
    slices = list(filter(None, (footprints(standby, s) for ring in rings for s in ring.stages)))
    need.staged_bytes = sum(
        {(e.first_layer, e.last_layer): e.weight_bytes for e in slices}.values()
    )
    blocks = cache_blocks(plan.limits.mirrored_rows)
    need.mirror_bytes = blocks * sum(each.block_bytes for each in slices)
    return need


def shortfalls(found: Mapping[str, Need], gives_way: Callable[[Need], bool]) -> Iterator[str]:
    """Describe each shortage. `gives_way` says whether a host's present stages would be freed."""
    for host, need in found.items():
        if need.counted:
            continue
        memories = {host: (need.host_bytes, need.available_bytes, need.total_bytes)}
        for device, size in need.devices.items():
            memories[f"{host}'s device {device}".rstrip()] = size, *need.device_room[device]
        for name, (size, free, total) in memories.items():
            room, state = (total, "in all") if gives_way(need) else (free, "free")
            if total and size > room:
                yield f"{name} needs {_size(size)} and has {_size(room) or 'none'} {state}"


def overlap_fits(found: Mapping[str, Need]) -> bool:
    known = all(need.total_bytes for need in found.values())
    return bool(found) and known and not any(shortfalls(found, lambda need: need.standby))


def lines(found: Mapping[str, Need], plan: Plan, pin: Pin) -> list[str]:
    generations = 1 if plan.reload.strategy == "swap" else 2
    rows = []
    for host, need in found.items():
        device = max(need.devices.values(), default=0)
        sizes = device, need.needs_bytes, need.staged_bytes, need.mirror_bytes
        peak = generations * device
        peak = min(peak, pin.sizes.device_bytes) if pin.sizes else peak
        waiting = (need.staged_bytes + need.mirror_bytes) * (2 if need.standby else 1)
        peaks = peak, waiting + generations * need.needs_bytes
        spare = need.available_bytes, need.host_cache_bytes
        rows.append((host, *map(_size, (*sizes, *peaks, *spare))))
    header = ("HOST", "A DEVICE", "STAGES IN RAM", "STAGED", "MIRROR", "DEVICE PEAK", "RAM PEAK")
    found_lines = table((*header, "RAM FREE NOW", "HOST CACHE, IF SPARE"), rows)
    if any(need.counted for need in found.values()):
        return ["Memory that a real model of this size would take:", *found_lines]
    return found_lines


def _size(size: int) -> str:
    if size >= 2**30:
        return f"{size / 2**30:,.1f} GiB"
    return f"{size / 2**20:.1f} MiB" if size else ""
