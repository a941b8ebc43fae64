"""What makes a process a machine: a boot id, shared memory, a disk, and links that can be cut."""

import ctypes
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

CLONE_NEWNS = 0x20000
PR_SET_CHILD_SUBREAPER = 36
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = 2
LOOP_DEVICES = 7
BOOT = 'mount --bind "$0/id" /proc/sys/kernel/random/boot_id && mount --bind "$0/shm" /dev/shm'


def must(*words):
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def descendants(pid):
    """Far cheaper than psutil's walk, which reads every process of the machine."""
    found = []
    with suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{task}/children").read_text().split())
    return {*found, *(each for child in found for each in descendants(child))}


def is_alive(pid):
    with suppress(psutil.Error):
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    return False


def namespace(pid):
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/net")


def strike(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@contextmanager
def stopped(pids):
    strike(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        strike(pids, signal.SIGCONT)


def isolate(folder):
    """Keep orphans in sight, and mount memory at `folder` where only descendants see it."""
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1)
    assert libc.unshare(CLONE_NEWNS) == 0
    must("mount", "--make-rprivate", "/")
    folder.mkdir()
    must("mount", "--make-shared", "-t", "tmpfs", "record", folder)


def boot(folder):
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "shm").mkdir(parents=True)
    (folder / "shm").chmod(0o1777)
    (folder / "id").write_text(f"{uuid.uuid4()}\n")


def booted(folder):
    """The words that run a command with the machine's boot id and shared memory."""
    return ["unshare", "-m", "--propagation", "slave", "sh", "-c", f'{BOOT} && exec "$@"', folder]


@contextmanager
def severed(network, senders, receivers):
    pairs = [(a, b) for a in senders for b in receivers if a != b]
    rules = [f"iif {a} to {network.address(b)} blackhole" for a, b in pairs]

    def apply(verb):
        lines = "\n".join(f"rule {verb} {rule}" for rule in rules)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    apply("add")
    try:
        yield
    finally:
        apply("delete")


class Disk:
    """An ext4 file system of its own, in a sparse file."""

    def __init__(self, folder):
        self.folder, self.image = folder, f"{folder}.img"
        folder.mkdir()
        must("mkfs.ext4", "-q", "-m0", self.image, "8G")
        self.mount()

    def mount(self):
        must("mount", "-o", "loop,noinit_itable", self.image, self.folder)
        self.folder.chmod(0o777)

    def _own(self):
        assert self.folder.is_mount() and os.major(self.folder.stat().st_dev) == LOOP_DEVICES
        return self.folder

    def lose_power(self):
        """Nothing more reaches the disk. Call `remount` once its users are dead."""
        descriptor = os.open(self._own(), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def remount(self):
        must("umount", self.folder)
        self.mount()

    @contextmanager
    def full(self):
        with (filler := self._own() / "filler").open("wb") as file:
            for power in range(33, 11, -1):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), filler.stat().st_size, 1 << power)
        try:
            yield
        finally:
            filler.unlink(missing_ok=True)

    @contextmanager
    def frozen(self):
        """It thaws once its input closes, as that does however the run ends."""
        argv = ["sh", "-c", 'fsfreeze -f "$0" && { echo; read _; fsfreeze -u "$0"; }', self._own()]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(argv, start_new_session=True, **pipes) as freezer:
            assert freezer.stdout.readline()
            yield

    def thaw(self):
        subprocess.run(["fsfreeze", "-u", self._own()], capture_output=True)
