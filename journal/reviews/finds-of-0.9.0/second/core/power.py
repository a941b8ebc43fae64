"""Gives a program its own ext4 disk, /dev/shm and processes, whose power can be cut. Needs root."""

import fcntl
import os
import struct
import subprocess
import time

from rig import Broken, wait_for

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
BOOT = 'mount -o loop "$1" "$2" && mount -t tmpfs none /dev/shm && shift 2 && "$@"'


def power_on(rig, name, folder, argv):
    image = rig.root / f"{name}.img"
    if not image.exists():
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mkfs.ext4", "-q", "-d", folder, image, "1G"], check=True, capture_output=True)
    alone = ["unshare", "--mount", "--pid", "--mount-proc", "--kill-child"]
    return rig.spawn(name, [*alone, "sh", "-c", BOOT, "sh", image, folder, *argv])


def inside(rig, name, path):
    return f"/proc/{rig.processes[name].pid}/root{path}"


def power_off(rig, folders):
    """`folders` has each one's mount point. Nothing that was not yet written reaches its disk."""
    for name, folder in folders.items():
        disk = os.open(inside(rig, name, folder), os.O_RDONLY)
        try:
            device = os.fstat(disk).st_dev
            if os.major(device) != 7 or device == rig.root.stat().st_dev:
                raise Broken(f"{name} is not on its own loop device")
            rig.processes[name].kill()
            rig.processes.pop(name).wait()
            fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(disk)
    for name in folders:
        listing = ["losetup", "-j", rig.root / f"{name}.img"]
        wait_for("the disk to go", lambda: not subprocess.check_output(listing))
