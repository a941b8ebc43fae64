"""A real PostgreSQL server in a temporary folder, on loopback.

Import the `postgres` fixture into a test module or conftest, and call `postgres.database()`.
"""

import os
import pwd
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import psutil
import psycopg
import pytest

from ringserve.cli.local.ports import reserve
from ringserve.log.etcd.member import etcd_program
from ringserve.proof.local import wait_for
from ringserve.system.errors import RingserveError


def _binaries():
    found = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")) or [shutil.which("initdb")]
    if not found[-1]:
        pytest.skip("PostgreSQL's server is not installed (Debian: apt install postgresql)")
    return Path(found[-1]).parent


def need_replicated_store():
    try:
        etcd_program()
    except RingserveError as error:
        pytest.skip(str(error))


class Postgres:
    def __init__(self, replica_of=None):
        self._bin = _binaries()
        # Not under pytest's folder, which only its owner may enter: the server refuses to be root.
        self._root = Path(tempfile.mkdtemp(prefix="ringserve-postgres-"))
        self._user = {}
        if os.geteuid() == 0:
            user = pwd.getpwnam("nobody")
            os.chown(self._root, user.pw_uid, user.pw_gid)
            self._user = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
        self._names = count(1)
        self._server = None
        self._reservation = reserve(0)
        self.port = self._reservation.getsockname()[1]
        if replica_of:
            source = replica_of.url("postgres")
            self._run("pg_basebackup", "-D", "data", "-R", "-N", "-c", "fast", "-d", source)
        else:
            self._run("initdb", "-D", "data", "-U", "ringserve", "-A", "trust", "-N", "--locale=C")
        self.start()

    def _run(self, program, *words):
        argv = [self._bin / program, *words]
        subprocess.run(argv, cwd=self._root, check=True, capture_output=True, **self._user)

    def url(self, database, *others):
        """The URL of a database on this server, or on whichever of `others` takes over from it."""
        hosts = ",".join(f"127.0.0.1:{server.port}" for server in (self, *others))
        return f"postgresql://ringserve@{hosts}/{database}"

    def execute(self, sql):
        with psycopg.connect(self.url("postgres"), autocommit=True) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else []

    def database(self):
        """Create an empty database, and return its URL."""
        name = f"test{next(self._names)}"
        self.execute(f"CREATE DATABASE {name}")
        return self.url(name)

    def start(self):
        argv = [self._bin / "postgres", "-D", "data", "-h", "127.0.0.1", "-p", str(self.port)]
        argv += ["-k", "", "-c", "shared_buffers=16MB", "-c", "dynamic_shared_memory_type=mmap"]
        with (self._root / "log").open("ab") as log:
            self._server = subprocess.Popen(argv, cwd=self._root, stderr=log, **self._user)
        wait_for(self._answers, "PostgreSQL to start")

    def _answers(self):
        assert self._server.poll() is None, (self._root / "log").read_text()
        with suppress(psycopg.OperationalError):
            return self.execute("SELECT 1")
        return False

    def _signal(self, number):
        with suppress(psutil.NoSuchProcess):
            server = psutil.Process(self._server.pid)
            server.send_signal(number)
            for child in server.children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    child.send_signal(number)

    def crash(self):
        """Stop at once, with no checkpoint. `start` recovers."""
        if self._server.poll() is None:
            self._signal(signal.SIGCONT)
            self._server.send_signal(signal.SIGQUIT)
            self._server.wait()

    def stop(self):
        self._server.send_signal(signal.SIGINT)
        self._server.wait()

    def back_up(self):
        self._run("pg_basebackup", "-D", "backup", "-N", "-c", "fast", "-d", self.url("postgres"))

    def copy_stopped(self):
        self.stop()
        subprocess.run(["cp", "-a", "data", "backup"], cwd=self._root, check=True)
        self.start()

    def restore(self):
        self.crash()
        shutil.rmtree(self._root / "data")
        (self._root / "backup").rename(self._root / "data")
        self.start()

    @contextmanager
    def frozen(self):
        self._signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(signal.SIGCONT)

    def close(self):
        self.crash()
        self._reservation.close()
        shutil.rmtree(self._root)


@pytest.fixture(scope="module")
def postgres():
    server = Postgres()
    yield server
    server.close()
