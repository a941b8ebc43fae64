"""Opens the replicated store of 0.8.0 to 0.10.0, which was three PostgreSQL servers under Patroni.

Two servers had each confirmed commit, and a promoted server had all of them. So among any two data
folders, the one on the latest timeline with the longest log has every confirmed commit. The servers
run on copies, with no network, and the folders stay as they are.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from ringserve.system.errors import RingserveError

HAS_REPLAYED = (
    "SELECT 1 FROM pg_stat_activity"
    " WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'"
)
"""A standby waits like this once it has replayed all of its own log."""
SETTINGS = "listen_addresses = ''\nunix_socket_directories = '{}'\n"
ACCESS = "local all all trust\nlocal replication all trust\n"
"""The socket is in a private folder."""


@contextmanager
def served(folders: Sequence[Path]) -> Iterator[str]:
    """Yield the URL of a copy of the latest of these data folders. Every step blocks."""
    try:
        import psycopg
    except ImportError:
        raise RingserveError("to upgrade this store, install ringserve's postgres extra") from None
    # A server that was still copying the primary gets this file last, and confirmed nothing.
    whole = [folder for folder in folders if (folder / "global" / "pg_control").exists()]
    if len(whole) < 2:
        raise RingserveError(
            "the data folders of at least two PostgreSQL servers are needed, since one may lack "
            f"commits; found {len(whole)} among {', '.join(map(str, folders))}"
        )
    with ExitStack() as stack:
        systems, ends = set(), {}
        for folder in whole:
            socket = stack.enter_context(_standby(folder))
            with _connect(socket, replication="true") as db:
                [(system, timeline, end, _)] = db.execute("IDENTIFY_SYSTEM").fetchall()
            systems.add(system)
            ends[socket] = int(timeline), *(int(half, 16) for half in end.split("/"))
        if len(systems) > 1:
            raise RingserveError(f"{', '.join(map(str, whole))} are not of one store")
        latest = max(ends, key=ends.__getitem__)
        with _connect(latest) as db:
            db.execute("SELECT pg_promote(wait_seconds => 3600)")
        yield psycopg.conninfo.make_conninfo(
            "user=ringserve dbname=ringserve port=5432", host=latest
        )


def _connect(socket: str, replication: str = "false") -> Any:
    import psycopg

    login = f"user=postgres port=5432 client_encoding=utf8 replication={replication}"
    return psycopg.connect(login, host=socket, autocommit=True)


@contextmanager
def _standby(folder: Path) -> Iterator[str]:
    """Yield the folder of the server's socket, once it has replayed its log."""
    import psycopg

    version = (folder / "PG_VERSION").read_text().strip()
    search_path = os.pathsep.join([f"/usr/lib/postgresql/{version}/bin", *os.get_exec_path()])
    if not (program := shutil.which("postgres", path=search_path)):
        raise RingserveError(f"to upgrade this store, install PostgreSQL {version}")
    with tempfile.TemporaryDirectory(prefix="ringserve-") as home:
        data = shutil.copytree(folder, Path(home, "data"))
        data.chmod(0o700)
        (data / "postmaster.pid").unlink(missing_ok=True)
        (data / "standby.signal").touch()
        (data / "postgresql.conf").write_text(SETTINGS.format(home))
        (data / "postgresql.auto.conf").write_text("")
        (data / "pg_hba.conf").write_text(ACCESS)
        argv = ["setpriv", "--pdeathsig", "QUIT", program, "-D", str(data)]
        if not os.geteuid():  # PostgreSQL refuses to run as root.
            subprocess.run(["chown", "-R", "nobody", home], check=True)
            argv[1:1] = ["--reuid", "nobody", "--clear-groups"]
        with (log := Path(home, "log")).open("wb") as output:
            server = subprocess.Popen(argv, stdout=output, stderr=output, cwd=home, env={})
        try:
            while server.poll() is None:
                with suppress(psycopg.Error), _connect(home) as db:
                    if db.execute(HAS_REPLAYED).fetchall():
                        break
                time.sleep(0.1)
            else:
                raise RingserveError(
                    f"PostgreSQL cannot open {folder}; if that disk is lost, move the folder away. "
                    f"It said: {log.read_text(errors='replace')[-500:].strip()}"
                )
            yield home
        finally:
            server.send_signal(signal.SIGQUIT)
            server.wait()
