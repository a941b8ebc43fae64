"""Writes the table of a batch."""

import struct
from collections.abc import Sequence

import numpy as np

from ringserve.head.schedule.costs import Size
from ringserve.head.session import Choice, Session
from ringserve.rows import BLOCK_ROWS, CHOICE_SHIFT, ENTRY, MAY_END, PROBE, SAMPLE, Table, score

Span = tuple[Session, int, int]
"""A session, and the first and past-the-last positions of its rows in one batch."""

_VARYING = struct.Struct("<5I32s8x")
"""The trailing fields of `rows.ENTRY`: position, token, slot, previous, flags, stamp and sums."""
_PREFIX_WORDS = (ENTRY.itemsize - _VARYING.size) // 4
_OFFSETS = np.arange(BLOCK_ROWS, dtype=np.uint32)


def rows_of(spans: Sequence[Span]) -> int:
    return sum(end - start for _, start, end in spans)


def size_of(spans: Sequence[Span]) -> Size:
    rows = context = positions = scored = 0
    for session, start, end in spans:
        rows += end - start
        context += end and end - 1
        positions += (end - start) * (start + end - 1)
        if session.choice:
            scored += len(session.choice.to_score(start, end))
    return Size(rows, context, positions // 2, scored)


def cut(spans: list[Span], most: int) -> list[list[Span]]:
    """Divide a step's rows into batches of at most `most`, in order."""
    if rows_of(spans) <= most:
        return [spans]
    batches: list[list[Span]] = []
    room = 0
    for session, start, end in spans:
        while start < end:
            if not room:
                batches.append([])
                room = most
            rows = min(room, end - start)
            batches[-1].append((session, start, start + rows))
            start, room = start + rows, room - rows
    return batches


def table_of(spans: Sequence[Span]) -> bytes:
    parts: list[bytes] = []
    pack = _VARYING.pack
    for session, start, end in spans:
        flags = session.flags
        if end == len(session.tokens):
            flags |= session.sample_flags | (MAY_END if session.ending.may_end else 0)
        index, offset = divmod(start, BLOCK_ROWS)
        slot = session.blocks[index] * BLOCK_ROWS + offset
        previous = slot - 1 if offset else (session.blocks[index - 1] + 1) * BLOCK_ROWS - 1
        if end - start == 1 and not (session.choice and start < len(session.choice.prompt)):
            stamp = b"" if end % BLOCK_ROWS else session.stamp(index)
            varying = pack(start, session.tokens[start], slot, previous, flags, stamp)
            parts += session.entry_prefix, varying
        else:
            parts.append(_run_of_rows(session, start, end, previous, flags))
    return b"".join(parts)


def attachment_of(spans: Sequence[Span]) -> bytes:
    """Hand over the samplers of the attempts whose first `SAMPLE` row is among these."""
    parts = []
    for session, _, end in spans:
        if end == len(session.tokens):
            parts.append(session.attachment)
            session.attachment = b""
    return b"".join(parts)


def _run_of_rows(session: Session, start: int, end: int, previous: int, flags: int) -> bytes:
    blocks = np.array(session.blocks[start // BLOCK_ROWS : (end - 1) // BLOCK_ROWS + 1], np.uint32)
    slots = (blocks[:, None] * BLOCK_ROWS + _OFFSETS).ravel()[start % BLOCK_ROWS :][: end - start]
    words = np.zeros((end - start, ENTRY.itemsize // 4), np.uint32)
    words[:, :_PREFIX_WORDS] = np.frombuffer(session.entry_prefix, np.uint32)
    table = words.view(ENTRY).ravel()
    table["position"] = np.arange(start, end)
    table["token"] = session.tokens[start:end]
    table["slot"] = slots
    table["previous"][0] = previous
    table["previous"][1:] = slots[:-1]
    table["flags"] = session.flags
    table["flags"][-1] = flags
    stamps = b"".join(map(session.stamp, range(start // BLOCK_ROWS, end // BLOCK_ROWS)))
    table["stamp"][(-start - 1) % BLOCK_ROWS :: BLOCK_ROWS] = np.frombuffer(stamps, ENTRY["stamp"])
    if session.choice:
        _mark_prompt(table, session.choice, start)
    return table.tobytes()


def _mark_prompt(table: Table, choice: Choice, start: int) -> None:
    flags = table["flags"][: max(0, len(choice.prompt) - start)]
    flags ^= (choice.number ^ choice.first) << CHOICE_SHIFT
    if scored := choice.to_score(start, start + len(table)):
        next_tokens = choice.prompt[scored.start + 1 : scored.stop + 1]
        score(table[scored.start - start : scored.stop - start], next_tokens, choice.alternatives)


def probe_table(rows: int) -> bytes:
    """A prompt of its own, in the blocks that are kept for it."""
    table = np.zeros(rows, ENTRY)
    table["session"] = table["top_p"] = 1
    table["position"] = table["slot"] = np.arange(rows)
    table["previous"][1:] = table["slot"][:-1]
    table["flags"] = PROBE
    table["flags"][-1] |= SAMPLE
    return table.tobytes()
