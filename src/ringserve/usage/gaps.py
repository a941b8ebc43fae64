"""Says what a report may lack. Use it inside a `transaction`.

A report is complete when every run that anyone has seen is whole, or has just answered. Any other
run may have done more after its log's last checkpoint, and the other logs say what that can touch:

- Its rows came from the host before it, or for a head from a gateway, and each of those logs them.
  So it can touch only requests that had news since then and are not whole. With none, there is no
  gap, which is why an idle host's loss leaves none.
- If a gateway is in doubt at the same time as a head, requests may be unknown altogether. The gap
  then takes in all of that time.
- Only its gateway knows whether an answer that waited for its key was given out.
"""

import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from ringserve.protocol.usage import Gap
from ringserve.sql import Database
from ringserve.usage.accounting import Request
from ringserve.usage.runs import Run, read_runs
from ringserve.usage.tables import decode_request

SLACK_S = 1.0
"""For error in comparing two nodes' times."""
UNSEEN_S = 5.0
"""How long a run may work before a peer's log names it."""
QUIET_S = 60.0
"""A node that lives writes a checkpoint more often than this."""
NEW_LEDGER = "the ledger was lost, and the logs have not shown that they reach back to its start"
NO_OUTCOMES = "tokens and results were lost with the gateways' memory, before nodes kept logs"
HELD = "a gateway's log is missing, and only it shows whether answers with keys were given out"
RESTORED = "the ledger is a restored backup, and not every gateway has reported since"

Selects = Callable[[bytes, int, Request], bool]
"""Whether a report may count this request of this generation."""


@dataclass(frozen=True)
class Collected:
    """Who has just reported everything."""

    began: float
    ended: float
    answered: Collection[int]
    gateways: Collection[str]
    generations: Collection[int]
    """Those in the journal."""


class _Duty(NamedTuple):
    generation: int
    ring: str
    is_head: bool
    began: float
    ended: float


def make_gap(key: object, cause: str, since: float, until: float) -> Gap:
    name = hashlib.blake2b(repr(key).encode(), digest_size=4).hexdigest()
    return Gap(name, cause, max(0, since), until)


def windows(db: Database) -> list[tuple[float, float]]:
    """The times of requests whose details are the evidence for some gap."""
    runs = read_runs(db).values()
    return [_window(run) for run in runs if not (run.whole or run.log_is_booked)]


def was_under_way(request: Request, since: float, until: float) -> bool:
    return request.unsure_at >= since and request.first_row_between[0] <= until


def last_restart(db: Database) -> float:
    """When the ledger last began empty or as a backup, or 0."""
    sql = "SELECT MAX(until) FROM usage_gaps WHERE cause IN (?, ?)"
    return db.execute(sql, (NEW_LEDGER, RESTORED))[0][0] or 0


