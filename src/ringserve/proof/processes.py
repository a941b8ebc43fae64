"""The processes of one throw-away cluster, among any number on the machine.

Everything that the cluster starts runs in a working directory that nothing else uses. Children
inherit it, and unlike ancestry it survives the death of a parent, so orphans are still found.
"""

import os
import subprocess
import threading
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import psutil

from ringserve.proof.history import StageProcess

_UNDERTAKER = 'read _; for p in /proc/[0-9]*; do [ $p/cwd -ef "$0" ] && kill -9 ${p#/proc/}; done'
"""A script that kills the cluster's processes when its input closes, so also if the owner dies."""


class Family:
    def __init__(self, home: Path) -> None:
        home.mkdir(parents=True, exist_ok=True)
        self.home = home.resolve()
        self._lock = threading.Lock()
        self._members: dict[int, psutil.Process] = {}
        self._hosts: dict[psutil.Process, str] = {}
        self._looks: dict[int, int] = {}
        self._undertaker = subprocess.Popen(
            ["sh", "-c", _UNDERTAKER, self.home],
            cwd="/",
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def close(self) -> None:
        """Kill whatever is left."""
        if self._undertaker.returncode is None:
            self._undertaker.communicate()

    def _lives_here(self, pid: int) -> bool:
        try:
            return os.readlink(f"/proc/{pid}/cwd") == str(self.home)
        except OSError:
            return False

    def members(self, *, thorough: bool = False) -> list[psutil.Process]:
        """The cluster's live processes. Unless `thorough`, only new pids are examined."""
        with self._lock:
            # A process that was just forked has yet to change directory, so one look is too few.
            self._looks = {pid: self._looks.get(pid, 0) + 1 for pid in psutil.pids()}
            known = self._members
            self._members = {}
            for pid, looks in self._looks.items():
                if (thorough or looks <= 5 or pid in known) and self._lives_here(pid):
                    with suppress(psutil.Error):
                        self._members[pid] = known.get(pid) or psutil.Process(pid)
            return list(self._members.values())

    def stages(self, agents: Mapping[int, str]) -> list[StageProcess]:
        """The stages, each with the host that `agents` gives for its pid or an ancestor's.

        All of them were alive at one instant, so a stage and its successor never look like twins.
        """
        found = _stages(self.members(), lambda process: self._host(process, agents))
        return sorted(stage for stage in found if self._lives_here(stage.pid))

    def _host(self, process: psutil.Process, agents: Mapping[int, str]) -> str:
        if process not in self._hosts:
            with suppress(psutil.Error):
                for parent in (process, *process.parents()):
                    if parent.pid in agents:
                        self._hosts[process] = agents[parent.pid]
        return self._hosts.get(process, "")


def stages_on_this_machine(host: str) -> list[StageProcess]:
    """Every stage on this machine, labelled with `host`. For one host of a real cluster."""
    found = _stages(psutil.process_iter(), lambda process: host)
    return sorted(stage for stage in found if os.path.exists(f"/proc/{stage.pid}/cwd"))


def _stages(
    processes: Iterable[psutil.Process], host: Callable[[psutil.Process], str]
) -> list[StageProcess]:
    found = []
    for process in processes:
        match title(process).split():
            case "ringserve", "stage", generation, ring, index if (generation + index).isdecimal():
                found.append(
                    StageProcess(int(generation), ring, int(index), host(process), process.pid)
                )
    return found


def title(process: psutil.Process) -> str:
    """The command line as `ps` shows it, or nothing if the process has gone."""
    try:
        return " ".join(process.cmdline()).strip()
    except psutil.Error:
        return ""


def alive(process: psutil.Process) -> bool:
    """False once the process has fully exited. A zombie's other threads may still hold sockets."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.Error:
        return False


def send_signal(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)
