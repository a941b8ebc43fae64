"""Runs a member's etcd, or its Patroni and PostgreSQL, and leaves none of their processes."""

import fcntl
import importlib.util
import json
import os
import pwd
import shlex
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

from ringserve.loader.replicated import (
    cut_off,
    disk,
    etcd,
    last_second,
    old_primary,
    patroni,
    patroni_main,
    promotion,
    renewal,
    roles,
)
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.log import tell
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
    is_outdated = renewal.follow_in_etcd(
        folder, [settings["ETCD_NAME"], *etcd.other_hosts(settings)]
    )

    def run(state: str) -> int:
        state_setting = {"ETCD_INITIAL_CLUSTER_STATE": state}
        while True:
            status = _wait_for(_start(["etcd"], settings | state_setting, state_dir, lock), stopped)
            if stopped.is_set() or not is_outdated.is_set():
                return status
            is_outdated.clear()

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
    last_second.wait_if_behind(asker, folder, host, hosts, programs, state_dir / "data")
    settings = {
        "PATRONI_POSTGRESQL_BIN_DIR": str(programs),
        "PATRONI_POSTGRESQL_DATA_DIR": str(state_dir / "data"),
        "PATRONI_POSTGRESQL_PGPASS": str(state_dir / "pgpass"),
    }
    _forget_a_zombie(state_dir / "data" / "postmaster.pid")
    argv = [sys.executable, "-P", "-m", patroni_main.__name__]
    argv.append(str(_patroni_settings(folder, state_dir, hosts)))
    written = disk.probe(asker, host, hosts, state_dir)
    stopped, has_left = threading.Event(), threading.Event()

    def end_if_it_fails(program: Program) -> None:
        kill_server = partial(_kill_all_but, program)
        if patroni.watch(asker, host, kill_server, written) == "hangs":
            tell("Patroni does not answer, so this member ends")
            os.kill(program.pid, signal.SIGKILL)
            return
        has_left.set()
        os.kill(program.pid, signal.SIGSTOP)  # Or it would start the server again.
        kill_server()
        with suppress(NoAnswerError):  # Or the lock runs out by itself.
            old_primary.give_up_lock(asker, host, hosts[1:])
        os.kill(program.pid, signal.SIGKILL)
        tell("this disk is stalled or full, so another server must lead")

    renewal.follow_in_postgres(folder, host)
    for job in (
        partial(roles.make_once_primary, asker, host, folder),
        partial(patroni.lead_if_nobody_does, asker, folder, host, hosts),
        partial(cut_off.hand_over_if_unreachable, asker, folder, host),
    ):
        threading.Thread(target=job, daemon=True).start()
    while True:
        program = _start(argv, settings, state_dir, lock)
        threading.Thread(target=end_if_it_fails, args=(program,), daemon=True).start()
        status = _wait_for(program, stopped)
        if stopped.is_set() or not has_left.is_set():
            return status
        has_left.clear()
        written.wait()


def _kill_all_but(program: Program) -> None:
    for process in psutil.Process().children(recursive=True):
        if process.pid != program.pid:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def _forget_a_zombie(pid_file: Path) -> None:
    """Patroni and PostgreSQL take a killed server that nothing has reaped for one that runs."""
    with suppress(FileNotFoundError, ValueError, psutil.NoSuchProcess):
        pid = abs(int(pid_file.read_text().partition("\n")[0]))  # Negative in single-user mode.
        if psutil.Process(pid).status() == psutil.STATUS_ZOMBIE:
            pid_file.unlink()


def _patroni_settings(folder: Path, state_dir: Path, hosts: list[str]) -> Path:
    """Patroni merges a folder's files. No variable sets this hook, and it names this Python."""
    make_folder(merged := state_dir / "settings")
    (merged / "1.yml").unlink(missing_ok=True)
    (merged / "1.yml").symlink_to(folder / "patroni.yml")
    hook = shlex.join([sys.executable, "-P", "-m", promotion.__name__, str(folder), *hosts])
    (merged / "2.yml").write_text(json.dumps({"postgresql": {"pre_promote": hook}}))
    return merged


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
