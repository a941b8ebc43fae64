"""The problems that `status` shows about links, standbys, moves and the store."""

from collections.abc import Iterator

from ringserve.loader import moves
from ringserve.loader.review import Review, cannot_reach, listed
from ringserve.protocol.operator import Problem


def problems(review: Review) -> Iterator[Problem]:
    yield from _failed_dials(review)
    yield from _moves(review)
    yield from _standbys(review)
    if review.fleet.store_weakness:
        yield Problem("store_unsafe", f"PostgreSQL: {review.fleet.store_weakness}")


def _failed_dials(review: Review) -> Iterator[Problem]:
    """One problem for each host. A silent host has a problem of its own."""
    failures: dict[str, list[str]] = {}
    texts: dict[str, str] = {}
    for node in review.fleet.joined():
        for failed in node.unreachable:
            if failed.host in review.fleet.agents:
                failures.setdefault(failed.host, []).append(node.name)
                texts.setdefault(failed.host, cannot_reach(node, failed))
    for host, (_, *others) in failures.items():
        more = f"; nor can {listed('node', others)}" if others else ""
        yield Problem("host_unreachable", texts[host] + more, host)


def _moves(review: Review) -> Iterator[Problem]:
    for ring in review.state.rings():
        if ring.move and ring.move.automatic:
            substitutions = ring.substitutions()
            text = f"{ring.id} is moving {moves.described(substitutions)} ({ring.move.reason})"
            yield Problem("ring_moving", text, next(iter(substitutions)))


def _standbys(review: Review) -> Iterator[Problem]:
    faults = {}
    for checks in review.standby_checks.values():
        for host in review.fleet.silent(sorted(checks.idle)):
            faults[host] = review.why_silent(host)
        faults |= checks.failed_dials | checks.faults
    for host, fault in faults.items():
        if host not in review.state.resting_hosts:
            yield Problem("standby_unfit", f"standby {host} could not take over: {fault}", host)
