"""Runs work whose cost a client chooses, in a process where it can hurt nothing else.

- A library in C or Rust can overflow its stack, loop or take any memory, and no thread survives or
  stops that. So the kernel holds each piece of work to its limits, and ends it past them.
- The limit on time counts the processor's, so a busy or paused host refuses nothing by mistake.
- Processes are forked from a fresh interpreter, since forking one with threads is unsafe. Each
  ends when its socket closes, so none outlives its user by more than its limit.
"""

import os
import pickle
import resource
import signal
import socket
import subprocess
import sys
import threading
import time
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from hashlib import blake2b
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from ringserve.system.linux import Descriptor, is_readable, kill_pidfd, open_pidfd

ASK_AGAIN_S = 0.2
KEPT_RESULTS = 256
KEPT_BYTES = 32 << 20

T = TypeVar("T")


class Limits(NamedTuple):
    seconds: float
    """For each call."""
    memory_bytes: int
    """In addition to the process's size when it was forked."""
    stack_bytes: int


class EndedError(Exception):
    """The process has ended, as it does past a limit."""


class Process:
    """Calls functions in another process, whose globals last from one call to the next."""

    def __init__(self, link: socket.socket) -> None:
        self._link = link
        self._forking = threading.Lock()
        self.close = weakref.finalize(self, link.close)

    @staticmethod
    def start() -> "Process":
        """Start one with no limits, to fork others from."""
        ours, theirs = socket.socketpair()
        process = Process(ours)
        with theirs:
            child = subprocess.Popen(
                [sys.executable, "-Pc", f"from {__name__} import main; main()"],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                process_group=0,  # Its user may go on for a while after Ctrl-C.
            )
        threading.Thread(target=child.wait, daemon=True).start()
        return process

    def fork(self, limits: Limits, needed: object = None) -> "Process":
        """Fork the process. The modules of `needed` are imported before that, and so only once."""
        ours, theirs = socket.socketpair()
        copy = Process(ours)
        with theirs, self._forking:
            _send(self._link, (limits, needed), theirs)
        copy.result()
        return copy

    def call(self, function: Callable[..., T], *arguments: object) -> T:
        self.begin(function, *arguments)
        result: T = self.result()
        return result

    def call_while(
        self, wanted: Callable[[], bool], function: Callable[..., object], *arguments: object
    ) -> bool:
        """Return whether the call has finished. If it is no longer wanted, end the process."""
        handle = Descriptor(open_pidfd(self.call(os.getpid)))
        self.begin(function, *arguments)
        while not self.done(ASK_AGAIN_S):
            if not wanted():
                with suppress(ProcessLookupError):
                    kill_pidfd(handle.number)
                return False
        self.result()
        return True

    def begin(self, function: Callable[..., object], *arguments: object) -> None:
        _send(self._link, (function, arguments))

    def end(self) -> None:
        """Disconnect, so that later calls raise `EndedError`."""
        self._link.shutdown(socket.SHUT_RDWR)

    def done(self, within_s: float) -> bool:
        return is_readable(self._link.fileno(), within_s)

    def result(self) -> Any:
        (value, error), _ = _receive(self._link)
        if error:
            raise error
        return value


class Origin:
    """A process to fork from, which is started when it is needed, and again if it was killed."""

    def __init__(self, prepare: Callable[..., object] = tuple, *arguments: object) -> None:
        self._prepare, self._arguments = prepare, arguments
        self._process: Process | None = None
        self._lock = threading.Lock()

    def fork(self, limits: Limits, needed: object = None) -> Process:
        """Raises `OSError` if the host can start no process."""
        with self._lock:
            if self._process:
                with suppress(EndedError):
                    return self._process.fork(limits, needed)
            try:
                process = Process.start()
                process.call(self._prepare, *self._arguments)
                self._process = process
                return process.fork(limits, needed)
            except EndedError:
                raise OSError("a new process ended at once") from None


class Postponed(BaseException):
    """Under `without_waiting`, some work needs a process. `rest` does all that is left of it."""

    rest: Callable[[], Any]


