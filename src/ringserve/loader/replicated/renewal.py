"""A member takes up changed certificates by itself, so a rotation fails nothing over.

Patroni and PostgreSQL read theirs again on a signal. etcd reads its own certificate for each
connection, but its authorities only once, so the three processes are replaced in turn.
"""

import signal
import threading
import time
from base64 import b64encode
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
from cryptography import x509

from ringserve.loader.replicated import patroni_main, roles
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.folders import PORTS
from ringserve.loader.replicated.log import tell
from ringserve.system.files import LOOK_S, Watch, keep_reading

TURN = b64encode(b"/ringserve/renewing").decode()
"""A key in etcd. If all three ended at once, the primary might not renew its lock in time."""
TURN_S = 30
REST_S = 4.0
"""Between two turns, so that Patroni has found an etcd that answers."""
RETRY_S = 0.5
TRIES = 20
SWEEP_S = 2.0
SESSIONS = "SELECT pid, issuer_dn, client_serial FROM pg_stat_ssl WHERE issuer_dn IS NOT NULL"


def follow_in_etcd(folder: Path, hosts: list[str]) -> threading.Event:
    """This host comes first. The event says that etcd was killed, and is to go on from its disk."""
    is_outdated, asker = threading.Event(), Asker(folder)

    in_use = _certificates(folder / "authority.crt")

    def is_overdue() -> bool:
        """The next step has come first, so this etcd turns every member away."""
        issuer = _certificates(folder / "member.crt")[0].issuer
        return all(each.subject != issuer for each in in_use)

    def replace() -> None:
        with _turn(asker, hosts, is_overdue):
            in_use[:] = _certificates(folder / "authority.crt")
            for etcd in psutil.Process().children():
                is_outdated.set()
                etcd.kill()  # An orderly stop would first wait seconds for Patroni's watch to end.
        tell("etcd has taken up its new authorities")

    _on_change([folder / "authority.crt"], replace)
    return is_outdated


def _certificates(path: Path) -> list[x509.Certificate]:
    return x509.load_pem_x509_certificates(path.read_bytes())


@contextmanager
def _turn(asker: Asker, hosts: list[str], is_overdue: Callable[[], bool]) -> Iterator[None]:
    """A member that no etcd answers goes without, since it may need the new authority for that."""

    def ask(among: list[str], path: str, **request: object) -> Any:
        for _ in range(TRIES):
            if is_overdue():
                break
            with suppress(NoAnswerError):
                return asker.ask_any(among, PORTS["etcd"], f"/v3/{path}", request)
            time.sleep(RETRY_S)
        raise NoAnswerError

    lease = None
    with suppress(NoAnswerError):
        is_free = {"key": TURN, "target": "CREATE", "create_revision": 0}
        while True:
            lease = ask(hosts, "lease/grant", TTL=TURN_S)["ID"]
            take = {"request_put": {"key": TURN, "lease": lease}}
            if ask(hosts, "kv/txn", compare=[is_free], success=[take]).get("succeeded"):
                break
            time.sleep(RETRY_S)
    yield
    with suppress(NoAnswerError):  # Or the turn runs out by itself.
        time.sleep(RETRY_S)
        ask(hosts[:1], "kv/range", key=TURN)
        if lease:
            time.sleep(REST_S)
            ask(hosts, "kv/lease/revoke", ID=lease)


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
                if patroni_main.__name__ in child.cmdline():
                    child.send_signal(signal.SIGHUP)

    swept_for = 0.0

    def sweep() -> None:
        nonlocal swept_for
        if (due := changed_at) != swept_for and _end_untrusted_sessions(folder, host, due):
            swept_for = due
            tell("PostgreSQL has taken up its new certificates")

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

    roots = _certificates(folder / "clients.crt")
    authorities = _certificates(folder / "authority.crt")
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
