"""Gives each member of the store an ext4 disk of its own, whose power can be cut. Needs root."""

import fcntl
import os
import signal
import struct
import subprocess

from rig import Broken, wait_for
from stores import send, sh

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def make_disk(folder):
    sh(
        f"rm -f {folder}.img; mkfs.ext4 -q {folder}.img 3G >/dev/null; mount -o loop {folder}.img {folder}"
    )


def power_cut(store, machine, empty=False):
    """Nothing that was not yet written reaches the disk. The machine stays off."""
    folder = store.disk(machine)
    with store.lock:
        store.down.update((machine, role) for role in ("etcd", "postgres"))
        send(store.pids(machine), signal.SIGSTOP)
    disk = os.open(folder, os.O_RDONLY)
    try:
        device = os.fstat(disk).st_dev
        if os.major(device) != 7 or device == store.rig.root.stat().st_dev:
            raise Broken(f"{machine} is not on its own loop device")
        fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    finally:
        os.close(disk)
    store.kill(machine)
    wait_for(
        "umount",
        lambda: (
            not subprocess.run(
                ["umount", folder], capture_output=True, check=False
            ).returncode
        ),
    )
    if empty:
        make_disk(folder)
    else:
        sh(f"mount -o loop {folder}.img {folder}")
