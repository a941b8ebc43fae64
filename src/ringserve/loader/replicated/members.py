"""Runs a member's etcd, or its Patroni and PostgreSQL, and leaves none of their processes."""

import fcntl
import importlib.util
import os
import pwd
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import psutil

from ringserve.loader.replicated import etcd, old_primary, patroni, roles
from ringserve.loader.replicated.asking import Asker
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder
from ringserve.system.linux import adopt_orphans

Program = subprocess.Popen[bytes]
PACKAGES = {"etcd": "etcd-server", "initdb": "postgresql", "setpriv": "util-linux"}


def check_installed() -> None:
    missing = [
        f"`{program}` (Debian's package {package})"
        for program, package in PACKAGES.items()
        if not shutil.which(program, path=_search_path())
    ]
    if not all(map(importlib.util.find_spec, ("patroni", "etcd", "psycopg"))):
        missing.append("Patroni (ringserve's extra `replicated`)")
    if missing:
        raise RingserveError(f"a replicated store needs {', '.join(missing)}")


def _search_path() -> str:
    """Debian keeps the server's programs off the PATH, in a folder for each version."""
    versions = Path("/usr/lib/postgresql").glob("*/bin")
    newest_first = sorted(versions, key=lambda folder: -float(folder.parent.name))
    folders = [sysconfig.get_path("scripts"), *os.get_exec_path(), *map(str, newest_first)]
    return os.pathsep.join(folders)


def _etcd_settings(folder: Path) -> dict[str, str]:
    lines = (folder / "etcd.env").read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if line.startswith("ETCD_"))


def run_etcd(folder: Path, state_dir: Path) -> int:
    settings = _etcd_settings(folder) | {"ETCD_DATA_DIR": str(state_dir / "data")}
    lock, asker, stopped = _take(state_dir), Asker(folder), threading.Event()

    def run(state: str) -> int:
        state_setting = {"ETCD_INITIAL_CLUSTER_STATE": state}
        return _wait_for(_start(["etcd"], settings | state_setting, state_dir, lock), stopped)

    if not etcd.rejoin(asker, settings):
        status = run("new")
        # When all three start at once, the others reject an old or empty disk only now.
        if stopped.is_set() or not etcd.rejoin(asker, settings, etcd.OTHERS_START_S):
            return status
    return run("existing")


def run_postgres(folder: Path, state_dir: Path) -> int:
    initdb = shutil.which("initdb", path=_search_path())
    assert initdb
    programs, peers = Path(initdb).resolve().parent, _etcd_settings(folder)
    host, lock, asker = peers["ETCD_NAME"], _take(state_dir), Asker(folder)
    hosts = [host, *etcd.other_hosts(peers)]
    old_primary.wait_if_old(asker, host, hosts, programs, state_dir / "data")
    settings = {
        "PATRONI_POSTGRESQL_BIN_DIR": str(programs),
        "PATRONI_POSTGRESQL_DATA_DIR": str(state_dir / "data"),
        "PATRONI_POSTGRESQL_PGPASS": str(state_dir / "pgpass"),
    }
    argv = [sys.executable, "-P", "-m", "patroni", str(folder / "patroni.yml")]
    program = _start(argv, settings, state_dir, lock)

    def kill_server() -> None:
        for process in psutil.Process().children(recursive=True):
            if process.pid != program.pid:
                with suppress(psutil.NoSuchProcess):
                    process.kill()

    def end_if_it_hangs() -> None:
        patroni.watch(asker, host, kill_server)
        print("Patroni does not answer, so this member ends", file=sys.stderr)
        os.kill(program.pid, signal.SIGKILL)

    threading.Thread(
        target=roles.make_once_primary, args=(asker, host, folder), daemon=True
    ).start()
    threading.Thread(target=end_if_it_hangs, daemon=True).start()
    return _wait_for(program, threading.Event())


def _take(state_dir: Path) -> int:
    """Lock the folder. The program inherits the lock, so its successor waits while it stops."""
    make_folder(state_dir)
    lock = os.open(state_dir, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    return lock


def _start(argv: list[str], settings: Mapping[str, str], state_dir: Path, lock: int) -> Program:
    # Variables that are meant for another etcd, Patroni or PostgreSQL would override the files.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("ETCD", "PATRONI", "PG")) and not name.lower().endswith("_proxy")
    }
    environment |= {**settings, "PATH": _search_path(), "HOME": str(state_dir)}
    adopt_orphans()  # Patroni detaches the server.
    argv = ["setpriv", "--pdeathsig", "TERM", *_leave_root(state_dir), *argv]
    return subprocess.Popen(argv, env=environment, pass_fds=[lock], process_group=0)


def _wait_for(program: Program, stopped: threading.Event) -> int:
    def pass_on(number: int, _: object) -> None:
        stopped.set()
        os.kill(program.pid, number)

    numbers = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
    handlers = {number: signal.signal(number, pass_on) for number in numbers}
    while (ended := os.wait())[0] != program.pid:
        pass
    for number, handler in handlers.items():
        signal.signal(number, handler)
    # Without its Patroni, a primary would go on as one after another had been promoted.
    with suppress(ChildProcessError):
        while True:
            for child in psutil.Process().children():
                child.kill()
            os.wait()
    status = os.waitstatus_to_exitcode(ended[1])
    return status if status >= 0 else 128 - status


def _leave_root(state_dir: Path) -> list[str]:
    """PostgreSQL does not run as root. The options for `setpriv` that make it `nobody`.

    It can then write only to its folder. It keeps root's right to read, since that folder, and
    Python itself, may lie where only root can reach.
    """
    if os.geteuid():
        return []
    user = pwd.getpwnam("nobody")
    subprocess.run(["chown", "-R", f"{user.pw_uid}:{user.pw_gid}", state_dir], check=True)
    options = [f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
    options += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    if subprocess.run(["setpriv", *options, "true"]).returncode:
        raise RingserveError("PostgreSQL does not run as root; run this as an ordinary user")
    return options
