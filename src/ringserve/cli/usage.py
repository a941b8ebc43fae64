"""`ringserve usage`: collect from the nodes, and report rows, tokens and results."""

import argparse
import csv
import sys

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import listed, plain, say, show, show_result, table, when
from ringserve.client import usage
from ringserve.client.control import MAX_REASON_CHARACTERS, Control
from ringserve.client.usage import described
from ringserve.protocol.usage import (
    FEWEST_KEPT,
    Answer,
    Grouping,
    Line,
    Query,
)
from ringserve.system.errors import OptionError, RingserveError
from ringserve.usage.accounting import REPEATED, ROWS, TOKENS, WARMING, summary_columns

STAGE_COLUMNS = ("generation", "ring", "index", "host", "layers", ROWS, REPEATED)
REQUEST_COLUMNS = ("id", "generation", "tenant", "began", "result", ROWS, REPEATED, *TOKENS)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    parser.add_argument(
        "--by",
        nargs="+",
        action="extend",
        metavar="KEY",
        help="what a line is: request, or any of day (UTC), tenant, tier, model, generation and "
        "stage, as in --by tenant,model (default: stage)",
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
    asked = args.request, args.generation, args.model, args.tenant, args.since, args.until
    query = usage.query(" ".join(args.by or ["stage"]), *asked)
    if (args.keep or args.accept) and (query != Query() or (args.keep and args.accept)):
        raise OptionError("--keep and --accept are for the whole ledger, and each goes alone")
    if args.reason and not args.accept:
        raise OptionError("--reason goes with --accept")
    if len(args.reason) > MAX_REASON_CHARACTERS:
        raise OptionError(f"--reason takes {MAX_REASON_CHARACTERS} characters at most")
    control = Control(Client(args.cluster))
    if args.keep:
        control.keep_details(args.keep)
        done = f"The ledger keeps details of the latest {args.keep:,} requests. Totals stay."
        show_result(args.json, {"keep": args.keep}, done)
    elif args.accept:
        names = list(dict.fromkeys(args.accept.replace(",", " ").split())) or [args.accept]
        gaps = control.accept_gaps(names, reason=args.reason)
        accepted = (f"Accepted: {described(gap)}." for gap in gaps)
        show_result(args.json, {"accepted": ",".join(names)}, *accepted)
    else:
        _report(args, query, *control.link.call_ledger(query))


def _report(args: argparse.Namespace, query: Query, lines: list[Line], answer: Answer) -> None:
    gaps = [described(gap) for gap in answer.gaps if not gap.accepted]
    accepted = [described(gap) for gap in answer.gaps if gap.accepted]
    advice = ". ".join(dict.fromkeys(usage.advice(gap) for gap in answer.gaps if not gap.accepted))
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
        for line, row in zip(lines, cells, strict=True):
            is_complete = usage.is_complete(line, answer.gaps)
            writer.writerow([*map(_inert, row), "true" if is_complete else "false"])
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


def _columns(by: tuple[Grouping, ...]) -> tuple[str, ...]:
    if "request" in by:
        return REQUEST_COLUMNS
    keys = [key for key in by if key != "stage"]
    rest = STAGE_COLUMNS if "stage" in by else summary_columns(by)
    return tuple(dict.fromkeys([*keys, *rest]))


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
