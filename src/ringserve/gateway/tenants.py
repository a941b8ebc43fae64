"""Who a client is, and how much of the gateway and of each ring it may have.

- A keys file that is missing, broken or blank, as a failed command leaves it, changes nothing.
- A half-saved file may be valid, so a change counts once it is steady. Each key and each tenant's
  settings are judged apart, so that changes to other lines cannot put a revocation off. Only a
  file that was overwritten in place, and still grows, is waited for: while it gets its old keys
  back, or is shorter than before and has not been closed.
- Only the lines that have changed are parsed again, so a revocation is as quick in a large file.
- No error quotes the file. A key may stand anywhere in a broken one, even as a name.
- The more of the gateway's memory or connections is in use, the less one tenant may hold. So a
  flood is refused while there is still room for other tenants.
"""

import logging
import os
import re
import tomllib
from codecs import BOM_UTF8
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.grants import Credential, Grant
from ringserve.protocol.api_keys import KeysFile
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.sessions import Share
from ringserve.system.errors import RingserveError
from ringserve.system.files import SETTLED_LOOKS
from ringserve.system.linux import Writers

ANYONE = "default"
"""The tenant of every request when there are no API keys."""
BUDGET_BYTES = 512 << 20
REQUEST_BYTES = 8 << 10
"""What a request is charged besides its own bytes."""
GREED = 4
"""A tenant may hold this many times what is free. So one alone leaves a fifth for the others."""
MAX_NAME_BYTES = 512
"""A stream's bill, with its tenant's name, must fit a slot of `usage.streams`."""
_TABLE = re.compile(rb"^(?=[ \t]*\[)", re.M)
_LINE = re.compile(rb"""^(?=[ \t]*(?:[\w-]+|"[^"\n]*"|'[^'\n]*')[ \t]*=)""", re.M)
"""Where a tenant's table begins, and before the first of those, a tenant's line."""
_DIGESTED = "models", "tokens_per_minute", "canaries", "flex"
_ADVICE = 'write tenant = "key"'

K = TypeVar("K")
V = TypeVar("V")

log = logging.getLogger(__name__)


class Tenant(Struct, frozen=True, dict=True):
    """A tenant's table in the keys file."""

    key: Any
    """One key, or a list of them while one is replaced."""
    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1.0
    sessions: Annotated[int, Meta(ge=1, le=1 << 31)] | None = None
    cache_rows: Annotated[int, Meta(ge=1, le=1 << 48)] | None = None
    tier: Literal["default", "flex"] = "default"
    monitor: bool = False
    """Its key may read every tenant's lines of the metrics."""
    models: tuple[str, ...] | None = None
    tokens_per_minute: Annotated[int, Meta(ge=1, le=1 << 48)] | None = None
    canaries: bool = False

    @property
    def keys(self) -> list[Any]:
        return self.key if isinstance(self.key, list) else [self.key]

    @cached_property
    def grant(self) -> Grant:
        share = Share(self.weight, self.sessions or 0, self.cache_rows or 0)
        return Grant(self.models, self.tokens_per_minute, self.canaries, self.tier == "flex", share)


@dataclass(frozen=True)
class _Reading:
    tenants: dict[bytes, str]
    """By the hash of each key."""
    settings: dict[str, Tenant]
    """Without the keys."""


