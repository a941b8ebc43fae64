"""What every long-running node does around its own work: logs, limits and signals.

A node's event loop waits for nothing outside the process. Whatever touches a disk, a mount or a
pipe runs on a thread, where it may hang for ever. So there are threads to spare, and none of them
can keep a node from exiting.
"""

import asyncio
import ctypes
import logging
import os
import resource
import signal
import sys
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import uvloop

from ringserve.protocol.handshake import Identity
from ringserve.system.logs import JsonLog

TRIM_S = 20.0
MAX_THREADS = 512
"""They start only when needed. Those that hang on one mount must leave some for other work."""
EXIT_S = 5.0
"""How long a node that has done its work waits for its threads."""


def raise_file_limit() -> int:
    """Allow as many open files as the hard limit does, and return that number."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    return hard


def _trim_heap() -> None:
    """Give back free pages amid the heap, which glibc would keep, and gather more of for hours."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)
        asyncio.get_running_loop().call_later(TRIM_S, _trim_heap)


def run_node(
    identity: Identity, main: Callable[[asyncio.Event], Coroutine[Any, Any, None]]
) -> None:
    """Run `main` until it returns. SIGINT and SIGTERM set the event that it is given."""
    log = JsonLog(identity.role, identity.name)
    logging.basicConfig(level=logging.INFO, handlers=[log])
    raise_file_limit()
    identity.cluster.follow(identity.role)

    async def supervised() -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(MAX_THREADS))
        stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, stop.set)
        _trim_heap()
        status = 1
        try:
            await main(stop)
            status = 0
        finally:
            last_resort = threading.Timer(EXIT_S, os._exit, [status])
            last_resort.daemon = True
            last_resort.start()

    try:
        uvloop.run(supervised())
    except ExceptionGroup as group:  # Its own report ends in a row of dashes, not in the cause.
        cause: Exception = group
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        logging.getLogger(__name__).exception("%s: %s", type(cause).__name__, cause)
        sys.exit(1)
    finally:
        log.flush()  # Ahead of any error that the command prints.
