"""`ringserve usage`: collect from the nodes, and report rows, tokens and results."""

import argparse
import asyncio
import csv
import re
import sys
import time
from datetime import datetime
from typing import cast, get_args

import msgspec

from ringserve.cli import changes, options
from ringserve.cli.client import PATIENCE_S, Client, NoLoaderError, whoami
from ringserve.cli.terminal import listed, plain, say, show, show_result, table, when
from ringserve.gateway.api.ids import parse_completion_id
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import REDIAL_S, Link
from ringserve.protocol.operator import AcceptGap, Done
from ringserve.protocol.redial import dial_loader
from ringserve.protocol.usage import (
    FEWEST_KEPT,
    Accept,
    Answer,
    Gap,
    Grouping,
    Keep,
    LedgerToOperator,
    Line,
    Lines,
    Query,
    Unanswerable,
)
from ringserve.system.errors import OptionError, RingserveError
from ringserve.usage.accounting import REPEATED, RESULTS, ROWS, TOKENS, WARMING
from ringserve.usage.earlier.exports import CHANGED
from ringserve.usage.search import utc

UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
LATEST_TIME = 1e11
DATE = re.compile(r"[0-9]{4}-?([0-9]{2}-?[0-9]{2}|W[0-9]{2}(-?[0-9])?)([Tt ]|$)")
"""Python takes any character for the `T`, and so would read a date's zone as a time of day."""
MAX_TRIES = 3
STAGE_COLUMNS = ("generation", "ring", "index", "host", "layers", ROWS, REPEATED)
REQUEST_COLUMNS = ("id", "generation", "tenant", "began", "result", ROWS, REPEATED, *TOKENS)
DECODER = msgspec.msgpack.Decoder(LedgerToOperator)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument(
        "--by",
        nargs="+",
        action="extend",
        metavar="KEY",
        help="what a line is: request, or any of day (UTC), tenant, model, generation and stage, "
        "as in --by tenant,model (default: stage)",
    )
    parser.add_argument("--request", metavar="ID", help="only this completion")
    parser.add_argument("--generation", type=int, metavar="N", help="only this generation")
    parser.add_argument("--model", metavar="NAME", help="only this model")
    parser.add_argument("--tenant", metavar="NAME", help="only this tenant")
    parser.add_argument(
        "--since",
        metavar="TIME",
        help="only usage that is dated at or after this: 2027-01-31, 2027-01-31T09:00Z, a Unix "
        "time, or 30s, 15m, 12h or 7d ago. With no zone, a time is local",
    )
    parser.add_argument("--until", metavar="TIME", help="only usage that is dated before this")
    parser.add_argument(
        "--require-complete", action="store_true", help="fail if the report has a gap"
    )
    parser.add_argument(
        "--accept",
        metavar="GAP",
        help="report nothing, and write off this gap, or several with commas between them",
    )
    parser.add_argument("--reason", default="", help="why the gap is accepted, for the history")
    parser.add_argument(
        "--keep",
        type=options.whole_number(FEWEST_KEPT, 10**12),
        metavar="N",
        help="report nothing, and from now on keep details of N requests (at first: 30 million)",
    )
    formats = parser.add_mutually_exclusive_group()
    formats.add_argument("--json", action="store_true", help="print one JSON object")
    formats.add_argument("--csv", action="store_true", help="print CSV")


def run(args: argparse.Namespace) -> None:
    query = _query(args)
    identity = Identity(Cluster(args.cluster), "operator", whoami())
    if (args.keep or args.accept) and (query != Query() or (args.keep and args.accept)):
        raise OptionError("--keep and --accept are for the whole ledger, and each goes alone")
    if args.reason and not args.accept:
        raise OptionError("--reason goes with --accept")
    if args.keep:
        asyncio.run(ask(identity, Keep(args.keep)))
        done = f"The ledger keeps details of the latest {args.keep:,} requests. Totals stay."
        show_result(args.json, {"keep": args.keep}, done)
    elif args.accept:
        _accept(args, identity)
    else:
        _report(args, query, *asyncio.run(ask(identity, query)))


def _accept(args: argparse.Namespace, identity: Identity) -> None:
    """The history is written first, so that no gap is ever accepted without a record."""
    if len(args.reason) > changes.MAX_REASON_CHARACTERS:
        raise OptionError(f"--reason takes {changes.MAX_REASON_CHARACTERS} characters at most")
    _, answer = asyncio.run(ask(identity, Query(("generation",), every_gap=True)))
    known = {gap.id: gap for gap in answer.gaps}
    names = list(dict.fromkeys(args.accept.replace(",", " ").split())) or [args.accept]
    for name in names:
        if name not in known:
            raise RingserveError(
                f"there is no gap {name!r} to accept; `ringserve usage` lists them"
            )
    for gap in (known[name] for name in names if not known[name].accepted):
        record = AcceptGap(gap.id, _described(gap), by=whoami(), reason=args.reason)
        Client(args.cluster).call(record, Done)
        asyncio.run(ask(identity, Accept(gap.id)))
    done = (f"Accepted: {_described(known[name])}." for name in names)
    show_result(args.json, {"accepted": ",".join(names)}, *done)


