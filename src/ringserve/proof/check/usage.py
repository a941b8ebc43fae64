"""Promise 5: each layer's rows, counted again from what the clients sent and got.

A request that was answered ran at least the rows that its answer needs, less the cached ones. No
request ran more than its whole prompt and answer, in any generation that it could have reached.
The two bounds meet for a request with nothing cached, and for one that had a single attempt.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise, product

from ringserve.proof.check.facts import DISK_LOSSES, Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Exchange, UsageReport
from ringserve.proof.oracle import bodies_alone, max_tokens
from ringserve.protocol.plan.schema import Ring

REPORTED_S = 60
"""A request's rows are taken to be in the ledger this long after its end."""


@dataclass(frozen=True)
class _Share:
    """Bounds on the rows that one request added to one generation."""

    request: list[Exchange]
    least: int
    most: int
    most_in_one_attempt: int


def check(facts: Facts, verdict: Verdict) -> None:
    for exchange in facts.exchanges:
        counts = [chunk.tokens for chunk in exchange.chunks if chunk.tokens]
        if any(a[0] != b[0] or a[2] > b[2] for a, b in pairwise(counts)):
            why = "the prompt count changed, or the completion count fell"
            verdict.convict(5, "running count falls", why, exchange)
    reports = facts.all(UsageReport)
    shares = {number: _shares(facts, number) for number in facts.models} if reports else {}
    for report in reports:
        for generation, among in shares.items():
            _check_report(facts, verdict, report, generation, among)
    totals = [report for report in reports if report.completion is None and report.complete]
    for earlier, later in pairwise(totals):
        for generation in shares if earlier.ended_at < later.at else ():
            before = rows_by_layer(earlier, generation)
            after = rows_by_layer(later, generation)
            if fallen := [layer for layer, rows in before.items() if after.get(layer, 0) < rows]:
                why = f"generation {generation} lost rows of layer {fallen[0]}"
                verdict.convict(5, "count falls", why, earlier, later)


def rows_by_layer(report: UsageReport, generation: int) -> dict[int, int]:
    rows: dict[int, int] = {}
    for stage in report.stages:
        if stage.generation == generation:
            first, _, last = stage.layers.partition("-")
            for layer in range(int(first), int(last or first) + 1):
                rows[layer] = rows.get(layer, 0) + stage.rows
    return rows


def _check_report(
    facts: Facts, verdict: Verdict, report: UsageReport, generation: int, shares: list[_Share]
) -> None:
    skew_s = facts.slack.skew_s
    if report.completion:
        shares = [s for s in shares if any(e.completion == report.completion for e in s.request)]
    shares = [share for share in shares if share.request[0].at < report.ended_at + skew_s]
    ended = [s for s in shares if max(e.ended_at for e in s.request) + skew_s < report.at]
    if not report.complete:
        ended = _on_some_disk(facts, report, generation, ended) if _at_rest(facts, report) else []
    least = sum(share.least for share in ended)
    repeats = any(each.repeated_rows for each in report.stages if each.generation == generation)
    most = sum(share.most if repeats else share.most_in_one_attempt for share in shares)
    rows = rows_by_layer(report, generation)
    load = facts.first_load.get(generation)
    layers = load.rings[0].stages[-1].last_layer + 1 if load and load.rings else 1
    if shares:
        verdict.evidence[5]["exact counts" if least == most else "bounded counts"] += 1
    for layer in sorted({*range(layers), *rows}):
        if not least <= (counted := rows.get(layer, 0)) <= most:
            why = (
                f"generation {generation} shows {counted} rows for layer {layer}, "
                f"but the clients' records give {least} to {most}"
            )
            requests = shares[0].request if report.completion and shares else []
            rule = "rows missing" if counted < least else "rows counted twice"
            verdict.convict(5, rule, why, *requests, report)
            return


def _at_rest(facts: Facts, report: UsageReport) -> bool:
    """True if the cluster had settled, and had no fault from then until the report ended."""
    settled = [each.at for each in facts.settlements if each.at <= report.at]
    return bool(settled) and not any(
        fault.at < report.ended_at and fault.ended_at > settled[-1] for fault in facts.faults
    )


