"""The keeper's process. It forks its agent's children, and holds descriptors for the next agent.

- The agent forks it first, while the agent still has one thread and all its imports. Stages then
  start in about a millisecond and share that memory.
- It decides nothing: see `keeper.holdings`. The agent has its own copy of each descriptor, so a
  keeper that dies is just replaced.
- Every child has a lifeline, a pipe whose closing kills it. The keeper holds only those of stages
  that are ready, so every other child dies with the agent.
- Once the agent has gone, the keeper waits `ORPHAN_S` for another, and then exits. That kills the
  orphans and frees their memory.
"""

import gc
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

import msgspec
from setproctitle import setproctitle

from ringserve.backends.registry import preload
from ringserve.host.keeper.handover import hand_over
from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.host.keeper.messages import (
    Born,
    Ended,
    Fork,
    NotBorn,
    Parcel,
    ToKeeper,
    receive,
    send,
)
from ringserve.host.stage import process
from ringserve.system import clock
from ringserve.system.linux import Descriptor, close_all_but, has_hung_up, open_pidfd

_REQUEST = msgspec.msgpack.Decoder(ToKeeper)


@dataclass
class Keeper:
    """The agent's handle on its keeper."""

    listener: socket.socket | None = None
    signature: str = ""
    launcher: Descriptor | None = None
    """The pidfd of a process that the keeper must not outlive."""
    pid: int = 0
    _started: subprocess.Popen[bytes] | None = None

    def fork(self, parcels: list[Parcel]) -> socket.socket:
        """Start the first keeper, and return the channel to it."""
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        given = self._descriptors(theirs)
        held = [each.number for parcel in parcels for each in parcel.descriptors]
        preload()
        gc.freeze()  # A collection would write to every object, and so copy the shared pages.
        with theirs:
            self.pid = _fork(lambda: _serve(self.signature, *given, parcels), [*given, *held])
        return ours

    def replace(self) -> socket.socket:
        """Start another as a new program, since an agent that has threads must not fork."""
        self.kill()
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        given = self._descriptors(theirs)
        argv = [sys.executable, "-P", "-m", __name__, self.signature, *map(str, given)]
        with theirs:
            self._started = subprocess.Popen(argv, pass_fds=[each for each in given if each >= 0])
        self.pid = self._started.pid
        return ours

    def kill(self) -> None:
        if self._started:
            self._started.kill()
            self._started.wait()
        elif self.pid:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)
        self.pid = 0

    def abandon(self) -> None:
        """It has been killed, and does not end."""
        reap = self._started.wait if self._started else partial(os.waitpid, self.pid, 0)
        threading.Thread(target=reap, daemon=True).start()
        self._started, self.pid = None, 0

    def _descriptors(self, channel: socket.socket) -> tuple[int, int, int]:
        listener = self.listener.fileno() if self.listener else -1
        return channel.fileno(), listener, self.launcher.number if self.launcher else -1


def _fork(body: Callable[[], None], keep: Iterable[int]) -> int:
    if pid := os.fork():
        return pid
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        close_all_but(set(keep))
        body()
        os._exit(0)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(1)


def _serve(
    signature: str, channel: int, listening: int, launcher: int, inherited: list[Parcel]
) -> NoReturn:
    setproctitle("ringserve keeper")
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the agent's to handle.
    agent = socket.socket(fileno=channel)
    parcels = {parcel.label.key: parcel for parcel in inherited}
    inherited.clear()  # Or this list would keep the memory.
    deaths, wakeup = os.pipe2(os.O_NONBLOCK)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wakeup, warn_on_full_buffer=False)
    poller = select.poll()
    for descriptor in (channel, deaths, listening, launcher):
        if descriptor >= 0:
            poller.register(descriptor, select.POLLIN)
    listener = socket.socket(fileno=listening) if listening >= 0 else None
    if listener:
        listener.listen()  # Whoever connects is told the pid of the process that called this.
    ends_at: float | None = None
    while ends_at is None or (listener and parcels and clock.now() < ends_at):
        wait_ms = None if ends_at is None else max(0, ends_at - clock.now()) * 1000
        ready = dict(poller.poll(wait_ms))
        if launcher in ready:
            break
        if deaths in ready:
            os.read(deaths, 4096)
            _reap(agent)
        if channel in ready:
            if not _obey(agent, parcels):
                poller.unregister(channel)
                ends_at = clock.now() + ORPHAN_S
        elif listener and listening in ready and (ends_at or not has_hung_up(channel)):
            with listener.accept()[0] as taker:
                if ends_at and hand_over(taker, signature, parcels.values()):
                    listener.close()  # The taker binds the address as soon as this one hangs up.
                    break
    os._exit(0)


def _obey(agent: socket.socket, parcels: dict[bytes, Parcel]) -> bool:
    """Carry out one request. False if the agent has gone."""
    packet, descriptors = receive(agent)
    if not packet:
        return False
    request = _REQUEST.decode(packet)
    if isinstance(request, Fork):
        with suppress(ConnectionError):
            _spawn(agent, request, [each.number for each in descriptors])
    elif descriptors:
        parcels[request.key] = Parcel(request, descriptors)
    else:
        parcels.pop(request.key, None)
    return True


def _spawn(agent: socket.socket, request: Fork, descriptors: list[int]) -> None:
    jobs, lifeline = descriptors
    try:
        pid = _fork(lambda: process.main(jobs, lifeline, request.backend), descriptors)
    except OSError as error:
        send(agent, NotBorn(str(error)))
    else:
        # Nothing has reaped the child yet, so the pid cannot belong to another process.
        send(agent, Born(pid), [Descriptor(open_pidfd(pid))])


def _reap(agent: socket.socket) -> None:
    """This never waits, so a child that cannot die holds up no other."""
    with suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            with suppress(ConnectionError):
                send(agent, Ended(ended[0], os.waitstatus_to_exitcode(ended[1])))


if __name__ == "__main__":
    preload()
    gc.freeze()
    _serve(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), [])
