"""A fault that only tests inject."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from ringserve.proof.sickness import trace


def hang(pid):
    """The process sleeps for good, as in a deadlock. Only SIGKILL moves it."""

    def let_die():
        with suppress(ChildProcessError):
            while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
                pass

    tracer = ThreadPoolExecutor(1)
    tracer.submit(trace, pid, 0).result()
    tracer.submit(let_die)
    tracer.shutdown(wait=False)
