"""The cluster folder: who the loaders are, and the credentials that this machine holds.

    cluster.json               `Settings`
    credentials/trusted.pem    the authorities whose certificates count
    credentials/ROLE.pem       a key and certificate for each role that runs here

Files are read again when they change, so addresses and credentials rotate with no restart. A node
does that on a thread, since its event loop must never wait for a disk.
"""

import logging
import ssl
from codecs import BOM_UTF8
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from ringserve.system.errors import RingserveError
from ringserve.system.files import keep_reading, stamp, write_durably

SETTINGS_FILE = "cluster.json"
Role = Literal["loader", "agent", "gateway", "operator"]

log = logging.getLogger(__name__)


class Settings(msgspec.Struct, frozen=True):
    cluster_id: str
    loaders: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    version: int = 1

    def write(self, folder: Path) -> None:
        write_durably(folder / SETTINGS_FILE, msgspec.json.format(msgspec.json.encode(self)))


@dataclass
class Standing:
    """A node's credentials at one moment. None stands for a file that is broken or half copied."""

    dialling: ssl.SSLContext | None = None
    """The same object until its files change."""
    authorities: list[object] | None = None

    def trusts(self, certificate: Any) -> bool:
        """Whether the authority of an open link's peer still counts. A broken file ends no link."""
        return self.authorities is None or certificate["issuer"] in self.authorities


@dataclass(frozen=True)
class _Credentials:
    """One role's, as they were last read."""

    standing: Standing
    contexts: dict[bool, ssl.SSLContext]
    """For a server, and for a dialler. Both are missing if there is a `problem`."""
    problem: str


class Cluster:
    """Each use reads the folder afresh, until `follow`."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self._settings: Settings | None = None
        self._complaint = ""
        self._followed: dict[Role, _Credentials] = {}
        self.id = self.settings.cluster_id

    def follow(self, role: Role) -> None:
        """From now on, answer at once from what a thread has last read."""

        def read() -> None:
            self._read_settings()
            new, old = self._read_credentials(role), self._followed.get(role)
            # The old contexts trust the old authorities, so they must not outlive a revocation.
            if new.problem and old and new.standing.authorities in (None, old.standing.authorities):
                raise RingserveError(new.problem)
            self._followed[role] = new

        read()
        keep_reading(read)

    @property
    def settings(self) -> Settings:
        """The settings on disk, or the last good ones while the file is unreadable."""
        return self._settings if self._settings and self._followed else self._read_settings()

    def tls(self, role: Role, *, server: bool) -> ssl.SSLContext:
        """A context that proves `role`, and demands a certificate of this cluster in return."""
        credentials = self._followed.get(role) or self._read_credentials(role)
        if credentials.problem:
            raise RingserveError(credentials.problem)
        return credentials.contexts[server]

    def standing(self, role: Role) -> Standing:
        return (self._followed.get(role) or self._read_credentials(role)).standing

    def _read_settings(self) -> Settings:
        path = self.folder / SETTINGS_FILE
        try:
            data = path.read_bytes().removeprefix(BOM_UTF8)
            self._settings = msgspec.json.decode(data, type=Settings)
            self._complaint = ""
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            if self._settings is None:
                raise RingserveError(
                    f"no cluster at {self.folder} ({error}); "
                    "start one with `ringserve up` or `ringserve init`, or pass --cluster"
                ) from error
            if self._complaint != str(error):
                self._complaint = str(error)
                log.error("keeping the old settings, since %s is unusable: %s", path, error)
        return self._settings

    def _read_credentials(self, role: Role) -> _Credentials:
        own = self.folder / "credentials" / f"{role}.pem"
        trusted = own.with_name("trusted.pem")
        standing = Standing()
        with suppress(OSError):
            standing.authorities = _authorities(trusted, stamp(trusted))
        try:
            stamps = stamp(own), stamp(trusted)
            contexts = {server: _context(own, trusted, server, *stamps) for server in (False, True)}
        except OSError as error:
            return _Credentials(standing, {}, f"cannot use the {role} credential {own}: {error}")
        standing.dialling = contexts[False]
        return _Credentials(standing, contexts, "")


@lru_cache(maxsize=8)
def _authorities(trusted: Path, _stamp: object) -> list[object]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(trusted)
    return [authority["subject"] for authority in context.get_ca_certs()]


@lru_cache(maxsize=16)
def _context(own: Path, trusted: Path, server: bool, *_stamps: object) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # A certificate names a role, which the handshake checks.
    context.verify_mode = ssl.CERT_REQUIRED
    if server:
        context.num_tickets = 0
    context.load_cert_chain(own)
    context.load_verify_locations(trusted)
    return context
