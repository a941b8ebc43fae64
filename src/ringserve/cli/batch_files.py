"""The input and output files of `ringserve batch`, in the format of OpenAI's Batch API.

The output is the only record of a run. Each line's id holds the run's name and an input line's
number, and is also that request's idempotency key. The start of the first id is synced before any
request is sent, so a run that is continued resends its unfinished lines under the same keys.
What must be remembered of each line is in a temporary database, and not in memory.
"""

import fcntl
import hashlib
import json
import os
import re
import secrets
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, Literal, NamedTuple

import msgspec
from msgspec import Raw, Struct

from ringserve.system.errors import RingserveError
from ringserve.system.files import sync_folder

MAX_LINE = 4 << 20
"""In characters. A gateway takes no larger body."""
_START = re.compile(rb'{"id":"(batch_req_([0-9a-f]{16})[0-9a-f]{32}_)')


class Line(NamedTuple):
    number: int
    custom_id: str | None = None
    url: str = ""
    body: bytes = b""
    problem: str = ""


class _Named(Struct):
    custom_id: str


class _Request(Struct):
    url: Literal["/v1/chat/completions", "/v1/completions", "/v1/responses"]
    body: dict[str, Raw]
    method: Literal["POST"] = "POST"


class _Result(Struct):
    id: str
    error: dict[str, Any] | None


class Files:
    def __init__(self, source: Path, output: BinaryIO, generation: int | None) -> None:
        """`output` is open for reading and appending."""
        self._source, self._output = source, output
        self.done = self.failed = 0
        self._seen = sqlite3.connect("")
        self._seen.execute("create table done (line integer primary key)")
        self._seen.execute("create table names (name text primary key, line) without rowid")
        try:
            fcntl.flock(output, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise RingserveError(f"another command is writing {output.name}") from None
        digest = hashlib.sha256(b"%d\n" % (generation or 0))
        self.total = 0
        for number, text in self._texts():
            digest.update(ascii((number, text)).encode())
            self.total += 1
        self.is_new = not output.seek(0, os.SEEK_END)
        """No request of this run has been sent."""
        self._run = self._name(digest.hexdigest()[:16])
        self._read_results()

    def begin(self) -> None:
        """Call before any request is sent."""
        if self.is_new:
            self._output.write(_opening(self._run))
            self._output.flush()
            self.sync()
            sync_folder(Path(self._output.name).parent)
            self.is_new = False

    def id(self, line: Line) -> str:
        return f"{self._run}{line.number}"

    def left(self) -> Iterator[Line]:
        """The lines that have no result yet."""
        for number, text in self._texts():
            line = self._parse(number, text)
            if not self._seen.execute("select 1 from done where line = ?", (number,)).fetchone():
                yield line

    def write(self, line: Line, response: object, error: dict[str, str] | None) -> None:
        result = {"id": self.id(line), "custom_id": line.custom_id, "response": response}
        data = msgspec.json.encode(result | {"error": error}) + b"\n"
        self._output.write(data if self.done else data.removeprefix(_opening(self._run)))
        self._output.flush()
        self.done += 1
        self.failed += bool(error)

    def sync(self) -> None:
        os.fsync(self._output.fileno())

    def _name(self, digest: str) -> str:
        """Return the name of the output's run, which is a new one if the output is empty."""
        output = self._output
        output.seek(0)
        if start := output.read(100):
            if not (found := _START.match(start)) or found[2].decode() != digest:
                whose = "another input or `--generation`" if found else "something else"
                raise RingserveError(f"{output.name} holds the output of {whose}; name a new file")
            return found[1].decode()
        return f"batch_req_{digest}{secrets.token_hex(16)}_"

    def _read_results(self) -> None:
        """Note the lines that are done, and cut off one that was half written."""
        self._output.seek(end := 0)
        for data in self._output:
            if not data.endswith(b"\n"):
                self._output.truncate(end or len(_opening(self._run)))
                break
            try:
                result = msgspec.json.decode(data, type=_Result)
                number = int(result.id.removeprefix(self._run))
                self._seen.execute("insert into done values (?)", (number,))
            except (ValueError, msgspec.DecodeError, sqlite3.IntegrityError):
                where = f"line {self.done + 1} of {self._output.name}"
                raise RingserveError(f"{where} is damaged or repeated; delete that line") from None
            end += len(data)
            self.done += 1
            self.failed += bool(result.error)

    def _texts(self) -> Iterator[tuple[int, str]]:
        """The numbered lines that are not blank. Of one that is too long, only the start."""
        with self._source.open("rb") as file:
            encoding = json.detect_encoding(file.read(4))
        with self._source.open(encoding=encoding, errors="surrogateescape") as file:
            try:
                for number, text in enumerate(iter(lambda: file.readline(MAX_LINE + 1), ""), 1):
                    rest = text
                    while len(rest) > MAX_LINE and not rest.endswith("\n"):
                        rest = file.readline(MAX_LINE + 1)
                    if text.strip():
                        yield number, text.removeprefix("\ufeff").rstrip("\n")
            except UnicodeDecodeError as error:
                raise RingserveError(f"{self._source} is damaged: {error}") from None

    def _parse(self, number: int, text: str) -> Line:
        name = None
        try:
            if len(text) > MAX_LINE:
                raise ValueError(f"it has over {MAX_LINE:,} characters")
            name = msgspec.json.decode(text, type=_Named).custom_id
            self._seen.execute("insert or ignore into names values (?, ?)", (name, number))
            [(first,)] = self._seen.execute("select line from names where name = ?", (name,))
            if first != number:
                raise ValueError(f"line {first} has the same `custom_id`")
            request = msgspec.json.decode(text, type=_Request)
        except UnicodeError:
            return Line(number, name, problem="it is not UTF-8")
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            return Line(number, name, problem=str(error))
        body = {k: v for k, v in request.body.items() if k not in ("stream", "stream_options")}
        return Line(number, name, request.url, msgspec.json.encode(body | {"service_tier": "flex"}))


def _opening(run: str) -> bytes:
    return b'{"id":"' + run.encode()
