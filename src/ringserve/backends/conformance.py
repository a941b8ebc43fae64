"""The test that every back end must pass: `python -m ringserve.backends.conformance MODEL_DIR`.

A trial splits the model at random, and runs sessions through it in random batches, on scattered
blocks that earlier sessions have dirtied, some of them sharing a prefix. Every row must leave the
last slice with the bits that it has when it runs alone, and every token must be the reference's.
Tokens alone would be a weak test: most wrong bits change none.

Sessions are also rewound to the start of a block and go on as new sessions, as after a broken link.
Only the first few slices may then have run the rows that were lost.

A slice runs on read-only weights, and may write only to the blocks of the rows that it is given.
Now and then it is replaced by a new one, which has nothing but a copy of those bytes.
"""

import argparse
import itertools
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.backends.attachments import attachment
from ringserve.backends.features import Sampling
from ringserve.backends.interface import (
    ModelError,
    Pin,
    Plane,
    PromptError,
    Slice,
    Token,
    completed,
)
from ringserve.backends.memory import aligned_copy, empty_cache
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import backend_named
from ringserve.rows import (
    BLOCK_ROWS,
    HAS_SAMPLER,
    MAX_BATCH_ROWS,
    MAY_END,
    SAMPLE,
    Rows,
    Table,
    blocks_for,
)
from ringserve.system.errors import RingserveError

_TEXT = "A ring of hosts passes 16 rows along, and back. Grüße aus 東京 🙂\n"
LOSS_SHARE = 0.08
RESTART_SHARE = 0.1
MAX_REWINDS = 3
SAMPLINGS = (
    Sampling(),
    Sampling(top_k=5, logprobs=2),
    Sampling(min_p=0.01, presence_penalty=1.5, frequency_penalty=-0.5, repetition_penalty=1.5),
)


class ConformanceError(RingserveError):
    """The back end breaks its interface."""


@dataclass
class _Session:
    table: Table
    blocks: list[int]
    expected_rows: Rows
    expected_tokens: list[Token]
    done: int
    parent: "_Session | None"
    shared_rows: int
    sampler: bytes
    tokens: list[Token] = field(default_factory=list)
    attached: bool = False
    rewinds: int = 0

    @property
    def has_prefix(self) -> bool:
        parent = self.parent
        return parent is None or (parent.has_prefix and parent.done >= self.shared_rows)


@dataclass
class _Stage:
    """A slice, and the memory that outlives it."""

    layers: range
    cache: list[Plane]
    slice: Slice

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        own = np.concatenate([table["slot"] for table, _ in batches]) // BLOCK_ROWS
        others = [np.delete(plane, own, axis=0) for plane in self.cache]
        by_layer = getattr(self.slice, "run_by_layer", None) if len(own) % 2 else None
        tokens = completed(by_layer(batches)) if by_layer else self.slice.run(batches)
        for plane, before in zip(self.cache, others, strict=True):
            unchanged = np.array_equal(np.delete(plane, own, axis=0), before)
            _require(unchanged, "a row writes outside its own block")
        return tokens


