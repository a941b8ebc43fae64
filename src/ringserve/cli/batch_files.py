"""The files of a run of `ringserve batch`: which lines are open, and each line's result.

The output is the only record of a run. Each line's id holds the run's name and an input line's
number, and is also that request's idempotency key. The start of the first id is synced before any
request is sent, so a run that is continued resends its unfinished lines under the same keys.

The name fixes the run's input and its default model, by a hash of each. What must be remembered of
each line is in a temporary database, and not in memory.
"""

import fcntl
import hashlib
import os
import re
import secrets
import sqlite3
from codecs import BOM_UTF8
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
from msgspec import Struct

from ringserve.cli.batch_input import Line, Text, parse, texts
from ringserve.system.errors import RingserveError
from ringserve.system.files import sync_folder

_HAS_MODEL = "0" * 8
"""In a name, the default model's hash follows this. Names from 0.14.0 are random there."""
_START = re.compile(
    rb'(?:\xef\xbb\xbf)?\s*{"id": ?"(batch_req_([0-9a-f]{16})([0-9a-f]{16})[0-9a-f]{16})[_-]'
)
_NAMES_MODEL = b"-"
"""In the first id, it takes the place of the `_` before the number, once lines with no `model` are
sent with one. 0.14.0 then refuses the output: it would send them as they are, under the same keys,
and save errors for those that were answered."""
_BREAKS = re.compile(rb"\xc2\x85|\xe2\x80[\xa8\xa9]")
"""JSON allows these characters in a string, but Python's `splitlines` ends a line at each."""


class _Body(Struct):
    model: str | None = None


class _Response(Struct):
    body: _Body


class _Result(Struct):
    id: str
    error: dict[str, Any] | None
    response: _Response | None = None


