"""A loader's requests to etcd. Every call blocks, so keep them on one thread."""

import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import Any

import msgspec

from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.etcd import agreement, folders, tail
from ringserve.log.etcd.agreement import HEAD
from ringserve.log.etcd.client import ANSWER_S, Client, Credential, NoAnswerError
from ringserve.log.etcd.start_rule import TERMS_PER_S
from ringserve.log.etcd.tail import Change, Head, Point
from ringserve.log.records import PAGE_BYTES, Record
from ringserve.system import clock
from ringserve.system.errors import RingserveError

REPORTS = b"synced/"
QUICK_S = 0.4
"""A member that hangs, or waits for a leader that hangs, holds up a first attempt this long."""
PART_S = 1.2
"""A whole part of a large commit gets this much longer, since each attempt adds to etcd's work."""
GIVE_UP_S = 3.0
"""A leader that commits nothing for this long has most likely been replaced."""
RETRY_S = 0.05
PAGE_KEYS = 32
FEWEST_KEYS = 3
"""Some releases of etcd 3.4 give no answer of over 4 MiB."""
NEAR_RECORDS = 2048
"""etcd walks a whole range whatever the limit, so a read of a long tail names only this much."""


class Etcd:
    def __init__(self, url: str, cluster_id: str) -> None:
        self.hosts, stem = folders.read_url(url)
        self.credential = Credential(stem)
        self._client = Client(self.credential, self.hosts, folders.ETCD_PORT)
        self._members = [Client(self.credential, [host], folders.ETCD_PORT) for host in self.hosts]
        self._cluster_id = cluster_id
        self.head: Head | None = None
        """As this loader last read or wrote it. None if etcd has no log."""
        self.cold_at = 0

    def read_head(self) -> Head | None:
        answer, sound = agreement.read_head(self._members, QUICK_S)
        self._members.sort(key=lambda member: member not in sound)
        while all(member.host != self._client.host for member in sound):
            self._client.move_on()
        found = _pairs(answer)
        self.head = self._checked(found[0][1]) if found else None
        return self.head

    def was_patronis(self) -> bool:
        """Whether these members served a store of 0.10.0 or earlier."""
        return bool(_pairs(self._insist("kv/range", key=b"/service/ringserve/initialize")))

    def _checked(self, data: bytes) -> Head:
        fields = msgspec.msgpack.decode(data)
        if fields["format"] > tail.FORMAT:
            raise RingserveError(
                f"the log in etcd has format {fields['format']}, and this release reads up to "
                f"{tail.FORMAT}; upgrade ringserve"
            )
        if fields["cluster_id"] != self._cluster_id:
            raise RingserveError("the log in etcd belongs to another cluster")
        return msgspec.msgpack.decode(data, type=Head)

    def apply(self, change: Change) -> None:
        """Raises `DeposedError` unless etcd's head is still `head`."""
        new = msgspec.msgpack.encode(change.head)
        is_unchanged: dict[str, object] = {"target": "CREATE", "create_revision": 0}
        if self.head:
            is_unchanged = {"target": "VALUE", "value": msgspec.msgpack.encode(self.head)}
        puts = {HEAD: new, **change.puts}.items()
        steps = [{"request_put": {"key": key, "value": value}} for key, value in puts]
        if change.deletes:
            first, end = change.deletes
            steps.append({"request_delete_range": {"key": first, "range_end": end}})
        answer = self._insist(
            "kv/txn",
            QUICK_S + PART_S * sum(map(len, change.puts.values())) / tail.PART_BYTES,
            # Safeguard: a commit replaces only the head that its writer saw
            compare=[{"key": HEAD, **is_unchanged}],
            success=steps,
            failure=[{"request_range": {"key": HEAD}}],
        )
        # An attempt that got no answer may have succeeded.
        if not answer.get("succeeded") and (HEAD, new) not in _pairs(
            answer["responses"][0]["response_range"]
        ):
            raise DeposedError("another loader has taken over")
        self.head, self.cold_at = change.head, int(answer["header"]["raft_term"]) // TERMS_PER_S

    def _insist(self, path: str, first_s: float = QUICK_S, /, **request: object) -> Any:
        began, within_s = clock.now(), first_s
        while True:
            try:
                return self._client.ask(path, within_s, **request)
            except NoAnswerError:
                if clock.now() - began > GIVE_UP_S:
                    raise
            time.sleep(RETRY_S)
            within_s = max(first_s, (clock.now() - began) / 2)

    def records_after(self, index: int) -> list[Record]:
        """The next page of the tail, verified. After a failure, another member is asked."""
        records: list[Record] = []
        with suppress(msgspec.DecodeError, ValueError):
            near = self._page(index, tail.key(index + NEAR_RECORDS))
            records = near or self._page(index, tail.END)
        is_chained = all(one.digest == other.previous for one, other in pairwise(records))
        is_sound = is_chained and all(each.digest == each.true_digest() for each in records)
        if not (records and records[0].index == index + 1 and is_sound):
            host = self._client.host
            self._client.move_on()
            raise StoreError(f"etcd's tail on {host} has moved on, or is damaged")
        return records

    def _page(self, index: int, end: bytes) -> list[Record]:
        records: list[Record] = []
        size = 0
        for commit in tail.commits(self._range(tail.key(index + 1), end)):
            records += (record for record in commit if record.index > index)
            if (size := size + sum(len(record.payload) for record in commit)) >= PAGE_BYTES:
                break
        return records

    def _range(self, first: bytes, end: bytes) -> Iterator[tuple[bytes, bytes]]:
        """It begins with few keys, and asks for more at once only while they are small."""
        limit = FEWEST_KEYS
        while True:
            try:
                page = self._client.ask("kv/range", ANSWER_S, key=first, range_end=end, limit=limit)
            except NoAnswerError:
                if limit == FEWEST_KEYS:
                    raise
                limit = FEWEST_KEYS
                continue
            yield from (pairs := _pairs(page))
            if not page.get("more"):
                return
            largest = max(len(value) for _, value in pairs)
            limit = max(FEWEST_KEYS, min(PAGE_KEYS, PAGE_BYTES // (1 + largest)))
            first = pairs[-1][0] + b"\0"

    def report(self, name: str, synced: Point) -> None:
        value = msgspec.msgpack.encode(synced)
        self._client.ask("kv/put", QUICK_S, key=REPORTS + name.encode(), value=value)

    def reports(self, but: str) -> list[Point]:
        """How far each other loader has synced its copy."""
        page = self._insist("kv/range", key=REPORTS, range_end=REPORTS + b"\xff")
        points = []
        for key, value in _pairs(page):
            with suppress(msgspec.DecodeError, ValueError):  # A damaged report is soon replaced.
                if key != REPORTS + but.encode():
                    points.append(msgspec.msgpack.decode(value, type=Point))
        return points

    def compact(self) -> None:
        """Drop etcd's history, which still holds every commit that was trimmed."""
        with suppress(NoAnswerError):
            revision = self._client.ask("kv/range", QUICK_S, key=HEAD)["header"]["revision"]
            self._client.ask("kv/compaction", QUICK_S, revision=revision)

    def close(self) -> None:
        for client in self._client, *self._members:
            client.close()


def _pairs(page: Any) -> list[tuple[bytes, bytes]]:
    pairs = page.get("kvs", [])
    return [(b64decode(pair["key"]), b64decode(pair.get("value", ""))) for pair in pairs]
