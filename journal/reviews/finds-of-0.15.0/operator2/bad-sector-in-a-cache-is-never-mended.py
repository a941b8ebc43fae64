#!/usr/bin/env python3
"""bad-sector-in-a-cache-is-never-mended.py [FILE [PAGE]]: one page of a file of the loader cannot be read.

FILE is idempotency.sqlite (the default), usage.sqlite, either's -sums file, or log.sqlite. A preloaded library
gives EIO for reads of that page of that very file, until the page is written or the file is replaced.
With --control the page has a flipped bit instead. It needs a C compiler.
"""

import os
import subprocess
import sys
import time

import machines as m
from rig import CONTROL, main

WORDS = [word for word in sys.argv[1:] if not word.startswith("--")]
FILE = WORDS[0] if WORDS else "idempotency.sqlite"
PAGE = int(WORDS[1]) if WORDS[1:] else 2
SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int hits(int fd, size_t n, off_t at) {
    struct stat s;
    return at < AT + 4096 && at + n > AT && !fstat(fd, &s) && s.st_ino == INODE && s.st_size > AT && !access(FLAG, F_OK);
}
ssize_t pread64(int fd, void *to, size_t n, off_t at) {
    if (hits(fd, n, at)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, n, at);
}
ssize_t pwrite64(int fd, const void *from, size_t n, off_t at) {
    if (at <= AT && at + n >= AT + 4096 && hits(fd, n, at)) unlink(FLAG);
    return syscall(SYS_pwrite64, fd, from, n, at);
}
"""


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    keys = m.confirm_keys(rig, 10)
    bill = rig.usage()["tenants"]
    rig.stop("loader")
    path = rig.state("loader") / FILE
    if CONTROL:
        with path.open("r+b") as file:
            byte = os.pread(file.fileno(), 1, at := PAGE * 4096 + 7)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)
    else:
        rig.held.append(path.open("rb"))  # No new file gets its inode.
        (flag := rig.root / "bad").touch()
        facts = f"-DAT={PAGE * 4096}L", f"-DINODE={path.stat().st_ino}UL", f'-DFLAG="{flag}"'
        build = ["cc", "-shared", "-fPIC", *facts, "-x", "c", "-", "-o", rig.root / "sector.so"]
        subprocess.run(build, input=SECTOR, text=True, check=True)
        rig.env["LD_PRELOAD"] = str(rig.root / "sector.so")
    rig.start("loader")
    rig.env.pop("LD_PRELOAD", None)
    began = time.monotonic()
    while time.monotonic() < began + 150:
        time.sleep(3)
        status = m.keyed(rig, keys[0], prompt="another")[0]
        usage = m.attempt(rig, "usage", "--by", "tenant")
        if status == 422 and usage[0] == 0:
            return rig.usage()["tenants"] != bill, f"keys and usage work after {time.monotonic() - began:.0f} s"
    return True, f"after 150 s, a key gets {status}, `usage` gives {usage}, and `status` has {rig.problems()}"


main(scenario)
