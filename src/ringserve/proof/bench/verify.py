"""Checks every answer against the reference, after the timed part and on every core."""

import multiprocessing
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from ringserve.backends.reference import Reference
from ringserve.proof.bench.progress import EVERY_S, say
from ringserve.proof.bench.record import Request
from ringserve.proof.history import Exchange
from ringserve.proof.oracle import Oracle, mixed_generations

PORTION_BYTES = 200_000

Weights = Mapping[int | None, Path]
"""Each generation's model folder. `None` stands for every other generation."""


Portion = tuple[Path, list[int]]
"""A spool, and where some of its lines begin."""


class _Body(msgspec.Struct):
    messages: list[msgspec.Raw] = []


class _Asked(msgspec.Struct):
    body: _Body


_oracle = Oracle(lambda folder: Reference(Path(folder), reuses=True))


def fault(exchange: Exchange, weights: Weights) -> str:
    if not exchange.chunks and exchange.outcome != "complete":
        return ""  # It got its 200 early, and no answer.
    if why := mixed_generations(exchange):
        return why
    if not (folder := weights.get(exchange.generation) or weights.get(None)):
        return f"it names generation {exchange.generation}, whose weights were not given"
    if exchange.outcome == "complete" and exchange.finish_reason and not exchange.tokens:
        return "it has no usage"
    return _oracle.difference(str(folder), exchange)


def spooled(lines: Iterable[bytes]) -> Iterator[Exchange]:
    return map(msgspec.json.Decoder(Exchange).decode, lines)


def verify(
    spools: Sequence[Path], weights: Weights, *, idly: bool = False
) -> tuple[int, list[str]]:
    """Return how many answers were checked, and a line for each wrong one."""
    portions = [portion for spool in spools for portion in _portions(spool)]
    processes = max(1, min(len(portions), len(os.sched_getaffinity(0))))
    checked = 0
    wrong = []
    shown = time.monotonic()
    pool = ProcessPoolExecutor(
        processes, multiprocessing.get_context("spawn"), _give_way if idly else None
    )
    try:
        for done, faults in enumerate(pool.map(partial(_check, weights), portions), 1):
            checked += len(faults)
            wrong += [line for line in faults if line]
            if time.monotonic() > shown + EVERY_S:
                shown = time.monotonic()
                say(f"checking answers: {done / len(portions):.0%}")
    finally:
        pool.shutdown(cancel_futures=True)
    return checked, wrong


def wrong_bills(lines: Iterable[Mapping[str, Any]], requests: Iterable[Request]) -> Iterator[str]:
    """Compare the ledger's line for each request with what its client got."""
    bills = {line["id"]: line for line in lines}
    for request in (each for each in requests if each.tokens):
        bill = bills.pop(request.completion, {})
        prompt, cached, tokens = request.prompt_tokens, request.cached_tokens, request.tokens
        right: dict[str, object] = {"prompt_tokens": prompt}
        if not request.error:
            right |= {"result": "completed", "completion_tokens": tokens}
        if cached is not None and not request.error:
            right |= {"cached_tokens": cached, "rows": prompt - cached + tokens - 1}
        is_within = tokens <= bill.get("completion_tokens", 0) <= request.asked_tokens
        if not (is_within and right.items() <= bill.items()):
            yield f"{request} is billed as {bill}"
    yield from (f"no client got {bill}" for bill in bills.values() if bill["result"] == "completed")


def _give_way() -> None:
    """Run at idle priority, so as not to disturb other runs on the machine."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def _portions(spool: Path) -> Iterator[Portion]:
    """A conversation's turns stay together, so that the reference reads its history only once."""
    conversations = defaultdict(list)
    start = 0
    with spool.open("rb") as file:
        for line in file:
            opening = msgspec.json.decode(line, type=_Asked).body.messages[:2]
            conversations[hash(b"".join(map(bytes, opening)))].append((start, len(line)))
            start += len(line)
    starts: list[int] = []
    size = 0
    for lines in conversations.values():
        starts += (start for start, _ in lines)
        size += sum(length for _, length in lines)
        if size >= PORTION_BYTES:
            yield spool, starts
            starts, size = [], 0
    if starts:
        yield spool, starts


def _lines(spool: Path, starts: list[int]) -> Iterator[bytes]:
    with spool.open("rb") as file:
        for start in starts:
            file.seek(start)
            yield file.readline()


def _check(weights: Weights, portion: Portion) -> list[str]:
    answered = (exchange for exchange in spooled(_lines(*portion)) if exchange.status == 200)
    return [(why := fault(one, weights)) and f"{one.completion!r}: {why}" for one in answered]
