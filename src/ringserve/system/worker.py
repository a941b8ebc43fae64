"""Runs blocking calls, in order, off the event loop."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")


class Worker:
    """Unlike an executor's, its thread cannot keep the process alive while a disk is frozen."""

    def __init__(self, finish: Callable[[], None]) -> None:
        self._jobs: SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._work, args=(finish,), daemon=True)
        self._thread.start()

    def submit(self, job: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._jobs.put((future, job))
        return future

    def begin(self, job: Callable[[], object]) -> None:
        """Run a job that nobody waits for."""
        self.submit(job).add_done_callback(Future.result)  # A callback's exception is logged.

    async def call(self, job: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self.submit(job))

    def close(self) -> None:
        """Run `finish` after the call under way, if that ever ends."""
        self._jobs.put(None)

    def join(self) -> None:
        self._thread.join()

    def _work(self, finish: Callable[[], None]) -> None:
        for future, job in iter(self._jobs.get, None):
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(job())
                except Exception as error:
                    future.set_exception(error)
        finish()
