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
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
STOP_ORDER = (("gateway", 2.0), ("agent", 3.0), ("loader", 2.0))
"""Each role and the seconds that it gets. The loader goes last, to take the final reports."""
LOG_TAIL_BYTES = 4096

_prctl = ctypes.CDLL(None, use_errno=True).prctl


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


class Processes:
    def __init__(self, ended: Callable[[Node, int], None]) -> None:
        """`ended` hears of a node that ends by itself, with its exit status or minus its signal."""
        self._ended = ended
        self._running: dict[int, tuple[Node, subprocess.Popen[bytes]]] = {}
        self._stopping = False
        # The stages of a killed agent would otherwise be zombies where process 1 reaps nothing.
        _prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)

    def start(self, node: Node) -> None:
        parent = os.getpid()

        def die_with_parent() -> None:
            _prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
            if os.getppid() != parent:
                os._exit(1)

        node.log.parent.mkdir(mode=0o700, exist_ok=True)
        with node.log.open("ab") as log:
            process = subprocess.Popen(
                node.argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
                preexec_fn=die_with_parent,
            )
        node.pid = process.pid
        self._running[process.pid] = node, process

    async def stop(self, hurry: asyncio.Event) -> None:
        """Return once no descendant is left. Setting `hurry` skips the nodes' own shutdown."""
        self._stopping = True
        clock = asyncio.get_running_loop().time
        _signal_each(os.killpg, self._running, signal.SIGCONT)
        for role, grace_s in STOP_ORDER:
            pids = {pid for pid, (node, _) in self._running.items() if node.role == role}
            _signal_each(os.kill, pids, signal.SIGTERM)
            deadline = clock() + grace_s
            while pids & self._running.keys() and clock() < deadline and not hurry.is_set():
                await asyncio.sleep(0.02)
        # Orphans become children here, and a child's id stays its own until it is reaped.
        while self._reap():
            _signal_each(os.kill, [c.pid for c in psutil.Process().children()], signal.SIGKILL)
            await asyncio.sleep(0.02)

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


def _signal_each(send: Callable[[int, int], None], pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            send(pid, number)
