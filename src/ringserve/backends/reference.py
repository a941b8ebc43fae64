"""Answers from one process with no ring: what every ring's answer must equal, bit for bit."""

import itertools
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from ringserve.backends.answer import Ending, Finish, Options
from ringserve.backends.attachments import attachment
from ringserve.backends.choices import SCORED, Choices, Entry, Merger
from ringserve.backends.interface import ModelError, Pin, PromptError, Token
from ringserve.backends.registry import backend_for
from ringserve.rows import (
    BLOCK_ROWS,
    ENTRY,
    HAS_SAMPLER,
    MAX_BATCH_ROWS,
    MAY_END,
    SAMPLE,
    Table,
    TokenIds,
    blocks_for,
    score,
)

CACHE_ROWS = 1 << 22
"""Room for all unfinished answers together, unless the model has its own default."""
CHUNK_BYTES = 1 << 19
"""A prompt runs in chunks that leave most of the processor's cache to the weights."""
RETRY_S = 0.01


class Reference:
    """A whole model. Answers may be interleaved, and threads may share it."""

    def __init__(
        self,
        folder: Path,
        date: str | None = None,
        pin: Pin | None = None,
        *,
        reuses: bool = False,
        precision: str | None = None,
    ) -> None:
        """`date` is the day that the chat template takes for today, if it asks.

        `precision` is that setting of the plan, if it has one.

        With `reuses`, a prompt goes on from the whole blocks that it shares with the last one. That
        checks a long conversation's turns many times sooner, but is no test of a back end's cache.
        """
        backend = backend_for(folder)
        pin = pin or backend.pin(folder, {"precision": precision} if precision else {})
        if date and pin.date:
            pin = replace(pin, date=date)
        self.pin = pin
        self._sessions = itertools.count(1)
        self.tokenizer = backend.tokenizer(folder, pin)
        self._blocks = blocks_for(max(pin.cache_rows or CACHE_ROWS, pin.context_tokens or 0))
        self._slice = backend.load(
            folder, pin, range(pin.layers), blocks=self._blocks, device="", settings={}
        )
        chunk = min(MAX_BATCH_ROWS, max(1, CHUNK_BYTES // pin.row_bytes))
        self._rows = np.empty((chunk, pin.row_bytes), np.uint8)
        self._used = 0
        self._reuses = reuses
        self._kept: tuple[TokenIds, list[int]] = np.empty(0, np.uint32), []
        self._free: list[int] = []
        self._lock = threading.RLock()

    def generate(
        self, prompt_ids: Sequence[int] | TokenIds, options: Options
    ) -> Iterator[tuple[int, bytes, Finish]]:
        """Yield each token's id and text, and whether the answer ends with it."""
        if not len(prompt_ids):
            raise PromptError("the prompt is empty")
        prompt = np.asarray(prompt_ids, np.uint32)
        blocks = self._swap_kept(prompt[:-1], [])
        done = len(blocks) * BLOCK_ROWS
        try:
            self._take(blocks, blocks_for(len(prompt)) - len(blocks))
            table = sequence_table(prompt, options, blocks)[done:]
            table["session"] = next(self._sessions)
            table["seat"] = blocks[0]
            while len(table) > len(self._rows):
                self._run(table[: len(self._rows)])
                table = table[len(self._rows) :]
                done += len(self._rows)
            yield from self._answer(table, options, blocks)
        finally:
            whole = done // BLOCK_ROWS * self._reuses
            with self._lock:
                earlier = self._swap_kept(prompt, blocks[:whole])
                self._free += reversed(earlier + blocks[whole:])

    def entries(self, tokens: TokenIds, choices: Choices) -> Iterator[Entry]:
        """Like `generate`, for several choices. Each is made from nothing, as if it were alone."""
        merger, prompts = Merger(choices), choices.prompts(tokens)
        for choice in range(choices.count):
            prompt = prompts[choice // choices.n]
            if choices.scored is not None and not choice % choices.n:
                for token, text in self._scores(prompt, choices.scored):
                    merger.add(choice, token, text, SCORED)
            if choices.only_reads:
                merger.add(choice, 0, b"", Finish.LENGTH)
                continue
            for made in self.generate(prompt, choices.options_of(choice)):
                merger.add(choice, *made)
        return merger.take()

    def _scores(self, prompt: TokenIds, alternatives: int) -> Iterator[tuple[int, bytes]]:
        blocks: list[int] = []
        try:
            self._take(blocks, blocks_for(len(prompt)))
            table = sequence_table(prompt, Options(0), blocks)[:-1]
            table["session"], table["seat"] = next(self._sessions), blocks[0]
            score(table, prompt[1:], alternatives)
            for at in range(0, len(table), len(self._rows)):
                for token, text, has_failed in self._run(table[at : at + len(self._rows)]):
                    if has_failed:
                        raise ModelError(text.decode())
                    yield token, text
        finally:
            with self._lock:
                self._free += reversed(blocks)

    def _swap_kept(self, prompt: TokenIds, blocks: list[int]) -> list[int]:
        """Keep these first blocks of a prompt. Return those kept so far with which it begins."""
        with self._lock:
            (tokens, kept), self._kept = self._kept, (prompt[: len(blocks) * BLOCK_ROWS], blocks)
            same = np.append(tokens[: len(prompt)] == prompt[: len(tokens)], False)
            shared = int(same.argmin()) // BLOCK_ROWS
            self._free += kept[shared:]
            return kept[:shared]

    def _answer(
        self, table: Table, options: Options, blocks: list[int]
    ) -> Iterator[tuple[int, bytes, Finish]]:
        entry = table[-1]
        position = int(entry["position"])
        slot = int(entry["slot"])
        ending = Ending(options)
        flags = SAMPLE | HAS_SAMPLER if options.sampler else SAMPLE
        sampler = options.sampler and attachment(int(entry["session"]), blocks[0], options.sampler)
        unsent = sampler
        while True:
            entry["flags"] = flags | MAY_END if ending.may_end else flags
            [(token, text, ends)] = self._run(table, unsent)
            finish = ending.judge(text, ends)
            unsent = sampler if finish is Finish.RETRY else b""
            if finish is Finish.RETRY:
                time.sleep(RETRY_S)
                continue
            if finish is Finish.FAILED:
                raise ModelError(text.decode())
            yield token, text, finish
            if finish:
                return
            table = table[-1:]
            position += 1
            if position % BLOCK_ROWS == 0:
                self._take(blocks, 1)
            entry["previous"] = slot
            entry["slot"] = slot = blocks[-1] * BLOCK_ROWS + position % BLOCK_ROWS
            entry["position"] = position
            entry["token"] = token

    def _run(self, table: Table, attached: bytes = b"") -> list[Token]:
        with self._lock:
            if attached:
                self._slice.attach(attached)
            return self._slice.run([(table, self._rows[: len(table)])])[0]

    def _take(self, blocks: list[int], count: int) -> None:
        with self._lock:
            if count > len(self._free) + self._blocks - self._used:
                raise PromptError(f"the reference holds {self._blocks * BLOCK_ROWS} rows at most")
            for _ in range(count):
                if not self._free:
                    self._free.append(self._used)
                    self._used += 1
                blocks.append(self._free.pop())


def sequence_table(ids: Sequence[int] | TokenIds, options: Options, blocks: list[int]) -> Table:
    """Describe one sequence from position 0, held in these blocks, with no flag set."""
    table = np.zeros(len(ids), ENTRY)
    positions = np.arange(len(ids))
    table["session"] = 1
    table["seed"] = options.seed
    table["temperature"] = options.temperature
    table["top_p"] = options.top_p
    table["position"] = positions
    table["token"] = ids
    table["slot"] = np.array(blocks)[positions // BLOCK_ROWS] * BLOCK_ROWS + positions % BLOCK_ROWS
    table["previous"][1:] = table["slot"][:-1]
    return table