class _Reader:
    """Reads a file in parts, and remembers what each part of the last one said."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._parts: dict[bytes, _Reading] = {}

    def read(self, data: bytes) -> _Reading:
        lines, *tables = _TABLE.split(data)
        parts = *_LINE.split(lines), *tables
        with suppress(_BrokenError):
            self._parts = {
                part: self._parts.get(part) or _reading(*_parse(part))
                for part in parts
                if part.strip(b" \t\n")
            }
            found = [self._parts[part] for part in parts if part in self._parts]
            whole, entries = _Reading({}, {}), 0
            for each in found:
                whole.tenants.update(each.tenants)
                whole.settings.update(each.settings)
                entries += len(each.tenants) + len(each.settings)
            if found and len(whole.tenants) + len(whole.settings) == entries:
                return whole
        # Parts that overlap, or fail alone, may be valid together. And only this can name a line.
        return _reading(*_parse_file(self._path, data))


class ApiKeys:
    """A TOML file with `tenant = "key"` lines, or a table for each tenant: see `Tenant`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_a_file = path.is_file()
        """A pipe has its keys only once, and would then read as empty."""
        self._data, self._inode = _read(path)
        self._is_overwritten = False
        """A save in place has not yet settled."""
        self._writers = Writers(path)
        self._old_length = 0
        """From before that save, until its writer closes the file. Later lines are appended."""
        self._reader = _Reader(path)
        self._found: _Reading | str = (first := self._reader.read(self._data))
        """What `_data` says, or what is wrong with it."""
        self._looks = deque([first], SETTLED_LOOKS)
        """The latest that found a valid file."""
        self._versions = deque([self._data], SETTLED_LOOKS)
        """The bytes of each of `_looks`."""
        self._failed_looks = 0
        self._problem = ""
        self._take(first)

    @property
    def status(self) -> KeysFile:
        return KeysFile(self._digest, len(self._tenants), self._problem)

    def tenant(self, authorization: bytes) -> str:
        tenant = self._tenants.get(_hash_in(authorization))
        if tenant is None:
            problem = "the API key is not valid" if authorization else "an API key is needed"
            raise ApiError("invalid_api_key", f"{problem}; send `Authorization: Bearer KEY`")
        return tenant

    def credential(self, tenant: str, authorization: bytes) -> Credential:
        """A key that has gone to another tenant counts as revoked."""
        key = _hash_in(authorization)
        return lambda: self.grants.get(tenant) if self._tenants.get(key) == tenant else None

    def rate_of(self, tenant: str) -> int | None:
        return self.grants.get(tenant, Grant()).tokens_per_minute

    def refresh(self) -> None:
        """Call every `files.LOOK_S`. This blocks, and may run beside the other methods."""
        if not self._is_a_file:
            return
        found = self._look()
        if isinstance(found, str):
            self._failed_looks += 1
            if self._failed_looks >= SETTLED_LOOKS and found != self._problem:
                log.error("keeping the old API keys: %s", found)
                self._problem = found
            return
        self._failed_looks, self._problem = 0, ""
        self._looks.append(found)
        self._versions.append(self._data)
        if self._looks[0] is self._in_force:
            return
        if all(each is found for each in self._looks):
            self._is_overwritten = False
            self._take(found)
            return
        if self._is_growing_back():
            return
        settings = _steady(self._in_force.settings, [each.settings for each in self._looks])
        tenants = _steady(self._tenants, [each.tenants for each in self._looks])
        steady = _Reading({key: who for key, who in tenants.items() if who in settings}, settings)
        if steady != self._in_force:
            self._take(steady)

    def _is_growing_back(self) -> bool:
        first, last = (self._looks[at].tenants.keys() for at in (0, -1))
        only_grows = all(later.startswith(earlier) for earlier, later in pairwise(self._versions))
        regains_keys = not (last - first).isdisjoint(self._tenants)
        is_short = self._writers.is_writing and len(self._versions[0]) < self._old_length
        return self._is_overwritten and only_grows and (regains_keys or is_short)

    def _look(self) -> _Reading | str:
        has_closed = self._writers.has_closed()
        if has_closed:
            self._old_length = 0
        try:
            data, inode = _read(self._path)
        except RingserveError as error:
            return str(error)
        if inode != self._inode:  # A rename brings a whole file.
            self._inode, self._is_overwritten = inode, False
        elif not data.startswith(self._data):
            self._is_overwritten = True
            self._old_length = 0 if has_closed else len(self._data)
        if data != self._data:
            try:
                self._found = self._reader.read(data)
            except RingserveError as error:
                self._found = str(error)
            self._data = data
        return self._found

    def _take(self, reading: _Reading) -> None:
        self._in_force = reading
        entries, tenants = reading.settings, reading.tenants
        self.monitors = {tenant for tenant, entry in entries.items() if entry.monitor}
        self.grants = {tenant: entry.grant for tenant, entry in entries.items()}
        self._tenants = tenants  # After the grants, so that no key is accepted without its limits.
        # The loader compares this digest with those of other releases' gateways.
        shares = {tenant: grant.share for tenant, grant in self.grants.items()}
        grants = {
            tenant: {name: getattr(grant, name) for name in _DIGESTED}
            for tenant, grant in self.grants.items()
        }
        in_force = sorted(tenants.items()), shares, grants, self.monitors
        self._digest = sha256(msgspec.msgpack.encode(in_force, order="sorted")).digest()
        log.log(logging.INFO if tenants else logging.WARNING, "read %d API keys", len(tenants))


def first_keys(path: Path) -> dict[str, str]:
    """One key for each tenant that has any, for a client to send."""
    entries, _ = _parse_file(path, _read(path)[0])
    return {tenant: entry.keys[0].strip() for tenant, entry in entries.items() if entry.keys}


def _hash_in(authorization: bytes) -> bytes:
    """Only hashes are compared, so the time taken says nothing about any key."""
    scheme, _, key = authorization.strip().partition(b" ")
    return sha256(key.strip()).digest() if scheme.lower() == b"bearer" else b""


def _steady(in_force: Mapping[K, V], looks: Sequence[Mapping[K, V]]) -> dict[K, V]:
    """What is in force, changed wherever all the looks agree."""
    kept = {name: old for name, old in in_force.items() if any(name in each for each in looks)}
    return kept | {
        name: new for name, new in looks[0].items() if all(each.get(name) == new for each in looks)
    }


def _read(path: Path) -> tuple[bytes, int]:
    """The file's bytes and inode."""
    try:
        with path.open("rb") as file:
            return file.read(), os.fstat(file.fileno()).st_ino
    except OSError as error:
        raise RingserveError(f"cannot read the API keys: {error}") from error


def _reading(entries: dict[str, Tenant], tenants: dict[bytes, str]) -> _Reading:
    return _Reading(tenants, {name: replace(entry, key=None) for name, entry in entries.items()})


