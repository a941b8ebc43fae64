"""`ringserve agent`: run one host's agent.

SIGTERM stops it and all its processes. SIGUSR1 stops it alone, and leaves its stages to the next.
"""

import argparse
import gc
import sys
from functools import partial

from ringserve.cli import options
from ringserve.host.agent import shell
from ringserve.host.agent.children import Children
from ringserve.host.keeper import handover
from ringserve.host.keeper.process import Keeper
from ringserve.migrate.node import upgrading
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity, split_address
from ringserve.protocol.link import advertised, bind
from ringserve.protocol.node import raise_file_limit, run_node
from ringserve.system.linux import Descriptor, open_pidfd, take_short_time_slices
from ringserve.weights.courier import Courier

SWITCH_INTERVAL_S = 0.0005
"""How long a thread that carries rows may wait for the event loop to yield the interpreter."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_node(parser, listen="127.0.0.1:7401")
    options.add_model_root(parser)
    # For `up`, which nothing may outlive.
    parser.add_argument("--launcher", type=int, help=argparse.SUPPRESS)


def run(args: argparse.Namespace) -> None:
    if args.advertise:
        split_address(args.advertise)  # Or only the logs of its neighbours would show the slip.
    identity = Identity(Cluster(args.cluster), "agent", args.name)
    state_dir = options.state_dir(args, "agent")
    raise_file_limit()
    take_short_time_slices()
    listener = bind(args.listen)
    where = handover.address(identity.cluster.id, identity.name)
    signature = handover.signature(state_dir)
    inherited = handover.take_over(where, signature)
    launcher = Descriptor(open_pidfd(args.launcher)) if args.launcher else None
    keeper = Keeper(handover.bind(where), signature, launcher)
    children = Children(keeper, keeper.fork(inherited))
    identity.cluster.tls("agent", server=True)  # A missing credential fails here, by name.
    address = advertised(listener, args.advertise)
    courier = Courier(identity, state_dir, args.model_root, args.old_weights_gb)
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    gc.freeze()
    gc.set_threshold(20_000)  # A collection holds up every step of this host.
    given = identity, listener, address, state_dir, courier, children, inherited
    run_node(identity, upgrading(identity, state_dir, partial(shell.run, *given)))
