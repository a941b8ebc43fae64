"""Starts nodes as child processes, reaps them, and leaves none behind.

Each node leads its own process group, so Ctrl-C reaches this process alone, which then stops the
nodes in order. If this process is killed, the kernel kills the nodes, and with each its stages.
"""

import asyncio
import ctypes
import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil

from ringserve import clock
from ringserve.stage.linux import die_with

PR_SET_CHILD_SUBREAPER = 36
STOP_ORDER = (("gateway", 2.0), ("agent", 3.0), ("loader", 2.0))
"""Each role and the seconds that it gets. The loader goes last, to take the final reports."""
LOG_TAIL_BYTES = 4096
POLL_S = 0.02


class Node(msgspec.Struct):
    """An entry of nodes.json."""

    role: str
    name: str
    address: str
    state_dir: str
    argv: list[str]
    pid: int = 0

    def __str__(self) -> str:
        return f"{self.role} {self.name}"

    @property
    def log(self) -> Path:
        return Path(self.state_dir, "node.log")

    def last_words(self) -> str:
        try:
            with self.log.open("rb") as file:
                file.seek(max(0, self.log.stat().st_size - LOG_TAIL_BYTES))
                line = file.read().decode(errors="replace").strip().rpartition("\n")[2]
        except OSError:
            return ""
        with suppress(ValueError, KeyError, TypeError):
            return str(json.loads(line)["message"])
        return line.removeprefix("ringserve: ")


class Listing(msgspec.Struct):
    """nodes.json."""

    gateways: list[str]
    nodes: list[Node]


class Processes:
    def __init__(self, ended: Callable[[Node, int], None]) -> None:
        """`ended` hears of a node that ends by itself, with its exit status or minus its signal."""
        self._ended = ended
        self._running: dict[int, tuple[Node, subprocess.Popen[bytes]]] = {}
        self._stopping = False
        # The stages of a killed agent would otherwise be zombies where process 1 reaps nothing.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)

    def start(self, node: Node) -> None:
        node.log.parent.mkdir(mode=0o700, exist_ok=True)
        with node.log.open("ab") as log:
            process = subprocess.Popen(
                node.argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
                preexec_fn=partial(die_with, os.getpid()),
            )
        node.pid = process.pid
        self._running[process.pid] = node, process

    async def stop(self, nodes: Sequence[Node], hurry: asyncio.Event) -> None:
        """End these nodes, whoever started them. Setting `hurry` skips their own shutdown."""
        self._stopping = True
        running = find_running(nodes)
        _signal_each([*running, *psutil.Process().children(recursive=True)], signal.SIGCONT)
        for role, grace_s in STOP_ORDER:
            group = [process for process, node in running.items() if node.role == role]
            _signal_each(group, signal.SIGTERM)
            deadline = clock.now() + grace_s
            while any(map(_lives, group)) and clock.now() < deadline and not hurry.is_set():
                await asyncio.sleep(POLL_S)
        _signal_each(running, signal.SIGKILL)
        # Each orphan becomes a child of this process, so this ends only when no descendant is left.
        while self._reap():
            _signal_each(psutil.Process().children(), signal.SIGKILL)
            await asyncio.sleep(POLL_S)

    def _reap(self) -> bool:
        """Collect the children that have ended, and return whether any remains."""
        while True:
            try:
                pid, status = os.waitpid(-1, os.WNOHANG)
            except ChildProcessError:
                return False
            if not pid:
                return True
            if pid in self._running:
                node, process = self._running.pop(pid)
                process.returncode = os.waitstatus_to_exitcode(status)
                if not self._stopping:
                    self._ended(node, process.returncode)


def find_running(nodes: Sequence[Node]) -> dict[psutil.Process, Node]:
    """The processes that run these nodes' `argv`, which names their own state folders."""
    by_argv = {tuple(node.argv): node for node in nodes}
    return {
        process: by_argv[argv]
        for process in psutil.process_iter(["cmdline"])
        if (argv := tuple(process.info["cmdline"] or ())) in by_argv
    }


def _lives(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.Error:
        return False


def _signal_each(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)
