"""How a primary comes back on an old disk.

Patroni compares replicas before it promotes one, but takes the last primary's disk on trust. When
no replica is up to take over, as after a blackout, an old disk would lead, and the replicas would
give up what it lacks. A primary notes in etcd each second where its log ends. So one whose disk
falls short of that gives up its lock, and starts Patroni only once another server leads.
"""

import json
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from ringserve.loader.replicated import etcd
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.folders import PORTS

RETRY_S = 0.5
KEYS = "/service/ringserve/"


def wait_if_old(asker: Asker, host: str, hosts: Sequence[str], programs: Path, data: Path) -> None:
    if not (data / "global" / "pg_control").exists():
        return  # Patroni knows that there is nothing to lead with.
    told = False
    while True:
        with suppress(NoAnswerError):
            place = _place_as_primary(asker, host, hosts)
            if place is None or log_reaches(programs, data, *place):
                return
            if not told:
                print("this disk lacks commits, so another server must lead", file=sys.stderr)
                told = True
            give_up_lock(asker, host, hosts)
        time.sleep(RETRY_S)


def give_up_lock(asker: Asker, host: str, hosts: Sequence[str]) -> None:
    """Only while this host's Patroni does not run."""
    lock = {"key": etcd.encoded(f"{KEYS}leader")}
    is_own = lock | {"target": "VALUE", "value": etcd.encoded(host)}
    change = {"compare": [is_own], "success": [{"request_delete_range": lock}]}
    asker.ask_any(hosts, PORTS["etcd"], "/v3/kv/txn", change)


def read_keys(asker: Asker, hosts: Sequence[str]) -> dict[str, str]:
    """Patroni's, by their last names."""
    return etcd.read(asker, hosts, KEYS)


def noted_place(keys: Mapping[str, str]) -> tuple[int, int]:
    """The timeline and the end of the log, as the last primary noted them."""
    timeline = max((line[0] for line in json.loads(keys.get("history") or "[]")), default=0) + 1
    return timeline, json.loads(keys.get("status") or "{}").get("optime", 0)


def position(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _place_as_primary(asker: Asker, host: str, hosts: Sequence[str]) -> tuple[int, int] | None:
    """None unless this host was the last primary."""
    keys = read_keys(asker, hosts)
    last = keys.get("leader") or json.loads(keys.get("sync") or "{}").get("leader")
    return noted_place(keys) if keys.get("status") and host == last else None


def control_facts(programs: Path, data: Path) -> dict[str, str]:
    control = subprocess.run(
        [programs / "pg_controldata", data], capture_output=True, text=True, env={"LC_ALL": "C"}
    )
    pairs = (line.split(":", 1) for line in control.stdout.splitlines() if ":" in line)
    return {name: value.strip() for name, value in pairs}


def log_reaches(programs: Path, data: Path, timeline: int, end: int) -> bool:
    facts = control_facts(programs, data)

    def place(timeline: str, location: str) -> tuple[int, int]:
        return int(facts.get(timeline, 0)), position(facts.get(location, "0/0"))

    # The second is ahead on a server that has made no checkpoint since its promotion.
    own_timeline, start = max(
        place("Latest checkpoint's TimeLineID", "Latest checkpoint's REDO location"),
        place("Min recovery ending loc's timeline", "Minimum recovery ending location"),
    )
    if own_timeline != timeline or start >= end:
        return own_timeline >= timeline
    first, last = (f"{each >> 32:X}/{each & 0xFFFFFFFF:X}" for each in (start, end))
    options = ["--quiet", f"--timeline={timeline}", f"--start={first}", f"--end={last}"]
    reading = [str(programs / "pg_waldump"), f"--path={data / 'pg_wal'}", *options]
    return not subprocess.run(reading, capture_output=True).returncode
