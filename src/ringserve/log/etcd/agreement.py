"""Compares members' copies of the log's head, since etcd checks nothing that it reads from disk.

A member whose head is damaged fails the comparison of every later commit, and so falls behind. A
loader that had read its head from there could commit on that member alone. So a loader believes a
head only from two members, and a member that differs from both others joins them anew.
"""

from collections.abc import Sequence
from itertools import combinations
from typing import Any

from ringserve.log.etcd.client import Client, NoAnswerError

HEAD = b"head"


def compare(one: Client, other: Client, within_s: float) -> Any:
    """The later answer to a read of the head, or None if they differ. A leader may be writing."""
    first, second = (each.ask("kv/range", within_s, key=HEAD) for each in (one, other))
    before, revision = (int(each["header"]["revision"]) for each in (first, second))
    if revision > before and first.get("kvs") != second.get("kvs"):
        try:
            first = one.ask("kv/range", within_s, key=HEAD, revision=revision)
        except NoAnswerError as error:
            if "future revision" not in str(error):
                raise
            return None
    return second if first.get("kvs") == second.get("kvs") else None


def read_head(members: Sequence[Client], within_s: float) -> tuple[Any, tuple[Client, Client]]:
    """An answer, and the first two members that agree on it."""
    failures: dict[str, str] = {}
    for pair in combinations(members, 2):
        if not any(each.host in failures for each in pair):
            try:
                if answer := compare(*pair, within_s):
                    return answer, pair
            except NoAnswerError as error:
                failures |= error.failures
    if not failures:
        raise NoAnswerError("no two members agree")
    raise NoAnswerError.of(failures)


def is_odd(own: Client, others: Sequence[Client], within_s: float) -> bool:
    """Whether this member differs from two that agree. Raises unless all three answer."""
    one, other = others
    differs = not (compare(one, own, within_s) or compare(other, own, within_s))
    return differs and bool(compare(one, other, within_s))
