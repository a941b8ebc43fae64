#!/usr/bin/env python3
"""A gateway is killed under four streams, and keeps its /dev/shm. One optional file has a bad sector.

The file is usage/log/receipts. With --copy a host is killed instead, and the file is the copy of its record.
A preloaded library gives EIO for reads of that very file. It needs a C compiler.
--control: the file has a flipped bit instead.
"""
import subprocess
import sys
import time

import acts
import books
from rig import CONTROL, main, wait_for

SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t n) {
    struct stat s;
    if (!fstat(fd, &s) && S_ISREG(s.st_mode) && s.st_ino == INODE) return errno = EIO, -1;
    return syscall(SYS_read, fd, to, n);
}
"""
NODE, FILE = ("h1", "copy-*") if "--copy" in sys.argv else ("gw2", "receipts")


def scenario(rig):
    acts.boot(rig, settings="batch_ms = 20")
    acts.ask(rig, "gw2", 1)
    acts.export(rig, 0, t1 := acts.moment())
    file = wait_for(FILE, lambda: sorted((rig.state(NODE) / "usage/log").glob(FILE)))[0]
    streams = [acts.Stream(rig, "gw2", 200) for _ in range(4)]
    wait_for("tokens", lambda: min(each.tokens for each in streams) > 40)
    books.crash(rig, NODE)
    variables = {}
    if CONTROL:
        data = file.read_bytes()
        file.write_bytes(data[:5] + bytes([data[5] ^ 4]) + data[6:])
    else:
        (rig.root / "keep-the-inode").hardlink_to(file)
        library = rig.root / "sector.so"
        compiler = ["cc", "-shared", "-fPIC", f"-DINODE={file.stat().st_ino}", "-o", library, "-xc", "-"]
        subprocess.run(compiler, input=SECTOR, text=True, check=True)
        variables = {"LD_PRELOAD": str(library)}
    books.start_with(rig, NODE, variables)
    for each in streams:
        each.thread.join(60)
    time.sleep(25)
    gaps = acts.look(rig)["gaps"]
    print(*gaps, *rig.status()["problems"], sep="\n")
    acts.accept_all(rig)
    billed, got = acts.tokens(acts.export(rig, t1, acts.moment())), sum(each.tokens for each in streams)
    return bool(gaps), f"{len(gaps)} gaps 25 s after the node's return; clients got {got} tokens, and {billed} are billed"


main(scenario)
