#!/usr/bin/env python3
"""disks.py old|full|stalled: a gateway and a ring's only host are killed under streams, and lose /dev/shm.

old: they return on a copy of their folders from mid-stream, after they had ended the streams and these were exported.
full: writes to their copies fail for the last second. stalled: such writes hang. Both need a C compiler.
"""
import shutil
import subprocess
import sys
import time

import acts
import books
from rig import main, wait_for

FAULT, NODES = sys.argv[1], ("gw2", "h3")
DISK = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t n, off_t at) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 399) > 0 && strstr(path, "/usage/log/"))
        while (!access(FLAG, F_OK)) {
            if (!STALLS) return errno = ENOSPC, -1;
            usleep(10000);
        }
    return syscall(SYS_pwrite64, fd, from, n, at);
}
ssize_t pwrite(int fd, const void *from, size_t n, off_t at) { return pwrite64(fd, from, n, at); }
"""


def scenario(rig):
    acts.boot(rig, rings=acts.APART, settings="batch_ms = 25")
    flag, library = rig.root / "flag", rig.root / "disk.so"
    if FAULT != "old":
        options = f'-DFLAG="{flag}"', f"-DSTALLS={int(FAULT == 'stalled')}"
        subprocess.run(["cc", "-shared", "-fPIC", *options, "-o", library, "-xc", "-"], input=DISK, text=True, check=True)
        for name in NODES:
            rig.stop(name)
            books.start_with(rig, name, {"LD_PRELOAD": str(library)})
        time.sleep(6)
    before = acts.ask(rig, "gw2", 1)
    streams = [acts.Stream(rig, "gw2", 200 if FAULT == "old" else 2000) for _ in range(6)]
    wait_for("tokens", lambda: min(each.tokens for each in streams) > 50)
    if FAULT == "old":
        for name in NODES:
            shutil.copytree(rig.state(name), rig.root / f"old-{name}")
        [each.thread.join() for each in streams]
    else:
        flag.touch()
        time.sleep(6)
        streams += [acts.Stream(rig, "gw2", 2000) for _ in range(3)]
        time.sleep(2)
        if "--heals" in sys.argv:
            flag.unlink()
            time.sleep(4)
    pause = max(b[0] - a[0] for each in streams for a, b in zip(each.times, each.times[1:]))
    first = FAULT == "old" and acts.export(rig, 0, t1 := acts.moment())
    for name in NODES:
        books.crash(rig, name)
    flag.unlink(missing_ok=True)
    for name in NODES:
        if "--keeps-shm" not in sys.argv:
            rig.forget_memory(name)
        if FAULT == "old":
            shutil.rmtree(rig.state(name))
            shutil.copytree(rig.root / f"old-{name}", rig.state(name))
        rig.start(name)
    time.sleep(10)
    total = acts.look(rig, "--by", "tenant")
    [line], got = total["tenants"], before + sum(each.tokens for each in streams)
    billed, least = line["completion_tokens"], got + line["prompt_tokens"] - len(streams) - 1
    is_short = billed < got or line["rows"] < least
    is_wrong = billed > got + len(streams) or line["rows"] > least + 30 or (is_short and total["complete"])
    is_wrong |= bool(first) and acts.export(rig, 0, t1) != first
    return is_wrong, f"got {got}, billed {billed}; {line['rows']} rows of {least}; longest pause {pause:.2f} s; {total['gaps']}"


main(scenario)
