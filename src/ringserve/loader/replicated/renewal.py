"""A member takes up changed certificates by itself, so a rotation fails nothing over.

Patroni and PostgreSQL read theirs again on a signal. etcd reads its own certificate for each
connection, but its authorities only once, so its process is replaced. That takes about a second,
and a primary does without etcd for six.
"""

import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil
from cryptography import x509

from ringserve.loader.replicated import patroni, roles
from ringserve.system.files import LOOK_S, Watch, keep_reading

TURN_S = 2.0
"""The members' etcds take turns, in case all get their files at once."""
SWEEP_S = 2.0
SESSIONS = "SELECT pid, issuer_dn, client_serial FROM pg_stat_ssl WHERE issuer_dn IS NOT NULL"


def follow_in_etcd(folder: Path, turn: int) -> threading.Event:
    """The event says that etcd was killed for this, and is to go on from its own disk."""
    is_outdated = threading.Event()

    def replace() -> None:
        time.sleep(turn * TURN_S)
        for etcd in psutil.Process().children():
            is_outdated.set()
            etcd.kill()  # An orderly stop would first wait seconds for Patroni's watch to end.
            patroni.tell("etcd takes up its new authorities")

    _on_change([folder / "authority.crt"], replace)
    return is_outdated


def follow_in_postgres(folder: Path, host: str) -> None:
    """Call it on the main thread, before Patroni starts."""
    # Patroni inherits this, and so outlives a signal that comes before it has read any file.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    changed_at = 0.0

    def reload() -> None:
        nonlocal changed_at
        changed_at = time.time()
        for child in psutil.Process().children():
            with suppress(psutil.NoSuchProcess):
                if "patroni" in child.cmdline():
                    child.send_signal(signal.SIGHUP)

    swept_for = 0.0

    def sweep() -> None:
        nonlocal swept_for
        if (due := changed_at) != swept_for and _end_untrusted_sessions(folder, host, due):
            swept_for = due
            patroni.tell("PostgreSQL has taken up its new certificates")

    _on_change([folder / name for name in ("clients.crt", "member.crt", "member.key")], reload)
    keep_reading(sweep, SWEEP_S)


def _on_change(paths: list[Path], take: Callable[[], None]) -> None:
    def read() -> list[bytes]:
        return [path.read_bytes() for path in paths]

    watch = Watch(read(), "certificates")
    keep_reading(lambda: watch.look(read(), take), LOOK_S)


def _end_untrusted_sessions(folder: Path, host: str, changed_at: float) -> bool:
    """A session outlasts its certificate. Return whether no such session can begin any more."""
    import psycopg

    roots = x509.load_pem_x509_certificates((folder / "clients.crt").read_bytes())
    authorities = x509.load_pem_x509_certificates((folder / "authority.crt").read_bytes())
    issuers = {f"/{each.subject.rfc4514_string()}" for each in authorities}
    serials = {each.serial_number for each in roots}  # The loaders' all have one name.
    with (
        suppress(psycopg.Error),
        psycopg.connect(roles.login(host, folder), autocommit=True) as server,
    ):
        [(loaded,)] = server.execute("SELECT pg_conf_load_time()").fetchall()
        if loaded.timestamp() >= changed_at:
            for pid, issuer, serial in server.execute(SESSIONS).fetchall():
                if issuer not in issuers and serial not in serials:
                    server.execute("SELECT pg_terminate_backend(%s)", [pid])
            return True
    return False
