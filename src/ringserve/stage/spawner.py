"""The process that forks stages.

The agent forks it first, while the agent still has one thread and all its imports. Stages then
start in about a millisecond and share that memory. The spawner dies with the agent, and each stage
dies with the spawner.
"""

import gc
import os
import selectors
import signal
import socket
import struct
import traceback
from collections.abc import Callable
from typing import NoReturn

from setproctitle import setproctitle

from ringserve.backends.registry import preload
from ringserve.stage import process
from ringserve.stage.linux import close_all_but, die_with, open_pidfd

NEWS = struct.Struct("<Bii")
"""What happened, a pid and a number. The first two answer a request."""
BORN = 0
"""It comes with a pidfd."""
NOT_BORN = 1
"""The number is an errno."""
ENDED = 2
"""The number is an exit status, or minus a signal."""


def start() -> socket.socket:
    """Fork the spawner. Each message to it carries the descriptors for `process.main`."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    preload()
    gc.freeze()  # A collection would write to every object, and so copy the shared pages.
    _fork(lambda: _serve(theirs), keep=[theirs.fileno()])
    theirs.close()
    return ours


def _fork(body: Callable[[], None], keep: list[int]) -> int:
    parent = os.getpid()
    if pid := os.fork():
        return pid
    try:
        die_with(parent)
        close_all_but(keep)
        body()
        os._exit(0)
    except ConnectionError:
        pass  # The agent has died, and its signal is on the way.
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(1)


def _serve(requests: socket.socket) -> NoReturn:
    setproctitle("ringserve spawner")
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the agent's to handle.
    selector = selectors.PollSelector()
    selector.register(requests, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            if key.fileobj is requests:
                _spawn(requests, selector)
            else:
                _, status = os.waitpid(key.data, 0)
                requests.send(NEWS.pack(ENDED, key.data, os.waitstatus_to_exitcode(status)))
                selector.unregister(key.fd)
                os.close(key.fd)


def _spawn(requests: socket.socket, selector: selectors.BaseSelector) -> None:
    message, descriptors, _, _ = socket.recv_fds(requests, 1, 5)
    if not message:
        os._exit(0)
    try:
        pid = _fork(lambda: process.main(*descriptors), keep=descriptors)
    except OSError as error:
        requests.send(NEWS.pack(NOT_BORN, 0, error.errno or 0))
    else:
        # Nothing has reaped the child yet, so the pid cannot belong to another process.
        pidfd = open_pidfd(pid)
        selector.register(pidfd, selectors.EVENT_READ, pid)
        socket.send_fds(requests, [NEWS.pack(BORN, pid, 0)], [pidfd])
    for descriptor in descriptors:
        os.close(descriptor)
