"""Keeps a small disk full."""

import os
import threading
from contextlib import contextmanager, suppress

ON_A_SMALL_DISK = (
    'cp -a "$0" "$0.old" && mount -t tmpfs -o size=48m tmpfs "$0" && cp -a "$0.old/." "$0" '
    '&& exec "$@"'
)


@contextmanager
def kept_full(path):
    """Whatever is freed is taken again within a moment, as by a log that grows."""
    done = threading.Event()
    with open(path, "ab", buffering=0) as file:

        def fill():
            with suppress(OSError):
                while True:
                    file.write(bytes(4096))

        def refill():
            while not done.wait(0.05):
                fill()

        fill()
        filler = threading.Thread(target=refill)
        filler.start()
        try:
            yield
        finally:
            done.set()
            filler.join()
    os.unlink(path)
