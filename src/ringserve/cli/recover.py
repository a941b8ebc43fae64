"""`ringserve recover`: start a new journal, which the loader fills from the nodes' memories."""

import argparse
from pathlib import Path

from ringserve.cli import loader, options
from ringserve.cli.terminal import show_result
from ringserve.cluster import Cluster
from ringserve.loader import store


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    options.add_json(parser)
    loader.add_store(parser)
    parser.add_argument("--name", default="loader", help="the loader's name (default: %(default)s)")
    parser.add_argument("--state-dir", type=Path, metavar="DIR", help="the loader's state folder")


def run(args: argparse.Namespace) -> None:
    cluster = Cluster(args.cluster)
    store.create(loader.location(args), cluster.id, lost=True)
    news = "Made an empty journal. Start the loader: it will rebuild the loads from the nodes."
    show_result(args.json, {"cluster_id": cluster.id}, news)
