"""Published traces as traffic: Mooncake's JSON lines, and Azure's CSV of 2023.

A trace gives times and lengths, and Mooncake's also says which blocks of 512 tokens prompts share.
The text is random. A prompt that would not leave its answer room in the context is cut short.
"""

import csv
import io
import itertools
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from random import Random

import msgspec

from ringserve.proof.bench.traffic import CONTEXT_TOKENS, Conversation, Turn, words
from ringserve.system.errors import RingserveError

BLOCK_TOKENS = 512
MARKER_TOKENS = 2
"""What the stand-in's chat template adds to one message."""


class Entry(msgspec.Struct):
    timestamp: float
    """In milliseconds."""
    input_length: int
    output_length: int
    hash_ids: tuple[int, ...] = ()


def _entries(text: str) -> list[Entry]:
    if text.lstrip().startswith("{"):
        return msgspec.json.Decoder(Entry).decode_lines(text)
    entries = []
    reader = csv.DictReader(io.StringIO(text, newline=""), skipinitialspace=True)
    for row in reader:
        try:
            at = datetime.fromisoformat(row["TIMESTAMP"]).timestamp() * 1000
            entries.append(Entry(at, int(row["ContextTokens"]), int(row["GeneratedTokens"])))
        except KeyError as error:
            raise ValueError(f"its first line has no column {error}") from error
        except (ValueError, TypeError) as error:
            raise ValueError(f"line {reader.line_num}: {error}") from error
    return entries


def _spread_times(entries: list[Entry]) -> list[float]:
    """Seconds from the first entry, and then the end. A coarse clock's steps are filled evenly."""
    steps = [(at, len(list(same))) for at, same in itertools.groupby(e.timestamp for e in entries)]
    first = steps[0][0]
    last = steps[-1][0]
    end = last + (last - first) / (len(steps) - 1)
    times = []
    for (at, count), (following, _) in itertools.pairwise([*steps, (end, 0)]):
        times += [at + (following - at) * number / count for number in range(count)]
    return [(at - first) / 1000 for at in (*times, end)]


class TraceTraffic:
    """Each entry is a conversation of one turn. After the last, it starts again with new text."""

    def __init__(self, seed: int, path: Path) -> None:
        self._seed = seed
        try:
            entries = _entries(path.read_text(encoding="utf-8-sig"))
        except (OSError, ValueError, csv.Error, msgspec.DecodeError) as error:
            raise RingserveError(
                f"{path} is not a trace in Mooncake's JSON lines, or in CSV with the columns"
                f" TIMESTAMP, ContextTokens and GeneratedTokens: {error}"
            ) from error
        if len({entry.timestamp for entry in entries}) < 2:
            raise RingserveError(f"{path} needs requests at two times at least")
        self._entries = sorted(entries, key=lambda entry: entry.timestamp)
        *self._times, self._length_s = _spread_times(self._entries)
        self.tokens_per_s = sum(map(_answer_tokens, entries)) / self._length_s
        """The output tokens that it asks for, at its own speed."""

    def arrivals(self, tokens_per_s: float) -> Iterator[float]:
        speed = tokens_per_s / self.tokens_per_s
        for repeat in itertools.count():
            yield from ((repeat * self._length_s + at) / speed for at in self._times)

    def conversation(self, number: int) -> Conversation:
        repeat, index = divmod(number, len(self._entries))
        entry = self._entries[index]
        answer = _answer_tokens(entry)
        length = max(1, min(entry.input_length, CONTEXT_TOKENS - answer) - MARKER_TOKENS)
        blocks = []
        for block, start in enumerate(range(0, length, BLOCK_TOKENS)):
            name = entry.hash_ids[block] if block < len(entry.hash_ids) else f"{index}.{block}"
            random = Random(f"{self._seed}/{repeat}/{name}")
            blocks.append(words(random, min(BLOCK_TOKENS, length - start)))
        return Conversation(number, "", (Turn(0, " ".join(blocks), answer),))


def _answer_tokens(entry: Entry) -> int:
    return min(max(1, entry.output_length), CONTEXT_TOKENS // 2)
