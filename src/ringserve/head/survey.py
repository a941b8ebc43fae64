"""The survey: which whole blocks every stage of a ring still holds.

A head remembers nothing across a loss that it does not check. Before an epoch carries any rows, a
heartbeat gathers the stamps (see `stage.seals`) on which all stages agree. If those cover the
prefix cache, the sessions go on. Otherwise the head starts again, with the agreed blocks as its
prefix cache, and gateways replay the sessions. So it needs no word of why a block is there or gone:
a restart, a rival head, a failed checksum and a standby's mirror all look the same.

A survey has one mark of 8 bytes for each block, or 0 for a block on which the stages differ.
"""

from collections.abc import Iterable

import numpy as np
import numpy.typing as npt

from ringserve.rows import AUTHORED_STAMP

MAX_BLOCKS = 1 << 20
"""A survey must fit in a message. Later blocks count as lost."""

Stamps = npt.NDArray[np.void]
"""By block. A blank stamp stands for a block that is not held."""
NO_STAMPS: Stamps = np.zeros(0, AUTHORED_STAMP)


def begin(first_stage: Stamps) -> bytes:
    return _marks(first_stage).tobytes()


def narrow(survey: bytes, stage: Stamps) -> bytes:
    """Strike out the blocks that this stage does not hold under the same stamp."""
    theirs = np.frombuffer(survey, "<u8")[: len(stage)]
    ours = _marks(stage[: len(theirs)])
    ours[ours != theirs] = 0
    return ours.tobytes()


def agreed(survey: bytes, first_stage: Stamps) -> Stamps:
    """The stamps that a finished survey stands for."""
    marks = np.frombuffer(narrow(survey, first_stage), "<u8")
    stamps = first_stage[: len(marks)].copy()
    stamps[marks == 0] = np.zeros((), stamps.dtype)
    return stamps


def whole_prefixes(stamps: Stamps, taken: Iterable[int]) -> npt.NDArray[np.intp]:
    """The blocks whose ancestors are all held too, and none `taken`, in the order to evict them.

    That is the least recently used first, and so a child always before its parent.
    """
    count = len(stamps)
    if not count:
        return np.zeros(0, np.intp)
    parent = stamps["parent"].astype(np.intp)
    sound = (_marks(stamps) != 0) & (parent < count)
    sound[[block for block in taken if block < count]] = False
    parent[~sound] = 0
    # A parent's block may have been given to other rows since.
    digests = stamps.view("<u8").reshape(count, -1)[:, 0]
    sound &= (parent == 0) | (digests[parent] == stamps["parent_digest"])
    # Block 0 is the probes', so it can stand for the root. Each pass looks twice as far up.
    sound[0] = True
    parent[~sound] = parent[0] = 0
    depth = (parent != 0).astype(np.intp)
    used = stamps["serial"].copy()
    ancestor = parent
    for _ in range(count.bit_length()):
        if not ancestor.any():
            break
        sound &= sound[ancestor]
        np.maximum.at(used, ancestor, used.copy())
        depth += depth[ancestor]
        ancestor = ancestor[ancestor]
    blocks = np.flatnonzero(sound & (ancestor == 0))[1:]
    return blocks[np.lexsort((-depth[blocks], used[blocks]))]


def _marks(stamps: Stamps) -> npt.NDArray[np.uint64]:
    words = stamps[:MAX_BLOCKS].view("<u8").reshape(-1, stamps.itemsize // 8).T
    marks: npt.NDArray[np.uint64] = words[0] ^ words[1] ^ words[2] ^ words[3]
    return marks
