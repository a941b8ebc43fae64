"""`ringserve agent`: run one host's agent."""

import argparse
import sys

from ringserve.agent import shell
from ringserve.cli import options
from ringserve.cluster import Cluster
from ringserve.node import raise_file_limit, run_node
from ringserve.protocol.handshake import Identity, split_address
from ringserve.protocol.link import advertised, bind
from ringserve.stage import spawner
from ringserve.stage.linux import take_short_time_slices

SWITCH_INTERVAL_S = 0.0005
"""How long a thread that carries rows may wait for the event loop to yield the interpreter."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_node(parser, listen="127.0.0.1:7401")
    options.add_model_root(parser)


def run(args: argparse.Namespace) -> None:
    if args.advertise:
        split_address(args.advertise)  # Or only the logs of its neighbours would show the slip.
    identity = Identity(Cluster(args.cluster), "agent", args.name)
    state_dir = options.state_dir(args, "agent")
    raise_file_limit()
    take_short_time_slices()
    stages = spawner.start()
    identity.cluster.tls("agent", server=True)  # A missing credential fails here, by name.
    listener = bind(args.listen)
    address = advertised(listener, args.advertise)
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    run_node(
        identity,
        lambda stop: shell.run(
            identity, listener, address, state_dir, args.model_root, stages, stop
        ),
    )