def _parse_file(path: Path, data: bytes) -> tuple[dict[str, Tenant], dict[bytes, str]]:
    try:
        return _parse(data)
    except _BrokenError as error:
        where = f"{path}, line {error.line}" if error.line else path
        raise RingserveError(f"{where}: {error.why}") from None


@dataclass
class _BrokenError(Exception):
    why: str
    line: int = 0


def _parse(data: bytes) -> tuple[dict[str, Tenant], dict[bytes, str]]:
    """Return each tenant's entry, and the tenant of each key's hash."""
    if not data.removeprefix(BOM_UTF8).strip():
        raise _BrokenError(f"it is empty; {_ADVICE}, or only a comment to revoke every key")
    text, table = _decode(data.removeprefix(BOM_UTF8))
    entries = {tenant: _entry(text, tenant, value) for tenant, value in table.items()}
    tenants: dict[bytes, str] = {}
    for tenant, entry in entries.items():
        for key in entry.keys:
            if not isinstance(key, str) or not re.fullmatch(r"[!-~]+", key.strip()):
                why = "a key must be quoted ASCII with no spaces"
            elif tenants.setdefault(sha256(key.strip().encode()).digest(), tenant) != tenant:
                why = "an earlier tenant has the same key"
            else:
                continue
            path = (tenant, "key") if isinstance(table[tenant], dict) else (tenant,)
            raise _BrokenError(why, _line_of(text, *path))
    return entries, tenants


def _decode(data: bytes) -> tuple[str, dict[str, Any]]:
    try:
        text = data.decode()
        return text, tomllib.loads(text)
    except UnicodeDecodeError as error:
        raise _BrokenError("it is not UTF-8", data.count(b"\n", 0, error.start) + 1) from None
    except (ValueError, RecursionError) as error:
        at = re.search(r"\(at line (\d+), column \d+\)$", str(error))
        line = int(at[1]) if at else len(data.splitlines())
        raise _BrokenError(f"it is not valid TOML, or repeats a name; {_ADVICE}", line) from None


def _entry(text: str, tenant: str, value: object) -> Tenant:
    if tenant in ("", OWN_TENANT):
        raise _BrokenError(f"a tenant cannot be named {tenant!r}", _line_of(text, tenant))
    if len(tenant.encode()) > MAX_NAME_BYTES:
        why = f"a tenant's name may have at most {MAX_NAME_BYTES} bytes"
        raise _BrokenError(why, _line_of(text, tenant))
    fields = value if isinstance(value, dict) else {"key": value}
    for name, setting in fields.items():
        if name not in Tenant.__struct_fields__:
            known = ", ".join(Tenant.__struct_fields__)
            why = f"a tenant's table may have only {known}, and takes in every line that follows it"
            raise _BrokenError(why, _line_of(text, tenant, name))
        try:
            msgspec.convert({"key": "", name: setting}, Tenant)
        except msgspec.ValidationError as error:  # Only for a choice does it quote the value.
            why = '`tier` must be "default" or "flex"' if name == "tier" else str(error)
            raise _BrokenError(why, _line_of(text, tenant, name)) from None
    if "key" not in fields:
        raise _BrokenError("this tenant has no `key`", _line_of(text, tenant))
    return msgspec.convert(fields, Tenant)


def _line_of(text: str, *names: str) -> int:
    """Where a tenant, or one of its fields, is written. `tomllib` keeps no positions."""
    at = 0
    for name, start in zip(names, (r"^[ \t\[]*", r"(?:^|[{,.])[ \t]*"), strict=False):
        written = re.compile(rf"""{start}["']?{re.escape(name)}["']?[ \t]*(?=[\].=])""", re.M)
        if not (found := written.search(text, at)):
            break  # It is spelt with escapes.
        at = found.end()
    return text.count("\n", 0, at) + 1 if at else 0


class Budget:
    """Shares out memory, or connections."""

    def __init__(self, total: int) -> None:
        self._total = total
        self.used = 0
        self._held: Counter[str] = Counter()

    def has_room(self, tenant: str, size: int) -> bool:
        return self._held[tenant] + size <= GREED * (self._total - self.used - size)

    def could_hold(self, size: int) -> bool:
        """Whether there would be room if nothing else were held."""
        return size <= GREED * (self._total - size)

    def is_small(self, tenant: str) -> bool:
        """Whether the tenant has less than half of an equal share of what is in use."""
        return 2 * (self._held[tenant] + 1) * len(self._held) <= self.used

    def take(self, tenant: str, size: int) -> None:
        if not self.has_room(tenant, size):
            raise ApiError("overloaded", "the gateway holds too many of this tenant's requests")
        self.add(tenant, size)

    def add(self, tenant: str, size: int) -> None:
        """Count what is held already, even past the limit. New requests are then refused."""
        self._held[tenant] += size
        self.used += size

    def give_back(self, tenant: str, size: int) -> None:
        self._held[tenant] -= size
        self.used -= size
        if not self._held[tenant]:
            del self._held[tenant]
