"""The two repairs that Patroni leaves to others.

- A primary whose Patroni hangs goes on confirming commits while another is being promoted. Patroni
  would have a watchdog device reset the machine. Here only the server is killed. That also frees a
  Patroni which was waiting for a hung server. If it still hangs, the member ends.
- A replica never catches up if it has been away for longer than the primary keeps its log, or was
  killed while it copied the primary. So it is told to copy the primary afresh.

Looks are counted, and not seconds, so a pause of the whole machine is no reason for either.
"""

import sys
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ringserve.loader.replicated.asking import ANSWER_S, Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT

SILENT_LOOKS = 6
"""That is 12 s. The primary's lock lasts for 20."""
STUCK_LOOKS = 15
IDLE = ("running", "stopped", "crashed", "start failed")
"""Patroni refuses to begin a copy while it is itself repairing the server."""


def stuck_at(cluster: dict[str, Any], host: str) -> str | None:
    """Where this replica's log ends, if it gets no more while the other two have every commit."""
    members = [] if cluster.get("pause") else cluster["members"]  # An operator is at work.
    states = sorted(
        (member["role"], member["state"]) for member in members if member["name"] != host
    )
    # Safeguard: a replica keeps its data unless both others have it
    if states != [("leader", "running"), ("quorum_standby", "streaming")]:
        return None
    for member in members:
        if member["name"] == host and member["state"] in IDLE:
            return str(member.get("replay_lsn"))
    return None


def watch(asker: Asker, host: str, kill_server: Callable[[], None]) -> None:
    """Return once a Patroni that has answered does so no more, even without its server."""
    silent: int | None = None
    stuck: list[str] = []
    next_look = 0.0
    while silent != 2 * SILENT_LOOKS:
        time.sleep(max(0, next_look - time.monotonic()))
        next_look = time.monotonic() + ANSWER_S
        try:
            asker.ask(host, PATRONI_PORT, "/liveness")
        except NoAnswerError:
            silent = None if silent is None else silent + 1
            if silent == SILENT_LOOKS:
                print("Patroni or its server hangs, so the server is killed", file=sys.stderr)
                kill_server()
            continue
        silent = 0
        with suppress(NoAnswerError):
            place = stuck_at(asker.ask(host, PATRONI_PORT, "/cluster"), host)
            stuck = [*(each for each in stuck if each == place), place] if place else []
            if len(stuck) >= STUCK_LOOKS:
                stuck = []
                asker.ask(host, PATRONI_PORT, "/reinitialize", {})
                print("this replica cannot catch up, so it copies the primary", file=sys.stderr)