def _on_some_disk(
    facts: Facts, report: UsageReport, generation: int, shares: list[_Share]
) -> list[_Share]:
    """The requests whose rows even a report that may lack some must have.

    Every host of a ring records a delivered token's rows, so only the loss of all their disks, or
    of the ledger's, can lose them. A disk counts only if it was lost after the request began, and
    before a complete report had collected its rows. Any ring counts if the history does not say
    which ones the request was on.
    """
    load = facts.first_load.get(generation)
    losses = [fault for fault in facts.faults if fault.kind in DISK_LOSSES]
    listed = list(_listed_hosts(facts, generation, load.rings if load else ()))
    skew_s = facts.slack.skew_s
    collections = [each for each in facts.all(UsageReport) if each.complete]

    def kept(share: _Share) -> bool:
        start = share.request[0].at
        end = share.request[-1].ended_at
        later = (each.ended_at + skew_s for each in collections if each.at > end + skew_s)
        safe_at = min([end + REPORTED_S, *later])
        lost = {fault.name for fault in losses if start - skew_s < fault.at < safe_at}
        rings = [(ring.name, set(ring.hosts)) for ring in load.rings] if load else []
        rings += [(name, on) for since, until, name, on in listed if since <= end and start < until]
        used = {name for exchange in share.request for name in exchange.rings}
        everywhere = any(lost >= hosts for name, hosts in rings if name in used or not used)
        return not everywhere and not facts.store_lost(start, report.ended_at)

    return [share for share in shares if kept(share)]


def _listed_hosts(
    facts: Facts, generation: int, rings: Sequence[Ring]
) -> Iterator[tuple[float, float, str, set[str]]]:
    """Each span in which a ring had all its stages, its name, and the hosts that they were on."""
    lists = [each for each in facts.lists if each.hosts is None]
    for (listing, later), ring in product(pairwise(lists), rings):
        own = [s for s in listing.stages if (s.generation, s.ring) == (generation, ring.name)]
        if len({stage.index for stage in own}) == len(ring.stages):
            yield listing.at, later.at, ring.name, {stage.host for stage in own}


def _shares(facts: Facts, generation: int) -> list[_Share]:
    load = facts.first_load.get(generation)
    born_at = load.at - facts.slack.skew_s if load else 0
    stopped_at = facts.stopped_at(generation)
    retirement = facts.retirement(generation)
    shares = []
    for request in _by_body(facts.requests):
        own = [each for each in request if each.generation == generation and each.chunks]
        start = request[0].at
        end = max(each.ended_at for each in request)
        # A paused gateway may pass a request on long after its client has left.
        if not own and (start > stopped_at or end + 60 < born_at):
            continue
        late = not own and retirement and start > facts.retired_at(generation)
        if late and not any(retirement and facts.missed(retirement, each) for each in request):
            continue
        if not own and end < born_at and request[-1].outcome in ("complete", "refused", "error"):
            continue
        body = (own or request)[0].body
        prompt = facts.oracle.prompt_tokens(facts.models[generation], body)
        choices = len(bodies_alone(body))
        whole = next((e.tokens for e in own if e.outcome == "complete" and e.tokens), None)
        most = prompt + (whole[2] if whole else choices * max_tokens(body)) - choices
        least = max((_rows_shown(exchange) for exchange in own), default=0)
        calm = whole and len(request) == 1 and not facts.faults_during(start, end)
        shares.append(_Share(request, least, most, least if calm else most))
    return shares


def _by_body(requests: list[list[Exchange]]) -> Iterator[list[Exchange]]:
    """Split requests by body. A reused key with another body is refused, but may have run first."""
    for request in requests:
        yield [each for each in request if each.body == request[0].body]
        yield from ([each] for each in request if each.body != request[0].body)


def _rows_shown(exchange: Exchange) -> int:
    """The rows that must have run for the client to get what it got."""
    if exchange.tokens:
        prompt, cached, completion = exchange.tokens
        last_tokens = min(completion, len(bodies_alone(exchange.body)))  # These have no rows.
        uncached = 1 if cached is None else prompt - cached
        return uncached + completion - last_tokens if completion else 0
    return sum(1 for chunk in exchange.chunks if chunk.text)
