"""When a stopped etcd member may start. Plain etcd can lose confirmed commits to one old disk.

Any stopped member may have an old disk, so it starts in only two ways, and otherwise waits.

- Warm: the other two commit a write while it is stopped. Both then hold all that it ever promised.
- Cold: all three are stopped, as two sweeps confirm. A member with the latest log has its term
  raised above all three, and starts with one partner. The third member then starts warm.
  One whose etcd keeps failing, beside two whose etcd runs, counts as the one lost disk.

journal/decisions/etcd.md has the model of this rule, and the weaker rules that fail.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct

BOOTSTRAP_TERM = 1
"""The term of the entries that etcd writes into a new folder, before any election."""
TERMS_PER_S = 1 << 16
"""A cold start that may follow a restore raises the term to this many times the Unix time."""
STUCK_S = 30.0
"""Two running members that commit nothing for this long are stopped, and the store starts cold."""
MOST_FAILURES = 3
"""After so many cold starts in a row in which its etcd ended, a folder is taken for damaged."""


class Disk(Struct, frozen=True):
    """What a stopped member's folder holds. The defaults stand for an empty folder."""

    member_id: int = 0
    last_entry: tuple[int, int] = (0, 0)
    """Its term and index. Raft compares logs by these."""
    term: int = 0


class Permit(Struct, frozen=True):
    """A member starts only with its current permit. Each stop and each start replaces that."""

    start: str
    """Random. It changes when the member's process or its etcd starts."""
    stops: int


class Stopped(Struct, frozen=True):
    """A member's answer in a sweep."""

    permit: Permit
    disk: Disk
    is_unbroken: bool = False
    """Its process has run etcd on this folder, and has watched the folder ever since."""
    failures: int = 0
    """How often its etcd has ended by itself, or could not start, since it last served."""


class ColdStart(Struct, frozen=True):
    first: str
    partner: str
    term: int
    """The first member's new term. Zero for a new store, which begins in empty folders."""


def needs_cold_start(waits_s: Collection[float | None]) -> bool:
    """Each member gives the seconds that it has waited to start warm, or None if it is running."""
    waiting = [seconds for seconds in waits_s if seconds is not None]
    return len(waiting) > 1 or max(waiting, default=0) >= STUCK_S


def choose(
    sweep: Mapping[str, Stopped], again: Mapping[str, Stopped], attempt: int
) -> ColdStart | None:
    """The pair to start, given two sweeps of every member that is not declared destroyed.

    Later attempts go through the other safe pairs, since a member's etcd may be unable to run.
    """
    if any(sweep[host].permit.start != again[host].permit.start for host in sweep):
        return None
    disks = {host: stopped.disk for host, stopped in again.items()}
    failing = [host for host, stopped in again.items() if stopped.failures]
    sound = [host for host, disk in disks.items() if disk.member_id and host not in failing]
    if failing and len(sound) > 1 and again[failing[0]].failures >= MOST_FAILURES:
        disks[failing[0]] = Disk(term=disks[failing[0]].term)
    hosts = sorted(disks, key=lambda host: disks[host].last_entry, reverse=True)
    latest = disks[hosts[0]].last_entry
    is_new = latest[0] <= BOOTSTRAP_TERM
    pairs = [
        (first, partner)
        for first in hosts
        for partner in hosts
        if first != partner
        and (is_new or (disks[first].last_entry == latest and disks[partner].member_id))
    ]
    term = 0 if is_new else 1 + max(disk.term for disk in disks.values())
    return ColdStart(*pairs[attempt % len(pairs)], term) if pairs else None


def dated(term: int, sweep: Collection[Stopped], unix_time: float) -> int:
    """Raise the term to the Unix time, to warn the loaders, unless two members ran on."""
    is_sure = not term or sum(each.is_unbroken for each in sweep) > 1
    return term if is_sure else max(term, int(unix_time) * TERMS_PER_S)


def keeps_folder(disk: Disk, member_ids: Collection[int], *, has_failed: bool) -> bool:
    """Whether a warm start uses the member's folder. Otherwise it joins again as a new member.

    etcd fails on a damaged folder, and on an old one if its leader remembers more.
    """
    return disk.member_id in member_ids and not has_failed
