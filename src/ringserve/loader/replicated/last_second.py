"""A primary that crashed compares its log with its replicas' before its server starts.

Its note in etcd is up to a second old, so `old_primary` passes a disk that lacks only that second.
Comparing the running servers would not do: recovery adds records to the primary's log, which then
looks longer than one with more commits.
"""

import json
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from ringserve.loader.replicated import disk, old_primary, promotion
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.log import tell

PATIENCE_S = 30.0
"""For a replica that shows no log. The store must come back though one machine never does."""
CRASHED = ("in production", "shutting down", "in crash recovery")


def wait_if_behind(
    asker: Asker, folder: Path, host: str, hosts: Sequence[str], programs: Path, data: Path
) -> None:
    if old_primary.control_facts(programs, data).get("Database cluster state") not in CRASHED:
        return
    give_up_at, is_behind, told = None, False, ""
    while True:
        with suppress(NoAnswerError):
            keys = old_primary.read_keys(asker, hosts)
            sync = json.loads(keys.get("sync") or "{}")
            if host not in (sync.get("leader"), keys.get("leader")):
                return
            give_up_at = give_up_at or time.monotonic() + PATIENCE_S
            logs = {each: promotion.look_at(folder, each) for each in hosts if each != host}
            ends = [log.place for log in logs.values() if log]
            if ends and not old_primary.log_reaches(programs, data, max(ends)[0], 0):
                # Another server has been promoted since, and may need this one to second it.
                old_primary.give_up_lock(asker, host, hosts)
                return
            is_behind |= bool(ends) and not old_primary.log_reaches(programs, data, *max(ends))
            if is_behind:
                # That replica has all that is here, so an heir need not wait for this member.
                disk.publish(asker, host, hosts, disk.Report(is_empty=True))
                old_primary.give_up_lock(asker, host, hosts)
                news = "a replica has commits that this disk lacks, so another server must lead"
            else:
                late = _late(logs, disk.reports(asker, hosts), sync.get("sync_standby") or "")
                # Until `sync` names it, it needs its lock, which would run out, and a second.
                if not late or host != sync.get("leader") or time.monotonic() > give_up_at:
                    return
                news = f"waiting for {' and '.join(late)}, to compare logs"
            if news != told:
                tell(told := news)
        time.sleep(old_primary.RETRY_S)


def _late(
    logs: Mapping[str, promotion.Replica | None], disks: Mapping[str, disk.Report], voters: str
) -> list[str]:
    """Patroni lists as voters the replicas that were confirming commits."""
    awaited = logs.keys() & voters.split(",") or logs.keys()
    return sorted(each for each in awaited if not (logs[each] or disks[each].is_empty))