def _report(args: argparse.Namespace, query: Query, lines: list[Line], answer: Answer) -> None:
    gaps = [_described(gap) for gap in answer.gaps if not gap.accepted]
    accepted = [_described(gap) for gap in answer.gaps if gap.accepted]
    advice = "`ringserve usage --accept GAP` accepts a gap that will not close"
    if any(gap.cause == CHANGED for gap in answer.gaps):
        advice = "Use the earlier export"
    if args.require_complete and gaps:
        raise RingserveError(f"the report may lack rows or tokens: {listed(gaps)}. {advice}")
    if args.json:
        result = {
            "complete": not gaps,
            "gaps": gaps,
            "accepted_gaps": accepted,
            "gap_details": answer.gaps,
            "lines" if query.by[1:] else f"{query.by[0]}s": lines,
        }
        show_result(True, {**result, "since": answer.since, "until": answer.until})
        return
    columns = _columns(query.by)
    if answer.names_models and "stage" in query.by:
        columns += (WARMING,)
    if answer.names_models and "generation" in columns and "model" not in columns:
        columns += ("model",)
    cells = [[line[column] for column in columns] for line in lines]
    if args.csv:
        writer = csv.writer(sys.stdout)
        writer.writerow([*columns, "complete"])
        writer.writerows([*map(_inert, row), "false" if gaps else "true"] for row in cells)
    elif lines:
        rows = [[*map(_readable, columns, row)] for row in cells]
        show(*table([name.upper() for name in columns], rows))
    else:
        show("No usage is recorded for that.")
    for name, counted in ("since", answer.since), ("until", answer.until):
        if counted is not None and counted != getattr(query, name):
            say(f"Counted {name} {when(counted)}: usage that old is kept by the hour.")
    if accepted:
        say(f"Accepted: {listed(accepted)}.")
    if gaps:
        say(f"Incomplete: rows or tokens may be lacking, because {listed(gaps)}. {advice}.")


def _described(gap: Gap) -> str:
    times = f"from {utc(gap.since)} to" if gap.since else "up to"
    return f"{gap.cause} (gap {gap.id}: {times} {utc(gap.until)})"


def _columns(by: tuple[Grouping, ...]) -> tuple[str, ...]:
    if "request" in by:
        return REQUEST_COLUMNS
    keys = [key for key in by if key != "stage"]
    rest = STAGE_COLUMNS if "stage" in by else (ROWS, REPEATED, *TOKENS, *RESULTS)
    return tuple(dict.fromkeys([*keys, *rest]))


def _keys(words: list[str]) -> tuple[Grouping, ...]:
    keys = tuple(dict.fromkeys(" ".join(words).replace(",", " ").split()))
    known = get_args(Grouping)
    if not keys or not set(keys) <= set(known):
        raise OptionError(f"--by takes {', '.join(known)}, not {' '.join(words)!r}")
    if "request" in keys and keys[1:]:
        raise OptionError("--by request goes alone: its lines have a tenant, model and time")
    return cast(tuple[Grouping, ...], keys)


def _query(args: argparse.Namespace) -> Query:
    generation = args.generation
    request = None
    if args.request is not None:
        text = args.request.strip()
        if completion := parse_completion_id(text):
            request = completion.request
            generation = completion.generation if generation is None else generation
        elif re.fullmatch("[0-9a-f]{32}", text):
            request = bytes.fromhex(text)
        else:
            raise OptionError(f"{text!r} is not a completion's id")
    if generation is not None and not 0 <= generation < 2**63:
        raise OptionError(f"{generation} is not a generation")
    now = time.time()
    since, until = (None if t is None else _moment(t, now) for t in (args.since, args.until))
    if since is not None and until is not None and since >= until:
        raise OptionError("--since must be earlier than --until")
    by = _keys(args.by or ["stage"])
    return Query(by, generation, args.tenant, request, since, until, model=args.model)


def _moment(text: str, now: float) -> float:
    try:
        if match := re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) *([smhd])(?: ago)?", text.strip()):
            moment = now - float(match[1]) * UNITS_S[match[2]]
        elif re.fullmatch(r"0|[0-9]{9,}(\.[0-9]+)?", text.strip()):  # Eight digits are a date.
            moment = float(text)
        elif not DATE.match(text.strip()):
            raise ValueError(text)
        else:
            moment = datetime.fromisoformat(text.strip()).timestamp()
    except (ValueError, OverflowError):
        raise OptionError(
            f"{text!r} is not a time; write it as 2027-01-31, 2027-01-31T09:00Z or 12h"
        ) from None
    return min(max(moment, 0), LATEST_TIME)


async def dial_ledger(identity: Identity) -> Link:
    causes: dict[str, None] = {}
    try:
        return await asyncio.wait_for(dial_loader(identity, "usage", causes.setdefault), PATIENCE_S)
    except TimeoutError:
        raise NoLoaderError(f"no loader answers: {'; '.join(causes) or 'it is silent'}") from None


async def ask(identity: Identity, query: Query | Keep | Accept) -> tuple[list[Line], Answer]:
    for _ in range(MAX_TRIES):
        link = await dial_ledger(identity)
        lines: list[Line] = []
        try:
            link.send(query)
            while True:
                reply = await link.receive(DECODER, PATIENCE_S)
                if isinstance(reply, Unanswerable):
                    raise RingserveError(reply.reason)
                if isinstance(reply, Lines):
                    lines += reply.lines
                    continue
                assert isinstance(reply, Answer)
                return lines, reply
        except LinkError as error:
            cause = error
        finally:
            link.abort()
        await asyncio.sleep(REDIAL_S)
    raise RingserveError(f"the ledger gave no answer: {cause}")


def _readable(column: str, cell: int | str) -> str:
    """A generation has no commas, so that it can be pasted into a command."""
    return f"{cell:,}" if isinstance(cell, int) and column != "generation" else str(cell)


def _inert(cell: int | str) -> int | str:
    """Keep a spreadsheet from running a name as a formula, and a terminal from obeying it.

    Both marks of an escape are escaped too, so two names never come out alike.
    """
    if isinstance(cell, int):
        return cell
    is_marked = cell.startswith("'") or cell.lstrip().startswith(("=", "+", "-", "@"))
    return "'" * is_marked + plain(cell.replace("\\", "\\\\"))