class Gaps:
    def __init__(self, db: Database, collected: Collected) -> None:
        self._db = db
        self._collected = collected
        self._now = collected.ended
        self._nodes: defaultdict[tuple[str, str], dict[int, Run]] = defaultdict(dict)
        for number, run in sorted(read_runs(db).items(), key=lambda each: each[1].since):
            self._nodes[run.role, run.host][number] = run
        self._duties: defaultdict[str, list[_Duty]] = defaultdict(list)
        for host, generation, ring, head, began, ended in db.execute("SELECT * FROM usage_duties"):
            ended = math.inf if ended is None else ended
            self._duties[host].append(_Duty(generation, ring, bool(head), began, ended))
        self._gateway_doubts = list(self._find_gateway_doubts())
        self._forgot_until = last_restart(db)

    def touching(
        self, generation: int | None, since: float, until: float, selects: Selects
    ) -> list[Gap]:
        """The gaps of a report on these times."""
        duties = [duty for some in self._duties.values() for duty in some]
        saved_at = min((d.began for d in duties if d.generation == generation), default=0)
        since = max(since, saved_at - SLACK_S)
        found = list(self._lasting(generation))
        hosts = {*self._duties, *(name for role, name in self._nodes if role == "agent")}
        for host in sorted(hosts):
            own = [duty for duty in self._duties[host] if generation in (None, duty.generation)]
            found += self._of_host(host, own, selects)
        found += self._of_held_answers(selects)
        accepted = dict(self._db.execute("SELECT gap, at FROM usage_accepted"))
        gaps: dict[str, Gap] = {}
        for gap in found:
            if gap.requests or (gap.until >= since and gap.since < until):
                # Safeguard: accepting a gap covers no later time
                is_accepted = accepted.get(gap.id, -math.inf) >= min(gap.until, until)
                if gap.id not in gaps or gaps[gap.id].accepted:
                    gaps[gap.id] = replace(gap, accepted=is_accepted)
        return list(gaps.values())

    def _find_gateway_doubts(self) -> Iterator[tuple[float, float]]:
        """The times in which some gateway may have had requests that it has not reported."""
        collected = self._collected
        for name in {*collected.gateways, *(n for role, n in self._nodes if role == "gateway")}:
            runs = self._nodes["gateway", name]
            for number, run in runs.items():
                if not run.whole and number not in collected.answered:
                    later = [each.since for each in runs.values() if each.since > run.seen]
                    yield run.through, min(run.closed_at, *later, run.seen + QUIET_S)
            if name in collected.gateways and not any(n in collected.answered for n in runs):
                yield max((run.through for run in runs.values()), default=0), math.inf

    def _of_held_answers(self, selects: Selects) -> Iterator[Gap]:
        for (role, _), runs in self._nodes.items():
            for number, run in runs.items() if role == "gateway" else ():
                if run.whole or run.log_is_booked or number in self._collected.answered:
                    continue
                later = [each.since for each in runs.values() if each.since > run.seen]
                until = min(run.closed_at, self._now, *later)
                times = [
                    request.first
                    for _, request in self._unsure(run.through - UNSEEN_S, until, selects)
                    if any(claim.held for claim in request.claims)
                ]
                if times:
                    yield make_gap((HELD, number), HELD, min(times), max(times))

    def _doubt_ends(self, since: float, until: float) -> list[float]:
        doubts = self._gateway_doubts
        return [end for start, end in doubts if start <= until + SLACK_S and end >= since]

    def _lasting(self, generation: int | None) -> Iterator[Gap]:
        for host, cause, day, oldest, newest, since, until in self._db.execute(
            "SELECT * FROM usage_gaps ORDER BY until"
        ):
            is_mended = cause in (NEW_LEDGER, RESTORED) and self._has_caught_up(cause, until)
            if not is_mended and (generation is None or oldest <= generation <= newest):
                yield make_gap((host, cause, day, oldest), cause, since, until)

    def _has_caught_up(self, cause: str, started_at: float) -> bool:
        """Gateways' logs name every head, and those name the other hosts, which must answer."""
        heard = {
            node
            for node, runs in self._nodes.items()
            if any(run.through >= started_at for run in runs.values())
        }
        older = any(
            run.had_stages_at < started_at for runs in self._nodes.values() for run in runs.values()
        )
        gateways = {("gateway", name) for name in self._collected.gateways}
        has_gateway = any(role == "gateway" for role, _ in heard)
        # Safeguard: a new ledger trusts only logs that are older than it
        return has_gateway and gateways <= heard and (older or cause == RESTORED)

    def _of_host(self, host: str, duties: list[_Duty], selects: Selects) -> Iterator[Gap]:
        collected = self._collected
        runs = self._nodes["agent", host]
        duty_ends = max((duty.ended for duty in duties), default=-math.inf)
        silent = f"host {host} did not report"
        if not runs:
            if duties:
                began = min(duty.began for duty in duties)
                yield make_gap(host, silent, began, min(duty_ends, self._now))
            return
        began = min(
            (duty.began for duty in duties if duty.is_head and duty.began), default=math.inf
        )
        first_known = min(run.since for run in runs.values())
        # Safeguard: a silent gateway may use a head that the ledger has forgotten
        if began < first_known and math.inf in self._doubt_ends(began, first_known):
            cause = f"a gateway did not report, and may use an earlier agent of host {host}"
            yield make_gap(cause, cause, began, self._now)
        newest_number, newest = list(runs.items())[-1]
        may_run = not newest.whole or self._doubt_ends(newest.seen, self._now)
        # Safeguard: a host in a live ring must answer
        if duty_ends == math.inf and may_run and not any(n in collected.answered for n in runs):
            yield make_gap(newest_number, silent, _window(newest)[0], self._now)
        last_duty_ended = max((duty.ended for duty in self._duties[host]), default=0)
        for number, run in runs.items():
            since, until = _window(run)
            if run.whole or number in collected.answered:
                continue
            # Safeguard: a ledger that forgot does not know which rings a run was in
            anywhere = not run.through or since < self._forgot_until
            anywhere |= run.linked_at > run.through and not run.has_stages
            # Nor does one that missed a brief placement, or whose journal was lost.
            anywhere |= run.linked_at > max(run.through, last_duty_ended)
            if not anywhere and not (duties and (run.has_stages or duty_ends >= since)):
                continue
            lost = f"host {host} lost power or its disk, or came back with an old copy"
            cause = silent if run is newest else lost
            later = [each.since for each in runs.values() if each.since > run.since]
            on_duty_until = max(until, min(duty_ends, self._now, *later))
            may_be_head = anywhere or any(duty.is_head for duty in duties)
            doubts = self._doubt_ends(since, on_duty_until) if may_be_head else []
            # Safeguard: the agent in use is the one that must report
            if run.linked_at >= collected.began:  # Its peer has yet to log what it gave the run.
                yield make_gap(number, cause, since, min(self._now, run.closed_at))
            # Safeguard: a head and a gateway in doubt together may hide any request
            elif doubts or not run.witnessed:
                end = min(max(doubts, default=0), run.closed_at, self._now)
                yield make_gap(number, cause, since, max(on_duty_until, end))
            if not run.has_stages and run.linked_at <= run.through:
                continue  # Nobody gave it work, whatever duties its host has had since.
            touched = [
                request
                for generation, request in self._unsure(since, until, selects)
                # Safeguard: a lost run touches the requests that are not whole
                if anywhere
                or request.lacks_rows()
                or any(_may_hide(duty, generation, request) for duty in duties)
            ]
            if touched:
                times = [time for request in touched for time in request.first_row_between]
                rows = sum(request.most_unknown_rows for request in touched)
                gap = make_gap(number, cause, min(times), max(times))
                yield replace(gap, requests=len(touched), rows=rows)

    def _unsure(
        self, since: float, until: float, selects: Selects
    ) -> Iterator[tuple[int, Request]]:
        """The report's requests that were under way in that time, and are not whole."""
        for key, generation, details in self._db.execute(
            "SELECT request, generation, details FROM usage_requests WHERE unsure_at >= ?", (since,)
        ):
            request = decode_request(details)
            if not was_under_way(request, since, until):
                continue
            if not request.attempts and request.claims and request.claims[0].result != "completed":
                # A head that was cut off may have begun it after its gateway had given it up.
                request.unsure_at = max(request.unsure_at, until)
            if selects(key, generation, request):
                yield generation, request


def _may_hide(duty: _Duty, generation: int, request: Request) -> bool:
    if duty.generation != generation:
        return False
    ran_here = any(attempt.ring == duty.ring for attempt in request.attempts)
    if duty.is_head:
        return ran_here or request.unknown_attempts > 0
    return ran_here and request.stranded_rows > 0


def _window(run: Run) -> tuple[float, float]:
    """When the run may have worked without the ledger knowing."""
    since = run.through or min(run.since, run.closed_at) - UNSEEN_S
    return since - SLACK_S, min(run.seen + UNSEEN_S, run.closed_at + SLACK_S)
