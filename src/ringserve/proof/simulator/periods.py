"""Judges a report of any period and grouping against the rows and tokens that really left.

A fact is dated between its attempt's beginning and its own time. So a complete period must have all
work that both began and happened in it, unless it lists an accepted gap of every node that knew.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.proof.simulator.world import EPOCH_S, World
from ringserve.protocol.usage import Delivery, Gap, Grouping, Line, Query
from ringserve.rows import CHOICE_SHIFT, PROBE, Table
from ringserve.usage.accounting import REPEATED, ROWS, TOKENS
from ringserve.usage.gaps import LOST
from ringserve.usage.spared import Key

Report = tuple[list[Line], list[Gap]]
GROUPINGS: tuple[tuple[Grouping, ...], ...] = (
    ("stage",),
    ("tenant", "stage"),
    ("day", "tenant"),
    ("model", "generation"),
    ("tier",),
)
PROMPT, CACHED, COMPLETION = TOKENS


class _Work(NamedTuple):
    key: Key
    began: float
    at: float
    node: str
    """As a gap's cause names it."""


class Periods:
    def __init__(self, world: World) -> None:
        self._world = world
        self._random = Random(f"periods {world.seed}")
        self._rows: list[tuple[_Work, set[tuple[int, int]]]] = []
        """With the session and position of each row."""
        self._tokens: list[tuple[_Work, int]] = []
        self._first_sent: dict[Key, float] = {}
        self._slow_s = 0.0
        """The most by which a frozen clock has put a loader behind."""

    def ran(self, host: str, generation: int, table: Table) -> None:
        table = table[table["flags"] & PROBE == 0]
        requests = np.ascontiguousarray(table["request"]).view("V16").ravel().tolist()
        sessions = table["session"] ^ table["flags"] >> CHOICE_SHIFT << CHOICE_SHIFT
        rows = zip(sessions.tolist(), table["position"].tolist(), strict=True)
        attempts: dict[tuple[bytes, float], set[tuple[int, int]]] = {}
        for request, began, row in zip(requests, table["began"].tolist(), rows, strict=True):
            attempts.setdefault((request, began), set()).add(row)
        for (request, began), own in attempts.items():
            work = self._work((request, generation), began, f"host {host}")
            self._rows.append((work, own))

    def sent(self, gateway: str, delivery: Delivery) -> None:
        key = delivery.request, delivery.generation
        self._first_sent[key] = min(self._first_sent.get(key, delivery.began), delivery.began)
        work = self._work(key, delivery.began, f"gateway {gateway}")
        self._tokens.append((work, delivery.completion_tokens))

    def _work(self, key: Key, began: float, node: str) -> _Work:
        return _Work(key, began, max(began, EPOCH_S + self._world.now), node)

    def note_clock(self, now: float) -> None:
        self._slow_s = max(self._slow_s, EPOCH_S + self._world.now - now)

    def probe(self, now: float, generations: list[int], search: Callable[[Query], Report]) -> None:
        """Ask for a random period, by request and in one other way."""
        random = self._random
        until = now - random.choice([0, random.uniform(0, 3), random.uniform(0, 30)])
        since = random.choice([None, until - random.uniform(0, 20)])
        generation = random.choice([None, *generations[-2:]])
        query = Query(("request",), generation, since=since, until=until)
        requests, gaps = search(query)
        for line in requests:
            is_within = 0 <= int(line[CACHED]) <= int(line[PROMPT])
            self._world.require(is_within, f"{line} has more cached tokens than its prompt")
        if all(gap.accepted for gap in gaps):
            self._world.reached["period with an accepted gap judged"] += bool(gaps)
            self._require_whole(query, requests, gaps)
        other = replace(query, by=random.choice(GROUPINGS))
        lines = [line for line in search(other)[0] if not line.get("index")]
        for column in lines[0].keys() & {ROWS, REPEATED, *TOKENS} if lines else ():
            sums = {sum(int(line[column]) for line in each) for each in (lines, requests)}
            self._world.require(len(sums) == 1, f"{other} has other {column} than its requests")

    def _require_whole(self, query: Query, lines: list[Line], gaps: list[Gap]) -> None:
        rows: dict[Key, set[tuple[int, int]]] = {}
        for work, own in self._rows:
            if self._is_owed(work, query, gaps):
                rows.setdefault(work.key, set()).update(own)
        tokens: Counter[Key] = Counter()
        for work, count in self._tokens:
            if self._is_owed(work._replace(began=self._first_sent[work.key]), query, gaps):
                tokens[work.key] = max(tokens[work.key], count)
        booked = {key_of(line): line for line in lines}
        for key in rows.keys() | tokens.keys():
            line = booked.get(key, dict.fromkeys((ROWS, REPEATED, COMPLETION), 0))
            owed = len(rows.get(key, ())), tokens[key]
            self._world.require(
                int(line[ROWS]) + int(line[REPEATED]) >= owed[0]
                and int(line[COMPLETION]) >= owed[1],
                f"{query} is complete with {line} and {gaps}, and lacks some of {owed}",
            )

    def _is_owed(self, work: _Work, query: Query, gaps: Iterable[Gap]) -> bool:
        is_inside = (query.since or 0) <= work.began and work.at < (query.until or 0)
        if not is_inside or query.generation not in (None, work.key[1]):
            return False
        return not any(
            gap.since <= work.at and work.at - self._slow_s <= gap.until
            for gap in gaps
            if gap.cause == LOST or gap.cause.startswith(f"{work.node} ")
        )


def key_of(line: Line) -> Key:
    completion = parse_completion_id(name := str(line["id"]))
    return completion.request if completion else bytes.fromhex(name), int(line["generation"])
