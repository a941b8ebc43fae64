"""Runs a machine's client processes together, and shows their progress."""

import multiprocessing
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import Connection, wait

from ringserve.proof import history
from ringserve.proof.bench.player import Progress
from ringserve.proof.bench.progress import EVERY_S, say
from ringserve.proof.bench.record import Load, Traffic
from ringserve.proof.local import T
from ringserve.system.errors import RingserveError


@contextmanager
def started(
    work: Callable[[T, Connection], None], parts: Iterable[T]
) -> Iterator[list[Connection]]:
    """Start a process for each part, and give their pipes."""
    context = multiprocessing.get_context("spawn")
    pipes = []
    with ExitStack() as stack:
        for part in parts:
            near, far = context.Pipe()
            process = context.Process(target=work, args=(part, far), daemon=True)
            process.start()
            far.close()
            pipes.append(near)
            stack.callback(process.join)
            stack.callback(process.kill)
        try:
            yield pipes
        except (EOFError, ConnectionError) as error:
            raise RingserveError("a process of the benchmark died, so the run is void") from error


def conduct(
    pipes: Sequence[Connection],
    current: Callable[[], Traffic],
    origin: float,
    may_stop: Callable[[], bool],
) -> list[Load]:
    """Keep the load on from `origin` until the window's requests have ended in every process."""
    for pipe in pipes:
        pipe.send(origin)
    latest: dict[object, Progress] = {pipe: Progress() for pipe in pipes}
    shown = 0.0
    traffic = None
    while True:
        if traffic != current():
            traffic = current()
            for pipe in pipes:
                pipe.send(traffic)
        assert traffic
        ready = wait(pipes)
        latest.update({pipe: pipe.recv() for pipe in pipes if pipe in ready})
        now = history.now() - origin
        states = latest.values()
        settled = all(state.settled for state in states) or now > traffic.end_s + traffic.tail_s
        if may_stop() and settled:
            break
        if now >= shown + EVERY_S:
            shown += EVERY_S
            phase = ("warming", "scoring", "ending")[(now > traffic.warm_s) + (now > traffic.end_s)]
            say(
                f"{now:4.0f} s {phase:7} {sum(state.open for state in states):6,} open"
                f" {sum(state.ended for state in states):8,} ended"
                f" {sum(state.failed for state in states):6,} failed"
            )
    for pipe in pipes:
        pipe.send(None)
    return [_last_message(pipe) for pipe in pipes]


def _last_message(pipe: Connection) -> Load:
    while not isinstance(message := pipe.recv(), Load):
        pass
    return message
