"""Runs `ringserve`, and notes every call by which a node's event loop could be made to wait.

    python loop_guard.py FINDINGS_FOLDER ARGUMENTS...

No fault is needed: a call counts if it could block, whether or not it does. The node's first step,
before it serves anything, is exempt. So are files that live in the kernel's memory.
"""

import asyncio
import io
import os
import socket
import sqlite3
import ssl
import stat
import sys
import threading
import time
import traceback
from functools import wraps

import uvloop

LONG_S = 1.0
"""Of the loop's own processor time, so a busy machine changes nothing."""
IN_MEMORY = ("/proc/", "/sys/", "/dev/shm/", "/dev/null", "/dev/urandom", "/memfd:", "anon_inode:")
ON_PATHS = {
    *("open", "os.listdir", "os.scandir", "os.mkdir", "os.remove", "os.rename", "os.rmdir"),
    *("os.chmod", "os.link", "os.symlink", "os.truncate", "os.utime", "sqlite3.connect"),
}
ALWAYS = {
    *("socket.getaddrinfo", "socket.gethostbyname", "socket.gethostbyaddr", "socket.getnameinfo"),
    *("subprocess.Popen", "os.system", "os.posix_spawn"),
}
OS_CALLS = (
    "stat lstat fstat statvfs fstatvfs access readlink read write pread pwrite readv writev preadv "
    "pwritev fsync fdatasync ftruncate posix_fallocate"
)
SOCKET_CALLS = {"_accept", "connect", "recv", "recv_into", "recvmsg", "send", "sendall", "sendmsg"}
FILE_CALLS = {"read", "readline", "readinto", "write", "flush", "truncate"}
WAITS = {threading.Condition.wait.__code__, threading.Thread.join.__code__}

_readlink, _fstat, _write = os.readlink, os.fstat, os.write


class Guard:
    def __init__(self, findings):
        self._findings = findings
        self._pid = os.getpid()
        self._thread = threading.get_ident()
        self._seen = set()
        self.armed = False

    def install(self):
        sys.addaudithook(self._audit)
        for name in OS_CALLS.split():
            setattr(os, name, self._on_target(name, getattr(os, name)))

    def arm(self):
        self.armed = True
        _write(self._findings, b"watched\n")
        sys.setprofile(self._profile)
        self._beat(time.thread_time())

    def _beat(self, before):
        if time.thread_time() - before > LONG_S:
            self._note("a long computation")
        asyncio.get_running_loop().call_later(0.05, self._beat, time.thread_time())

    def _watching(self):
        return self.armed and threading.get_ident() == self._thread and os.getpid() == self._pid

    def _audit(self, event, arguments):
        if event in ON_PATHS:
            self._check(event, arguments[0])
        elif event in ALWAYS:
            self._note(event)

    def _on_target(self, name, call):
        @wraps(call)
        def checked(target, *arguments, **options):
            self._check(f"os.{name}", target)
            return call(target, *arguments, **options)

        return checked

    def _profile(self, frame, event, call):
        if event == "call":
            # Starting a thread waits only for that thread to be scheduled.
            waits = frame.f_code in WAITS and frame.f_locals["timeout"] != 0
            if waits and frame.f_back.f_back.f_code is not threading.Thread.start.__code__:
                self._note("a wait for another thread")
        elif event == "c_call":
            owner, name = getattr(call, "__self__", None), call.__name__
            if isinstance(owner, sqlite3.Connection | sqlite3.Cursor):
                self._note(f"sqlite3 {name}")
            elif isinstance(owner, ssl.SSLContext) and name.startswith("load_"):
                self._note(name)
            elif isinstance(owner, socket.socket) and name in SOCKET_CALLS:
                if owner.getblocking():
                    self._note(f"{name} on a blocking socket")
            elif isinstance(owner, io.IOBase) and name in FILE_CALLS:
                if not isinstance(owner, io.BytesIO | io.StringIO):
                    self._check(f"file {name}", owner.fileno())
            elif call is time.sleep:
                self._note("sleep")

    def _check(self, what, target):
        if not self._watching():
            return
        if isinstance(target, int):
            mode = _fstat(target).st_mode
            if not (stat.S_ISREG(mode) or stat.S_ISDIR(mode) or os.get_blocking(target)):
                return
            target = _readlink(f"/proc/self/fd/{target}")
        if not f"{os.fsdecode(target)}/".startswith(IN_MEMORY):
            self._note(what)

    def _note(self, what):
        if not self._watching():
            return
        frames = [
            f"{frame.f_code.co_filename.rpartition('/ringserve/')[2]}:{line}"
            for frame, line in traceback.walk_stack(sys._getframe())
            if "/src/ringserve/" in frame.f_code.co_filename
        ]
        if (place := " < ".join(frames[:3])) not in self._seen:
            self._seen.add(place)
            _write(self._findings, f"{place}: {what}\n".encode())


def main():
    folder = sys.argv.pop(1)
    path = os.path.join(folder, sys.argv[1])
    guard = Guard(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND))
    run = uvloop.run

    def guarded_run(work, **options):
        async def guarded():
            asyncio.get_running_loop().call_soon(guard.arm)
            try:
                return await work
            finally:
                guard.armed = False

        return run(guarded(), **options)

    if sys.argv[1] in ("loader", "agent", "gateway"):
        guard.install()
        uvloop.run = guarded_run
    from ringserve.cli import main as ringserve

    sys.exit(ringserve())


if __name__ == "__main__":
    main()
