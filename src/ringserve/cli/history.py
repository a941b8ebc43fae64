"""`ringserve history`: every load, and who changed what, when and why."""

import argparse

from msgspec.structs import asdict

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import show_result, table, when
from ringserve.client.control import Control

ONLY_IN_STATUS = ("progress", "step_s", "row_s")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    history = Control(Client(args.cluster)).history()
    loads = table(
        ("GENERATION", "STATE", "SAVED", "NAME", "MODEL", "OUTCOME"),
        (
            (row.generation, row.state, when(row.saved_at), row.name, row.model, row.outcome)
            for row in history.loads
        ),
    )
    events = table(
        ("WHEN", "WHO", "DID", "GENERATION", "DETAIL", "WHY"),
        (
            (when(row.at), row.by, row.action, row.generation or "", row.detail, row.reason)
            for row in history.events
        ),
    )
    lines = [*loads, "", *events] if events else loads or ["nothing has been loaded yet"]
    rows = [{k: v for k, v in asdict(r).items() if k not in ONLY_IN_STATUS} for r in history.loads]
    show_result(args.json, {"loads": rows, "events": history.events}, *lines)
