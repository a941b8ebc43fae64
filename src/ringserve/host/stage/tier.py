"""A stage's host tier: copies of whole blocks, in the memory that its keeper holds.

- A copy's checksum covers its bytes as the stage computed them, its digest and its owner. So it
  passes only for the same tokens, tenant, generation and stage, whatever the head believes.
- That check is made on the device, after the block has come back. So a process that starts on kept
  memory need not read the tier.
- A move that cannot be made is only reported. The head then has those rows computed again.
"""

from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from ringserve.backends.interface import Layout, Numbers
from ringserve.backends.memory import PAGE_BYTES, discard
from ringserve.host.stage.blocks import Blocks
from ringserve.host.stage.messages import Move, Moved, TierSize
from ringserve.host.stage.seals import BLANK
from ringserve.protocol.tier import LABEL, MOVE, Direction, Labels, Moves
from ringserve.rows import BLOCK_ROWS, STAMP

PIECE_BYTES = 32 << 20
"""The most that is copied between two steps."""
_HEADER_BYTES = 64

Relink = Callable[[Numbers, Numbers], None]
"""See `Slice`."""
Mask = npt.NDArray[np.bool_]


def _data_start(places: int) -> int:
    return -(-(_HEADER_BYTES + places * LABEL.itemsize) // PAGE_BYTES) * PAGE_BYTES


def tier_bytes(layout: Layout, places: int) -> int:
    return _data_start(places) + places * sum(layout.planes)


def labels_in(memory: memoryview, places: int) -> Labels:
    """A copy of the labels of the places that have been used. Any process may take it."""
    used = min(places, int.from_bytes(memory[:8], "little"))
    return np.frombuffer(bytes(memory[_HEADER_BYTES:][: used * LABEL.itemsize]), LABEL)


class Tier:
    """A view of `tier_bytes` of memory, which is all zeros at first."""

    def __init__(
        self,
        memory: memoryview,
        size: TierSize,
        blocks: Blocks,
        relink: Relink,
        give_back: Callable[[memoryview], None] = discard,
    ) -> None:
        self.size = size
        self._blocks = blocks
        self._relink = relink
        self._give_back = give_back
        self._used = np.frombuffer(memory, "<u8", 1)
        self._labels = np.frombuffer(memory, LABEL, size.places, _HEADER_BYTES)
        self._place_bytes = sum(blocks.layout.planes)
        self._bytes = memory[_data_start(size.places) :]
        self._data = np.ndarray((size.places, self._place_bytes), np.uint8, self._bytes)
        self._end = min(int(self._used[0]), size.places)
        self._is_held = np.zeros(size.places, bool)
        self._is_held[: self._end] = self._labels["checksum"][: self._end] != 0
        self._held = int(np.count_nonzero(self._is_held[: self._end]))

    @property
    def state(self) -> Moved:
        return Moved(0, (), self._held, self._end)

    def move(self, order: Move) -> Moved:
        """Make as many of the moves as one piece allows."""
        moves = np.frombuffer(order.moves, MOVE)[: max(1, PIECE_BYTES // self._place_bytes)]
        released = self._blocks.seals.released
        made = (moves["place"] < self.size.places) & (moves["block"] < len(released))
        made[made] = ~released[moves["block"][made]]
        possible = moves if made.all() else moves[made]
        if order.direction is Direction.SPILL:
            made[made] = self._spill(possible, order.most_held)
        elif order.direction is Direction.FETCH:
            made[made] = self._fetch(possible)
        else:
            self._drop(possible["place"])
        return Moved(len(moves), tuple(np.flatnonzero(~made).tolist()), self._held, self._end)

    def trim(self, most_held: int) -> Moved:
        """Drop the last blocks of the longest sequences, so that what stays is whole prefixes."""
        places = np.flatnonzero(self._is_held)
        self._drop(places[np.argsort(self._labels["index"][places], kind="stable")[most_held:]])
        return self.state

    def _spill(self, moves: Moves, most_held: int) -> Mask:
        numbers, places = moves["block"].astype(np.int64), moves["place"]
        stamps = self._blocks.seals.records["stamp"][numbers].view("<u8").reshape(-1, 4)
        made: Mask = (stamps[:, :2] == moves["label"]["digest"]).all(axis=1)
        is_new = made & ~self._is_held[places]
        made &= ~is_new | (self._held + np.cumsum(is_new) <= most_held)
        numbers, places, labels = numbers[made], places[made], moves["label"][made]
        labels["checksum"] = self._checksums(self._blocks.noted(numbers), labels)
        self._data[places] = self._blocks.memory.read(numbers)
        self._labels[places] = labels
        self._held += len(np.unique(places[~self._is_held[places]]))
        self._is_held[places] = True
        self._used[0] = self._end = int((places + 1).max(initial=self._end))
        return made

    def _fetch(self, moves: Moves) -> Mask:
        blocks, seals, labels = self._blocks, self._blocks.seals, moves["label"]
        numbers, places = moves["block"].astype(np.int64), moves["place"]
        end = int((numbers + 1).max(initial=seals.used))
        seals.records[seals.used : end] = seals.records[numbers] = BLANK
        seals.used, seals.authors[numbers] = end, labels["author"]
        blocks.memory.write(numbers, self._data[places])
        found = self._checksums(blocks.memory.sums(numbers), labels)
        made: Mask = found == self._labels["checksum"][places]
        stamps = np.zeros(len(moves), STAMP)
        stamps.view("<u8").reshape(-1, 4)[:, :2] = labels["digest"]
        stamps["parent_digest"], stamps["serial"] = labels["parent_digest"], labels["serial"]
        stamps["parent"] = moves["parent"]
        sound = numbers[made]
        self._relink(sound, moves["parent"][made])
        seals.records["stamp"][sound] = stamps.view(f"V{STAMP.itemsize}")[made]
        seals.records["next_position"][sound] = (labels["index"][made] + 1) * BLOCK_ROWS
        blocks.note(sound)
        blocks.seal(sound)
        return made

    def _drop(self, places: Numbers) -> None:
        self._held -= len(np.unique(places[self._is_held[places]]))
        self._is_held[places] = self._labels["checksum"][places] = 0
        empty = np.diff(~self._is_held, prepend=False, append=False)
        runs = np.flatnonzero(empty).reshape(-1, 2)
        touched = np.unique(np.searchsorted(runs[:, 1], places, side="right"))
        for start, end in (runs[touched] * self._place_bytes).tolist():
            if pages := self._bytes[start + -start % PAGE_BYTES : end - end % PAGE_BYTES]:
                self._give_back(pages)

    def _checksums(self, sums: npt.NDArray[np.uint64], labels: Labels) -> npt.NDArray[np.uint64]:
        named: npt.NDArray[np.uint64] = sums ^ labels["digest"][:, 0] ^ labels["digest"][:, 1]
        return named ^ np.uint64(self._blocks.owner)