class Files:
    def __init__(self, source: BinaryIO, output: BinaryIO, generation: int | None) -> None:
        """`output` is open for reading and appending."""
        self._source, self._output = source, output
        self.total = self.done = self.failed = 0
        self.input_has_changed = False
        self.models: dict[str | None, int] = {}
        """The first line that names each model, and under None the first that names none."""
        self._seen = sqlite3.connect("")
        self._seen.execute("create table lines (line integer primary key, hash, is_named, is_done)")
        self._seen.execute("create table names (name text primary key, line) without rowid")
        try:
            fcntl.flock(output, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise RingserveError(f"another command is writing {output.name}") from None
        self._digest = self._read_input(generation)
        self._run = self._model_hash = ""
        self._name_end = 0
        self._answered_by: str | None = None
        """The model in a saved answer to a line that names none."""
        self._read_name()
        self._read_results()
        self._size = output.seek(0, os.SEEK_END)

    @property
    def is_new(self) -> bool:
        """No request of this run has been sent."""
        return not self._run

    @property
    def has_fixed_model(self) -> bool:
        """False for a run that 0.14.0 began, which sent lines with no model as they were."""
        return self.is_new or self._model_hash.startswith(_HAS_MODEL)

    def default_model(self, served: Iterable[str]) -> str | None:
        """The model of the lines that name none, if it is known. `served` has the default first."""
        is_open = self.is_new or not self.has_fixed_model
        fitting = (each for each in served if is_open or _hash_of(each) == self._model_hash)
        return self._answered_by or next(fitting, None)

    def begin(self, default_model: str | None) -> None:
        """Call before any request is sent."""
        if self.is_new:
            self._model_hash = _hash_of(default_model or "")
            self._run = f"batch_req_{self._digest}{self._model_hash}{secrets.token_hex(8)}_"
            self._append(_opening(self._run))
            self._name_end = self._size
            self.sync()
            sync_folder(Path(self._output.name).parent)
        if default_model and None in self.models:
            self.check_output()
            with open(self._output.name, "r+b") as start:  # The output itself only appends.
                os.pwrite(start.fileno(), _NAMES_MODEL, self._name_end - 1)
            self.sync()

    def id(self, line: Line) -> str:
        return f"{self._run}{line.number}"

    def left(self) -> Iterator[Line]:
        """The lines that have no result yet. This ends early if the input has changed."""
        lines = 0
        for text in texts(self._source):
            query = "select is_done from lines where line = ? and hash = ?"
            row = self._seen.execute(query, (text.number, _line_hash(text))).fetchone()
            if row is None:
                self.input_has_changed = True
                return
            lines += 1
            if not row[0]:
                yield self._parse(text)
        self.input_has_changed = lines < self.total

    def write(self, line: Line, response: object, error: dict[str, str] | None) -> None:
        result = {"id": self.id(line), "custom_id": line.custom_id, "response": response}
        data = msgspec.json.encode(result | {"error": error}) + b"\n"
        data = _BREAKS.sub(lambda found: b"\\u%04x" % ord(found[0].decode()), data)
        self.check_output()
        self._append(data if self.done else data.removeprefix(_opening(self._run)))
        self._note_done(line.number, bool(error))

    def sync(self) -> None:
        os.fsync(self._output.fileno())

    def check_output(self) -> None:
        """Raise unless the output's path still leads to all that was saved, and to no more."""
        held, path = os.fstat(self._output.fileno()), Path(self._output.name)
        if (
            not (path.exists() and os.path.samestat(held, path.stat()))
            or held.st_size != self._size
        ):
            raise RingserveError(f"{path} was moved or changed during the run")

    def _append(self, data: bytes) -> None:
        self._output.write(data)
        self._output.flush()
        self._size += len(data)

    def _read_input(self, generation: int | None) -> str:
        """Note each line, and return the digest that is in the run's name."""
        digest = hashlib.sha256(b"%d\n" % (generation or 0))
        for text in texts(self._source):
            digest.update(ascii((text.number, text.start)).encode())
            line = self._parse(text)
            row = text.number, _line_hash(text), line.model is not None
            self._seen.execute("insert into lines values (?, ?, ?, false)", row)
            self.total += 1
            if not line.problem and line.model != "":
                self.models.setdefault(line.model, line.number)
        return digest.hexdigest()[:16]

    def _read_name(self) -> None:
        self._output.seek(0)
        if start := self._output.read(100):
            if not (found := _START.match(start)) or found[2].decode() != self._digest:
                whose = "another input or `--generation`" if found else "something else"
                text = f"{self._output.name} holds the output of {whose}; name a new file"
                raise RingserveError(text)
            self._run, self._model_hash = found[1].decode() + "_", found[3].decode()
            self._name_end = found.end()

    def _read_results(self) -> None:
        """Note the lines that are done, and cut off one that was half written."""
        output = self._output
        output.seek(end := 0)
        for count, data in enumerate(output, 1):
            text, is_ended = data.removeprefix(BOM_UTF8).strip(), data.endswith(b"\n")
            if not (is_ended or _is_json(text)):
                output.truncate(end if self.done else self._name_end)
                break
            if text and not self._note_result(text):
                where = f"line {count} of {output.name}"
                raise RingserveError(f"{where} is damaged or repeated; delete that line")
            end += len(data)
            if not is_ended:
                output.write(b"\n")
                output.flush()
                break

    def _note_result(self, text: bytes) -> bool:
        try:
            result = msgspec.json.decode(text, type=_Result)
            number = int(result.id.replace(_NAMES_MODEL.decode(), "_").removeprefix(self._run))
            query = "select is_named from lines where line = ? and not is_done"
            [(is_named,)] = self._seen.execute(query, (number,))
        except (ValueError, OverflowError, msgspec.DecodeError):
            return False
        self._note_done(number, bool(result.error))
        if result.response and not (is_named or self._answered_by):
            self._answered_by = result.response.body.model
        return True

    def _note_done(self, number: int, has_failed: bool) -> None:
        self._seen.execute("update lines set is_done = true where line = ?", (number,))
        self.done += 1
        self.failed += has_failed

    def _parse(self, text: Text) -> Line:
        line = parse(text)
        if not line.problem:
            name = line.custom_id
            self._seen.execute("insert or ignore into names values (?, ?)", (name, line.number))
            [(first,)] = self._seen.execute("select line from names where name = ?", (name,))
            if first != line.number:
                return Line(line.number, name, problem=f"line {first} has the same `custom_id`")
        return line


def _is_json(text: bytes) -> bool:
    try:
        msgspec.json.decode(text, type=msgspec.Raw)
    except msgspec.DecodeError:
        return False
    return True


def _line_hash(text: Text) -> bytes:
    return hashlib.sha256(text.start.encode(errors="surrogatepass")).digest()[:16]


def _hash_of(model: str) -> str:
    return _HAS_MODEL + hashlib.sha256(model.encode()).hexdigest()[:8]


def _opening(run: str) -> bytes:
    return b'{"id":"' + run.encode()