_origin = Origin()
_results: OrderedDict[bytes, Any] = OrderedDict()
_results_lock = threading.Lock()
_may_wait = ContextVar("may_wait", default=True)


def run(limits: Limits, function: Callable[..., T], *arguments: object) -> T:
    """Call a pure function in a process of its own, unless its result is remembered."""
    key = blake2b(repr((limits, function, arguments)).encode()).digest()
    result: T
    with _results_lock:
        if key in _results:
            _results.move_to_end(key)
            result = _results[key]
            return result
    if not _may_wait.get():
        raise Postponed
    began = time.monotonic()
    try:
        result = _run_once(limits, function, arguments)
    except EndedError:
        if time.monotonic() - began >= limits.seconds:
            raise
        # A host that is short of memory kills these processes first, through no fault of the work.
        result = _run_once(limits, function, arguments)
    with _results_lock:
        _results[key] = result
        while (
            len(_results) > KEPT_RESULTS or sum(map(sys.getsizeof, _results.values())) > KEPT_BYTES
        ):
            _results.popitem(last=False)
    return result


def _run_once(limits: Limits, function: Callable[..., T], arguments: tuple[object, ...]) -> T:
    process = _origin.fork(limits, function)
    try:
        return process.call(function, *arguments)
    finally:
        process.close()


@contextmanager
def without_waiting() -> Iterator[None]:
    token = _may_wait.set(False)
    try:
        yield
    finally:
        _may_wait.reset(token)


def postponable(work: Callable[[], T]) -> T:
    """Do work that calls `run`. If that is postponed, this work is what is left to do."""
    try:
        return work()
    except Postponed as postponed:
        postponed.rest = work
        raise


def _send(link: socket.socket, message: object, passed: socket.socket | None = None) -> None:
    data = pickle.dumps(message)
    data = len(data).to_bytes(8) + data
    try:
        sent = socket.send_fds(link, [data], [passed.fileno()]) if passed else 0
        if sent < len(data):
            link.sendall(data[sent:])
    except ConnectionError:
        raise EndedError from None


def _receive(link: socket.socket) -> tuple[Any, list[int]]:
    try:
        head, passed, _, _ = socket.recv_fds(link, 8, 1)
        data = bytearray()
        while missing := int.from_bytes(head) - len(data):
            data += (more := link.recv(missing))
            if not more:
                raise EndedError
    except ConnectionError:
        raise EndedError from None
    if not data:
        raise EndedError
    return pickle.loads(data), passed


# The rest runs in the other process.

_seconds = 0.0


def renew_time() -> None:
    """Give the next part of a long call the whole limit again. SIGPROF ends the process."""
    signal.setitimer(signal.ITIMER_PROF, _seconds)


def main() -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps the copies.
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    _limit(resource.RLIMIT_CORE, 0)
    link = socket.socket(fileno=0)
    try:
        while True:
            renew_time()
            message, passed = _receive(link)
            if passed:
                link = _fork(link, socket.socket(fileno=passed[0]), message[0])
            else:
                _send(link, _outcome(*message))
    finally:
        os._exit(0)


def _outcome(function: Callable[..., object], arguments: tuple[object, ...]) -> object:
    try:
        return function(*arguments), None
    except MemoryError:
        raise
    except Exception as error:
        return None, error


def _fork(link: socket.socket, new: socket.socket, limits: Limits) -> socket.socket:
    """Return the link that this process serves from here on."""
    global _seconds
    try:
        is_copy = not os.fork()
    except OSError as error:
        is_copy = False
        with suppress(EndedError):
            _send(new, (None, error))
    if not is_copy:
        new.close()
        return link
    link.close()
    _seconds = limits.seconds
    size = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    _limit(resource.RLIMIT_AS, size + limits.memory_bytes)
    _limit(resource.RLIMIT_STACK, limits.stack_bytes)
    with suppress(OSError):  # A host that runs out of memory should lose this process first.
        Path("/proc/self/oom_score_adj").write_text("1000")
    _send(new, (None, None))
    return new


def _limit(kind: int, most: int) -> None:
    _, hard = resource.getrlimit(kind)
    resource.setrlimit(kind, (most if hard == resource.RLIM_INFINITY else min(most, hard), hard))
