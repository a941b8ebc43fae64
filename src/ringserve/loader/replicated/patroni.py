"""The repairs that Patroni leaves to others.

- A primary whose Patroni hangs goes on confirming commits while another is being promoted. Patroni
  would have a watchdog device reset the machine. Here only the server is killed. That also frees a
  Patroni which was waiting for a hung server. If it still hangs, the member ends.
- A replica never catches up if it has been away for longer than the primary keeps its log, or was
  killed while it copied the primary. So it is told to copy the primary afresh.
- A primary whose disk is stalled or full keeps its lock. So it leaves until its disk works, if
  the other two have better disks.
- Only a server that was in step with the last primary is promoted, and after an orderly stop none
  was. If that primary comes back empty, the more advanced of the other two is told to take over.

Looks are counted, and not seconds, so a pause of the whole machine is no reason for any.
"""

import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, NoReturn

from ringserve.loader.replicated import disk, promotion
from ringserve.loader.replicated.asking import ANSWER_S, Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT
from ringserve.loader.replicated.log import tell

SILENT_LOOKS = 6
"""That is 12 s. The primary's lock lasts for 20."""
STUCK_LOOKS = 15
LEADERLESS_LOOKS = 10
IDLE = ("running", "stopped", "crashed", "start failed")
"""Patroni refuses to begin a copy while it is itself repairing the server."""


def stuck_at(cluster: dict[str, Any], host: str) -> str | None:
    """Where this replica's log ends, if it gets no more while the other two have every commit."""
    members = [] if cluster.get("pause") else cluster["members"]  # An operator is at work.
    states = sorted(
        (member["role"], member["state"]) for member in members if member["name"] != host
    )
    if states != [("leader", "running"), ("quorum_standby", "streaming")]:
        return None
    for member in members:
        if member["name"] == host and member["state"] in IDLE:
            return str(member.get("replay_lsn"))
    return None


def can_hand_over(cluster: dict[str, Any], host: str) -> bool:
    """Whether this member leads, and the other two could go on without it."""
    members = [] if cluster.get("pause") else cluster["members"]
    leads = any((each["name"], each["role"]) == (host, "leader") for each in members)
    others = [each["state"] for each in members if each["name"] != host]
    return leads and sum(state in ("running", "streaming") for state in others) == 2


def _others_do_better(asker: Asker, cluster: dict[str, Any], host: str) -> bool:
    """Each is asked itself, since a member that has just left is listed for a while yet."""
    if not can_hand_over(cluster, host):
        return False
    others = [member["name"] for member in cluster["members"] if member["name"] != host]
    for other in others:
        asker.ask(other, PATRONI_PORT, "/health")
    disks = disk.reports(asker, others)
    return all(disks[other].health > disks[host].health for other in others)


def watch(
    asker: Asker, host: str, kill_server: Callable[[], None], written: threading.Event
) -> Literal["hangs", "disk"]:
    """Return once Patroni must end: it hangs even without its server, or leads on a failed disk."""
    silent: int | None = None
    unwritten = 0
    stuck: list[str] = []
    next_look = 0.0
    while silent != 2 * SILENT_LOOKS:
        time.sleep(max(0, next_look - time.monotonic()))
        next_look = time.monotonic() + ANSWER_S
        unwritten = 0 if written.is_set() else unwritten + 1
        written.clear()
        try:
            asker.ask(host, PATRONI_PORT, "/liveness")
        except NoAnswerError:
            silent = None if silent is None else silent + 1
            if silent == SILENT_LOOKS:
                kill_server()
                tell("Patroni or its server hangs, so the server is killed")
            continue
        silent = 0
        with suppress(NoAnswerError):
            cluster = asker.ask(host, PATRONI_PORT, "/cluster")
            if unwritten >= SILENT_LOOKS and _others_do_better(asker, cluster, host):
                return "disk"
            place = stuck_at(cluster, host)
            # An heir is listed as the leader even while it waits for this member's commits.
            if place and not disk.primary_place(asker, [e["name"] for e in cluster["members"]]):
                place = None
            stuck = [*(each for each in stuck if each == place), place] if place else []
            if len(stuck) >= STUCK_LOOKS:
                stuck = []
                asker.ask(host, PATRONI_PORT, "/reinitialize", {})
                tell("this replica cannot catch up, so it copies the primary")
    return "hangs"


def _every_log(
    asker: Asker, folder: Path, hosts: Sequence[str]
) -> dict[str, promotion.Replica | None]:
    """Nothing, unless each member shows its log or says that it has none.

    One that is only late may have the last copy of a commit, since another's disk may be old.
    """
    replicas = {each: promotion.look_at(folder, each) for each in hosts}
    disks = disk.reports(asker, hosts)
    return replicas if all(replicas[each] or disks[each].is_empty for each in hosts) else {}


def lead_if_nobody_does(asker: Asker, folder: Path, host: str, hosts: Sequence[str]) -> NoReturn:
    """The logs must have stood still, since a server that has just started is still replaying."""
    looks, before = 0, None
    while True:
        time.sleep(ANSWER_S)
        replicas = {}
        with suppress(NoAnswerError):
            cluster = asker.ask(host, PATRONI_PORT, "/cluster")
            if not cluster.get("pause") and all(m["role"] != "leader" for m in cluster["members"]):
                replicas = _every_log(asker, folder, hosts)
        is_due = replicas == before and promotion.most_advanced(replicas) == host
        looks, before = looks + 1 if is_due else 0, replicas
        if looks == LEADERLESS_LOOKS:
            looks = 0
            tell("no server leads, and this one has every commit, so it takes over")
            with suppress(NoAnswerError):
                asker.ask(host, PATRONI_PORT, "/failover", {"candidate": host})