class Conformance:
    """The checks of one back end, on one small model."""

    def __init__(
        self,
        folder: Path,
        sessions: int = 6,
        prompt_rows: int = 100,
        samplings: Sequence[Sampling] = SAMPLINGS,
    ) -> None:
        self._samplings = samplings
        self.rewinds = self.restarts = 0
        self._folder = folder
        self._reference = Reference(folder)
        self._pin = self._reference.pin
        self._backend = backend_named(self._pin.backend)
        self._sessions = sessions
        self._prompt_rows = prompt_rows
        self._blocks = sessions * blocks_for(2 * prompt_rows + 2 * BLOCK_ROWS)
        self._whole = self._load(self._pin, range(self._pin.layers))
        self._vocabulary = self._reference.tokenizer.text(_TEXT).tolist()

    def refusals(self) -> None:
        """Check that a pin is repeatable, and that wrong bytes and prompts are refused."""
        pin = self._pin
        backend = self._backend
        folder = self._folder
        layers = range(pin.layers)
        _require(backend.pin(folder, {}) == pin, "pinning a folder twice gives two pins")
        backend.verify(folder, pin, layers)
        for what, wrong in {
            "other bytes": replace(pin, digests=dict.fromkeys(pin.digests, "0")),
            "other arithmetic": replace(pin, arithmetic="another"),
        }.items():
            _refuses(ModelError, f"verify accepts {what}", backend.verify, folder, wrong, layers)
            _refuses(ModelError, f"load accepts {what}", self._load, wrong, layers)
        _refuses(ModelError, "pin accepts an unknown setting", backend.pin, folder, {"?": 1})
        tokenizer = self._reference.tokenizer
        _refuses(PromptError, "a lone surrogate is accepted", tokenizer.text, "\ud800")
        for token in (-1, 1 << 32):
            _refuses(PromptError, f"token {token} is accepted", tokenizer.ids, [token])

    def trial(self, random: Random) -> None:
        layers = self._pin.layers
        cuts = random.sample(range(1, layers), random.randint(0, min(4, layers - 1)))
        edges = itertools.pairwise([0, *sorted(cuts), layers])
        slices = [self._open(range(*edge)) for edge in edges]
        for _ in range(2):
            free = random.sample(range(self._blocks), self._blocks)
            sessions: list[_Session] = []
            for _ in range(random.randint(1, self._sessions)):
                sessions.append(self._session(random, free, sessions))
            while ready := [s for s in sessions if s.has_prefix and s.done < len(s.table)]:
                chosen = random.sample(ready, random.randint(1, len(ready)))
                if random.random() < LOSS_SHARE:
                    self._lose(random, slices, chosen[0], sessions)
                elif random.random() < RESTART_SHARE:
                    self._restart(random, slices, sessions)
                else:
                    self._step(random, slices, chosen)
            for session in sessions:
                _require(session.tokens == session.expected_tokens, "tokens differ from reference")

    def _session(self, random: Random, free: list[int], earlier: list[_Session]) -> _Session:
        parent = random.choice([None, *earlier])
        shared = 0
        prompt = []
        blocks = []
        if parent:
            shared = random.randint(0, min(len(parent.table), self._prompt_rows) // BLOCK_ROWS)
            prompt = parent.table["token"][: shared * BLOCK_ROWS].tolist()
            blocks = parent.blocks[:shared]
        prompt += Random(random.getrandbits(32)).choices(
            self._vocabulary, k=random.randint(1, self._prompt_rows)
        )
        features = self._reference.tokenizer.features
        sampling = random.choice(self._samplings) if features else Sampling()
        options = Options(
            max_tokens=random.randint(1, BLOCK_ROWS + 2),
            sampler=features.sampler(sampling, len(prompt), 0) if features else b"",
            logprobs=sampling.logprobs is not None,
            ignore_eos=random.choice([False, True]) and not sampling.grammar,
            seed=random.getrandbits(64),
            temperature=random.choice([0, 0.7, 1.5]),
            top_p=random.choice([0.5, 1]),
        )
        answer = list(self._reference.generate(prompt, options))
        ids = prompt + [token for token, _, _ in answer[:-1]]
        blocks += [free.pop() for _ in range(blocks_for(len(ids)) - shared)]
        table = sequence_table(ids, options, blocks)
        table["session"] = table["seat"] = len(earlier) + 1
        flags = SAMPLE | HAS_SAMPLER if options.sampler else SAMPLE
        table["flags"][len(prompt) - 1 :] = flags if options.ignore_eos else flags | MAY_END
        rows = np.zeros((len(table), self._pin.row_bytes), np.uint8)
        tokens = []
        for at in range(len(table)):
            if options.sampler and at == len(prompt) - 1:
                self._whole.attach(_attachment(table, options.sampler))
            tokens += self._whole.run([(table[at : at + 1], rows[at : at + 1])])[0]
        _require(
            [token[:2] for token in tokens] == [token[:2] for token in answer],
            "a prompt gives other tokens when it runs a row at a time",
        )
        start = shared * BLOCK_ROWS
        return _Session(table, blocks, rows, tokens, start, parent, start, options.sampler)

    def _lose(
        self, random: Random, slices: list[_Stage], session: _Session, sessions: list[_Session]
    ) -> None:
        """Lose a batch on its way round, and rewind its session to the start of a block."""
        if session.rewinds == MAX_REWINDS:
            return
        lost = session.table[session.done : session.done + random.choice([1, 20, 64])]
        batch = lost, np.zeros((len(lost), self._pin.row_bytes), np.uint8)
        for model_slice in slices[: random.randint(0, len(slices))]:
            model_slice.run([batch])
        # Blocks that others share are whole, and are never written again.
        lent = [other.shared_rows for other in sessions if other.parent is session]
        floor = max([session.shared_rows, *(min(rows, session.done) for rows in lent)])
        back = random.choice([0, 0, BLOCK_ROWS])
        session.done = max(floor, session.done - back) // BLOCK_ROWS * BLOCK_ROWS
        del session.tokens[np.count_nonzero(session.table["flags"][: session.done]) :]
        session.table["session"] += self._sessions
        session.attached = False
        session.rewinds += 1
        self.rewinds += 1

    def _restart(self, random: Random, slices: list[_Stage], sessions: list[_Session]) -> None:
        """Replace a slice, as after its process died. Every session goes on as a new one."""
        index = random.randrange(len(slices))
        if old := slices[index].cache:
            slices[index] = self._open(slices[index].layers, old)
            for session in sessions:
                session.table["session"] += self._sessions
                session.attached = False
            self.restarts += 1

    def _step(self, random: Random, slices: list[_Stage], sessions: list[_Session]) -> None:
        """Run some rows of each session, grouped into batches."""
        groups: list[list[tuple[_Session, slice]]] = [[]]
        room = MAX_BATCH_ROWS
        for session in sessions:
            count = min(random.choice([1, 1, 3, 17, 64]), len(session.table) - session.done)
            if count > room or (groups[-1] and random.random() < 0.3):
                groups.append([])
                room = MAX_BATCH_ROWS
            groups[-1].append((session, slice(session.done, session.done + count)))
            room -= count
            session.done += count
            if (
                session.sampler
                and not session.attached
                and session.table["flags"][session.done - 1]
            ):
                session.attached = True
                slices[-1].slice.attach(_attachment(session.table, session.sampler))
        tables = [np.concatenate([s.table[part] for s, part in group]) for group in groups]
        batches = [(t, np.full((len(t), self._pin.row_bytes), 255, np.uint8)) for t in tables]
        for table in tables:
            table.flags.writeable = False
        for model_slice in slices[:-1]:
            _require(model_slice.run(batches) == [[]] * len(groups), "an early slice samples")
        results = slices[-1].run(batches)
        for group, (table, rows), tokens in zip(groups, batches, results, strict=True):
            expected = np.concatenate([session.expected_rows[part] for session, part in group])
            _require(np.array_equal(rows, expected), "a row's bits depend on its batch or split")
            owners = table["session"][table["flags"] & SAMPLE > 0].tolist()
            _require(len(tokens) == len(owners), "there is not one token for each SAMPLE row")
            for session, _ in group:
                own = session.table["session"][0]
                session.tokens += itertools.compress(tokens, (owner == own for owner in owners))

    def _open(self, layers: range, old: Sequence[Plane] = ()) -> _Stage:
        what = self._folder, self._pin, layers
        weights = {}
        for name, array in self._backend.read_weights(*what):
            weights[name] = aligned_copy(array, array.dtype)
            weights[name].flags.writeable = False
        cache = empty_cache(self._backend.layout(*what).planes, self._blocks)
        for plane, kept in zip(cache, old, strict=False):
            plane[:] = kept
        opened = self._backend.open_slice(
            *what, weights=weights, cache=cache, blocks=self._blocks, device="", settings={}
        )
        _require(all(map(np.array_equal, cache, old)), "opening a slice changes its cache")
        return _Stage(layers, cache, opened)

    def _load(self, pin: Pin, layers: range) -> Slice:
        return self._backend.load(
            self._folder, pin, layers, blocks=self._blocks, device="", settings={}
        )


def _attachment(table: Table, sampler: bytes) -> bytes:
    return attachment(table["session"].item(0), table["seat"].item(0), sampler)


def _require(holds: bool, fault: str) -> None:
    if not holds:
        raise ConformanceError(fault)


def _refuses(
    error: type[Exception], fault: str, call: Callable[..., object], *arguments: object
) -> None:
    try:
        call(*arguments)
    except error:
        return
    raise ConformanceError(fault)


def main(arguments: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description="Test the back end that serves a model folder.")
    parser.add_argument("folder", metavar="MODEL_DIR", type=Path)
    parser.add_argument("--trials", type=int, default=10, help="default: %(default)s")
    args = parser.parse_args(arguments)
    try:
        conformance = Conformance(args.folder)
        conformance.refusals()
        for seed in range(args.trials):
            print(f"trial {seed + 1} of {args.trials}", flush=True)
            conformance.trial(Random(seed))
    except RingserveError as error:
        sys.exit(f"failed: {error}")
    print("passed")


if __name__ == "__main__":
    main()
