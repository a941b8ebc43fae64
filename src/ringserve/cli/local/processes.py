"""Starts nodes as child processes, reaps them, and leaves none behind.

Each node leads its own process group, so Ctrl-C reaches this process alone, which then stops the
nodes in order. If this process is killed, the kernel kills the nodes, and the keepers end.
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import psutil

from ringserve.host.keeper import handover
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.linux import adopt_orphans, die_with

STOP_ORDER = (("gateway", 1.0), ("gateway", 1.0), ("agent", 3.0), ("loader", 2.0), ("etcd", 1.0))
"""The order of SIGTERMs, and the seconds to wait after each. A gateway's second one ends its
answers with an error. The loader stops after the nodes, so that it gets their last usage.
"""
LOG_TAIL_BYTES = 4096
MAX_LOG_BYTES = 8 << 20
TRIM_LOGS_S = 5.0
POLL_S = 0.02


class Node(msgspec.Struct, omit_defaults=True):
    """An entry of nodes.json."""

    role: str
    name: str
    address: str
    state_dir: str
    argv: list[str]
    pid: int = 0
    monitor: str = ""
    """Where a loader serves the live page and its metrics."""

    def __str__(self) -> str:
        return f"{self.role} {self.name}"

    @property
    def title(self) -> str:
        return " ".join(self.argv)

    @property
    def log(self) -> Path:
        return Path(self.state_dir, "node.log")

    def trim_log(self) -> None:
        """Rotate a long log by copy and truncate, which is safe since the node appends."""
        with suppress(OSError):
            if self.log.stat().st_size > MAX_LOG_BYTES:
                with suppress(OSError):  # On a full disk, room matters more than the copy.
                    shutil.copyfile(self.log, f"{self.log}.1")
                os.truncate(self.log, 0)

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
        self._running: dict[int, Node] = {}
        self._stopping = False
        adopt_orphans()  # The forked nodes, and the keeper of an agent that is killed.
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)

    def start(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            node.log.parent.mkdir(mode=0o700, exist_ok=True)
        # A process's title can only be as long as its first command line.
        room = " " * max(len(os.fsencode(node.title)) for node in nodes)
        fork_server = subprocess.run(
            [sys.executable, "-P", "-m", "ringserve.cli.local.fork_server", room],
            input=json.dumps([(node.argv, str(node.log)) for node in nodes]).encode(),
            stdout=subprocess.PIPE,
            env={**os.environ, "SPT_NOENV": "1"},  # Titles then spare /proc/PID/environ.
            process_group=0,
            preexec_fn=partial(die_with, os.getpid()),
        )
        if fork_server.returncode:
            raise RingserveError("could not start the nodes")
        for node, pid in zip(nodes, fork_server.stdout.split(), strict=True):
            node.pid = int(pid)
            self._running[node.pid] = node

    async def stop(self, nodes: Sequence[Node], hurry: asyncio.Event) -> None:
        """End these nodes, whoever started them. Setting `hurry` skips their own shutdown."""
        self._stopping = True
        running = find_running(nodes)
        running |= {psutil.Process(pid): node for pid, node in self._running.items()}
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
            if (node := self._running.pop(pid, None)) and not self._stopping:
                self._ended(node, os.waitstatus_to_exitcode(status))


def dismiss_keepers(cluster_id: str, nodes: Sequence[Node]) -> None:
    """Stop keepers that are not our descendants, which an agent restarted by hand leaves behind."""
    for node in nodes:
        if node.role == "agent":
            handover.take_over(handover.address(cluster_id, node.name), "")


async def trim_logs(nodes: Sequence[Node]) -> NoReturn:
    while True:
        await asyncio.sleep(TRIM_LOGS_S)
        for node in nodes:
            node.trim_log()


def find_running(nodes: Sequence[Node]) -> dict[psutil.Process, Node]:
    """The processes that run these nodes' `argv`, which names their own state folders."""
    by_title = {node.title: node for node in nodes}
    return {
        process: by_title[title]
        for process in psutil.process_iter(["cmdline"])
        if (title := " ".join(process.info["cmdline"] or ()).strip()) in by_title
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
