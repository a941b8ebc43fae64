"""A command's link to the loader, which says on the terminal what the command waits for."""

from pathlib import Path

from ringserve.cli.terminal import duration, say, size
from ringserve.client.link import QUIET_S, LoaderLink, whoami
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.operator import LoadProgress
from ringserve.system import clock

PROGRESS_GAP_S = 2.0
REPEAT_S = 8.0
"""A load's progress is printed again after this long, even if it waits for the same thing."""


def how_far(progress: LoadProgress) -> str:
    words = [f"{progress.phase} {progress.fraction:.0%}"]
    if progress.total_bytes:
        words.append(f"{size(progress.done_bytes)} of {size(progress.total_bytes)}")
    if progress.left_s is not None:
        words.append(f"about {duration(progress.left_s)} left")
    return f"after {duration(progress.elapsed_s)}: {', '.join(words)}"


class Client(LoaderLink):
    def __init__(self, folder: Path, *, patient: bool = False, quiet_s: float = QUIET_S) -> None:
        cluster = Cluster(folder)
        cluster.tls("operator", server=False)
        super().__init__(Identity(cluster, "operator", whoami()), patient=patient)
        self._told = ""
        self._tell_at = clock.now() + quiet_s

    def report(self, text: str, load: LoadProgress | None = None) -> None:
        is_news = text != self._told or (load and clock.now() >= self._tell_at + REPEAT_S)
        if text and is_news and clock.now() >= self._tell_at:
            self._told = text
            self._tell_at = clock.now() + PROGRESS_GAP_S
            say(f"{how_far(load)}; {text}" if load else text)
