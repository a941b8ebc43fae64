"""Who a client is, and how much of the gateway's memory it may hold."""

import logging
import re
import tomllib
from collections import Counter
from hashlib import sha256
from pathlib import Path

from ringserve.api.errors import ApiError
from ringserve.errors import RingserveError

ANYONE = "default"
"""The tenant of every request when there are no API keys."""
BUDGET_BYTES = 512 << 20
REQUEST_BYTES = 8 << 10
"""What a request is charged besides its own bytes."""
GREED = 4
"""A tenant may hold this many times what is free. So one alone leaves a fifth for the others."""

log = logging.getLogger(__name__)


class ApiKeys:
    """A TOML file with one `tenant = "key"` a line, or a list of keys while one is replaced."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._seen: bytes | None = self._read()
        self._tenants = self._parse(self._seen)

    def tenant(self, authorization: bytes) -> str:
        scheme, _, key = authorization.strip().partition(b" ")
        # Only hashes are compared, so the time taken says nothing about any key.
        tenant = self._tenants.get(sha256(key.strip()).digest())
        if tenant is None or scheme.lower() != b"bearer":
            problem = "the API key is not valid" if authorization else "an API key is needed"
            raise ApiError("invalid_api_key", f"{problem}; send `Authorization: Bearer KEY`")
        return tenant

    def refresh(self) -> None:
        """Take up a changed file. A broken one, perhaps half saved, changes nothing."""
        data = None
        try:
            data = self._read()
            if data != self._seen:
                self._tenants = self._parse(data)
                log.info("read %d API keys", len(self._tenants))
        except RingserveError as error:
            if data != self._seen:
                log.error("keeping the old API keys: %s", error)
        self._seen = data

    def _read(self) -> bytes:
        try:
            return self._path.read_bytes()
        except OSError as error:
            raise RingserveError(f"cannot read the API keys: {error}") from error

    def _parse(self, data: bytes) -> dict[bytes, str]:
        try:
            table = tomllib.loads(data.decode("utf-8-sig"))
        except UnicodeDecodeError as error:
            raise RingserveError(f"{self._path} is not UTF-8") from error
        except tomllib.TOMLDecodeError as error:
            raise RingserveError(f'{self._path}: {error}; write tenant = "key"') from error
        tenants: dict[bytes, str] = {}
        for tenant, keys in table.items():
            for key in keys if isinstance(keys, list) else [keys]:
                if not isinstance(key, str) or not re.fullmatch(r"[!-~]+", key.strip()):
                    raise RingserveError(
                        f"{self._path}: the key of {tenant!r} must be quoted ASCII with no spaces"
                    )
                owner = tenants.setdefault(sha256(key.strip().encode()).digest(), tenant)
                if owner != tenant:
                    raise RingserveError(f"{self._path}: {owner!r} and {tenant!r} share a key")
        if not table:
            raise RingserveError(f'{self._path} names no tenant; write tenant = "key"')
        return tenants


class Budget:
    """Shares out memory. The more is in use, the less any one tenant may hold."""

    def __init__(self) -> None:
        self.used_bytes = 0
        self._held: Counter[str] = Counter()

    def take(self, tenant: str, size: int) -> None:
        free = BUDGET_BYTES - self.used_bytes - size
        if self._held[tenant] + size > GREED * free:
            raise ApiError("overloaded", "the gateway holds too many of this tenant's requests")
        self._held[tenant] += size
        self.used_bytes += size

    def give_back(self, tenant: str, size: int) -> None:
        self._held[tenant] -= size
        self.used_bytes -= size
