"""Who a client is, and how much of the gateway and of each ring it may have.

- A keys file that is broken or still being saved changes nothing, so an edit locks nobody out. One
  that is left with no tenant is neither, and revokes every key.
- The more of the gateway's memory or connections is in use, the less one tenant may hold. So a
  flood is refused while there is still room for other tenants.
"""

import logging
import re
import tomllib
from collections import Counter
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from ringserve.api.errors import ApiError
from ringserve.errors import RingserveError
from ringserve.files import Watch
from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.sessions import Share

ANYONE = "default"
"""The tenant of every request when there are no API keys."""
BUDGET_BYTES = 512 << 20
REQUEST_BYTES = 8 << 10
"""What a request is charged besides its own bytes."""
GREED = 4
"""A tenant may hold this many times what is free. So one alone leaves a fifth for the others."""

log = logging.getLogger(__name__)


class Tenant(Struct, frozen=True, forbid_unknown_fields=True):
    """A tenant's table in the keys file."""

    key: Any
    """One key, or a list of them while one is replaced."""
    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1
    sessions: Annotated[int, Meta(ge=1, le=1 << 31)] | None = None
    cache_rows: Annotated[int, Meta(ge=1, le=1 << 48)] | None = None
    monitor: bool = False
    """Its key may read every tenant's lines of the metrics."""


class ApiKeys:
    """A TOML file with `tenant = "key"` lines, or a table for each tenant: see `Tenant`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_a_file = path.is_file()
        """A pipe has its keys only once, and would then read as empty."""
        self._take(data := self._read())
        if not self.shares:
            raise RingserveError(f'{path} names no tenant; write tenant = "key"')
        self._watch = Watch(path, data, "API keys")

    def tenant(self, authorization: bytes) -> str:
        scheme, _, key = authorization.strip().partition(b" ")
        # Only hashes are compared, so the time taken says nothing about any key.
        tenant = self._tenants.get(sha256(key.strip()).digest())
        if tenant is None or scheme.lower() != b"bearer":
            problem = "the API key is not valid" if authorization else "an API key is needed"
            raise ApiError("invalid_api_key", f"{problem}; send `Authorization: Bearer KEY`")
        return tenant

    def refresh(self) -> None:
        """Call every `files.LOOK_S`. This blocks, and may run beside the other methods."""
        if not self._is_a_file:
            return
        self._watch.writers.before_reading()
        data, problem = None, None
        try:
            data = self._read()
        except RingserveError as error:
            problem = str(error)

        def take() -> None:
            if data is None:
                raise RingserveError(problem)
            self._watch.check_saved()
            self._take(data)
            log.log(
                logging.INFO if self._tenants else logging.WARNING,
                "read %d API keys",
                len(self._tenants),
            )

        self._watch.look(data, take)

    def _read(self) -> bytes:
        try:
            return self._path.read_bytes()
        except OSError as error:
            raise RingserveError(f"cannot read the API keys: {error}") from error

    def _take(self, data: bytes) -> None:
        try:
            table = tomllib.loads(data.decode("utf-8-sig"))
        except UnicodeDecodeError as error:
            raise RingserveError(f"{self._path} is not UTF-8") from error
        except (ValueError, RecursionError) as error:
            raise RingserveError(f'{self._path}: {error}; write tenant = "key"') from error
        tenants: dict[bytes, str] = {}
        entries = {tenant: self._entry(tenant, value) for tenant, value in table.items()}
        for tenant, entry in entries.items():
            for key in entry.key if isinstance(entry.key, list) else [entry.key]:
                if not isinstance(key, str) or not re.fullmatch(r"[!-~]+", key.strip()):
                    raise RingserveError(
                        f"{self._path}: the key of {tenant!r} must be quoted ASCII with no spaces"
                    )
                owner = tenants.setdefault(sha256(key.strip().encode()).digest(), tenant)
                if owner != tenant:
                    raise RingserveError(f"{self._path}: {owner!r} and {tenant!r} share a key")
        self.monitors = {tenant for tenant, entry in entries.items() if entry.monitor}
        self.shares = {
            tenant: Share(entry.weight, entry.sessions or 0, entry.cache_rows or 0)
            for tenant, entry in entries.items()
        }
        self._tenants = tenants  # Last, so that no new key is ever accepted without its limits.

    def _entry(self, tenant: str, value: object) -> Tenant:
        if tenant in ("", OWN_TENANT):
            raise RingserveError(f"{self._path}: a tenant cannot be named {tenant!r}")
        try:
            return msgspec.convert(value if isinstance(value, dict) else {"key": value}, Tenant)
        except msgspec.ValidationError as error:
            fields = ", ".join(Tenant.__struct_fields__)
            advice = f"its table may have {fields}, and takes in every line that follows it"
            raise RingserveError(f"{self._path}: tenant {tenant!r}: {error}; {advice}") from error


class Budget:
    """Shares out memory, or connections."""

    def __init__(self, total: int) -> None:
        self._total = total
        self.used = 0
        self._held: Counter[str] = Counter()

    def has_room(self, tenant: str, size: int) -> bool:
        return self._held[tenant] + size <= GREED * (self._total - self.used - size)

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
