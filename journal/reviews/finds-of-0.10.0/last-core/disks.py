"""Real file systems for a host's state folder, and clients that keep their own books. Needs root.

Importing this starts the script again in its own mount and process namespaces.
"""

import os
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from contextlib import suppress
from pathlib import Path

if not os.environ.get("RS_INSIDE"):
    os.environ["RS_INSIDE"] = "1"
    unshare = ["unshare", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    init = ["bash", "-c", 'mount -t tmpfs none /dev/shm || exit 2; "$@"; exit $?', "init"]
    os.execvp("unshare", [*unshare, *init, sys.executable, "-B", "-u", *sys.argv])


def sh(command, check=True):
    return subprocess.run(["bash", "-ec", command], check=check, capture_output=True, text=True)


def mount(rig, host, mkfs="mkfs.ext4 -q", size="256M"):
    folder, image = rig.state(host), rig.root / f"{host}.img"
    folder.mkdir(parents=True)
    sh(f"truncate -s {size} {image}; {mkfs} {image}; mount -o loop {image} {folder}")
    folder.chmod(0o700)
    rig.cleanups.append(lambda: sh(f"umount -l {folder}"))
    return folder


def stages():
    found = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if (title := path.read_text().strip("\0 ")).startswith("ringserve stage"):
                found[int(path.parent.name)] = title
    return found


def problems(rig):
    return [each["text"] for each in rig.status()["problems"]]


class Clients:
    def __init__(self, rig, count=4, tokens=20):
        self.rig, self.tokens, self.going, self.ends = rig, tokens, True, []
        self.threads = [threading.Thread(target=self.loop, daemon=True) for _ in range(count)]
        for thread in self.threads:
            thread.start()

    def loop(self):
        while self.going:
            try:
                status, body = self.rig.ask(prompt=uuid.uuid4().hex, max_tokens=self.tokens)
            except OSError:
                status, body = 0, {}
            self.ends.append((time.monotonic(), status, body.get("usage")))
            if status != 200:
                time.sleep(0.2)

    def during(self, seconds):
        began = len(self.ends)
        time.sleep(seconds)
        return dict(Counter(status for _, status, _ in self.ends[began:]))

    def stop(self):
        """The rows of the completed requests."""
        self.going = False
        for thread in self.threads:
            thread.join()
        return sum(
            each["total_tokens"] - each["prompt_tokens_details"]["cached_tokens"] - 1
            for _, _, each in self.ends
            if each
        )
