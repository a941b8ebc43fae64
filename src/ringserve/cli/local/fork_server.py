"""Forks every node from one fresh interpreter, and then ends, which leaves them to `up`.

Nodes that each import the package for themselves take three times the CPU to start, and with their
stages 60% more memory. A forked node goes on exactly as its `argv` would from that point.

Standard input has each node's `argv` and log, as JSON. Standard output gets their process ids.
"""

import gc
import importlib
import json
import os
import sys
import time

from setproctitle import setproctitle

from ringserve import cli
from ringserve.backends.registry import preload
from ringserve.system.linux import die_with

ADOPTION_POLL_S = 0.02


def main() -> None:
    launcher = os.getppid()
    fork_server = os.getpid()
    nodes: list[tuple[list[str], str]] = json.load(sys.stdin)
    importlib.import_module("ringserve.cli.agent")
    preload()
    gc.freeze()
    pids = []
    for argv, log in nodes:
        if pid := os.fork():
            pids.append(pid)
            continue
        os.setpgid(0, 0)
        _redirect(os.devnull, os.O_RDONLY, 0)
        _redirect(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 1, 2)
        setproctitle(" ".join(argv))
        while os.getppid() == fork_server:
            time.sleep(ADOPTION_POLL_S)
        die_with(launcher)
        sys.argv = argv[argv.index("-m") + 1 :]
        if sys.argv[1] == "agent":
            sys.argv += ["--launcher", str(launcher)]
        cli.main()
        return
    print(*pids)


def _redirect(path: str, flags: int, *streams: int) -> None:
    descriptor = os.open(path, flags, 0o600)
    for stream in streams:
        os.dup2(descriptor, stream)
    os.close(descriptor)


if __name__ == "__main__":
    main()
