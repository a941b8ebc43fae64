"""Packs the access logs or the bills, for `verdicts` to join with the clients' records."""

import argparse
import csv
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from bench.fleet.records import pack_table, short_id
from ringserve.gateway.explain.access_log import FILE_NAME
from ringserve.gateway.explain.account import PHASES

BILLED = "rows", "prompt_tokens", "cached_tokens", "completion_tokens"


def accesses(state: Path) -> Iterator[dict]:
    """Each phase is in milliseconds."""
    for path in state.glob(f"*/{FILE_NAME}*"):
        for line in map(msgspec.json.decode, path.read_bytes().rpartition(b"\n")[0].splitlines()):
            if line["ring"]:
                row = {name: line[name] for name in ("ring", "attempts")}
                row["id"] = short_id(line["id"])
                yield row | {phase: round(1e3 * line[f"{phase}_s"]) for phase in PHASES}


def bills() -> Iterator[dict]:
    for line in csv.DictReader(sys.stdin):
        row = {"id": short_id(line["id"]), "result": sys.intern(line["result"])}
        yield row | {name: int(line[name]) for name in BILLED}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("--access", type=Path, metavar="STATE", help="a gateways' machine's folder")
    what.add_argument("--bills", action="store_true", help="read `usage --by request --csv`")
    args = parser.parse_args()
    rows = list(bills() if args.bills else accesses(args.access))
    print(f"{len(rows)} lines in {args.file.write_bytes(pack_table(rows))} bytes")


if __name__ == "__main__":
    main()
