"""Which weights a host reads into its memory ahead of time, and how many processes it parks.

- The host holds exactly the slices that its assignment stages, and reads `READERS` at a time.
- A read that fails is reported, and tried again after `RETRY_S`. Its failure counts only against
  the load that it was begun for: the files may be mended by the next, or lie in another folder.
  So a slice that several loads want is read for the newest.
- A parked process has started and waits for a job. There is one for each stage that a reload or a
  takeover would start. Against crashes there is one for each device slot, up to `CRASHES_AT_ONCE`.
"""

from collections import Counter
from collections.abc import Callable, Collection, Sequence

from msgspec import Struct

from ringserve.backends.interface import Layout
from ringserve.host.keeper.holdings import Inheritable, Kept, Memory, WeightsId
from ringserve.host.stage.messages import Failed
from ringserve.protocol.control import Load, Staged, Staging

READERS = 2
RETRY_S = 10.0
CRASHES_AT_ONCE = 2
"""A parked process costs 1.5 MB or more, and is replaced as soon as it is used."""


class WeightsNote(Struct, frozen=True, tag=True):
    """What the next agent is told about staged weights."""

    id: WeightsId
    layout: Layout


class Shelf(Inheritable[WeightsId, WeightsNote, Memory]):
    """The weights that wait in one host's memory, read and verified."""

    def __init__(self) -> None:
        super().__init__()
        self.wanted: dict[WeightsId, Load] = {}
        self._generations: dict[int, list[WeightsId]] = {}
        self._reading: dict[WeightsId, Load] = {}
        self._failed: dict[WeightsId, tuple[Failed, float]] = {}

    def assign(self, staging: Sequence[Staging]) -> None:
        earlier, self.wanted = self.wanted, {}
        self._generations = {}
        for each in staging:
            slices = [WeightsId.of(each.load.pin, layers) for layers in each.slices]
            self._generations[each.load.generation] = slices
            for weights in slices:
                other = self.wanted.get(weights, each.load)
                self.wanted[weights] = max(each.load, other, key=lambda load: load.generation)
        self.kept = {
            weights: Kept(kept.note, kept.memory)
            for weights, kept in self.kept.items()
            if weights in self.wanted
        }
        self._failed = {
            weights: why
            for weights, why in self._failed.items()
            if self.wanted.get(weights) == earlier[weights]
        }

    def next_read(
        self, now: float, on_disk: Callable[[WeightsId, Load], object] = lambda *_: True
    ) -> WeightsId | None:
        """Return a slice to read now. One `read_ended` must follow."""
        if len(self._reading) < READERS:
            for weights, load in self.wanted.items():
                resting = weights in self._failed and now < self._failed[weights][1] + RETRY_S
                is_due = not (resting or weights in self.kept or weights in self._reading)
                if is_due and on_disk(weights, load):
                    self._reading[weights] = load
                    return weights
        return None

    def read_ended(
        self, weights: WeightsId, result: tuple[Layout, Memory] | Failed, now: float
    ) -> None:
        load = self._reading.pop(weights)
        if weights not in self.wanted:
            return
        if not isinstance(result, Failed):
            self._failed.pop(weights, None)
            self.kept[weights] = Kept(WeightsNote(weights, result[0]), result[1])
        elif load == self.wanted[weights]:
            self._failed[weights] = result, now

    def doubt(self, weights: WeightsId) -> None:
        """A stage has failed on these, so they are read again."""
        self.kept.pop(weights, None)

    @property
    def status(self) -> tuple[Staged, ...]:
        statuses = []
        for generation, slices in self._generations.items():
            sizes = [self.kept[e].note.layout.weight_bytes for e in slices if e in self.kept]
            why = next((self._failed[e][0] for e in slices if e in self._failed), Failed(""))
            statuses.append(
                Staged(generation, len(sizes), len(slices), why.error, why.bad_model, sum(sizes))
            )
        return tuple(statuses)

    @property
    def host_bytes(self) -> int:
        return sum(kept.note.layout.weight_bytes for kept in self.kept.values())


def to_park(host: str, slots: Collection[tuple[str, int]], staging: Sequence[Staging]) -> int:
    """`slots` are the ring's name and the index of each stage that the host runs."""
    starts = 0
    for generation in staging:  # In a reload, a takeover starts the stages of both generations.
        rings = [Counter(ring.stage_hosts) for ring in generation.rings]
        starts += sum(stages[host] for stages in rings)
        starts += max((max(stages.values()) for stages in rings if host not in stages), default=0)
    return max(min(len(set(slots)), CRASHES_AT_ONCE), starts)
