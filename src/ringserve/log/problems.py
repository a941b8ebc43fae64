"""What `status` says of a lone store."""

from collections.abc import Iterator

from ringserve.log.holders import LOADER
from ringserve.log.lead import Lead
from ringserve.log.peers import Peers
from ringserve.log.start import Start
from ringserve.protocol.operator import Problem

MEND = "start them, or `forget` those whose disks are destroyed"
ANY_NODE = "any node"
NO_HOLDER = Problem(
    "copies_away",
    "nothing is confirmed until a node has a copy of the log; start an agent or a gateway, with "
    "room for it in its state folder",
)


def of_start(start: Start) -> Iterator[Problem]:
    if start.witnesses and set(start.awaited) & set(start.witnesses):
        text = (
            f"no copy in reach has a confirmed record that {', '.join(start.witnesses)} knows of; "
            "start the other nodes, or run `ringserve recover` if their copies are destroyed"
        )
    elif start.awaited == (LOADER,):
        text = (
            "the loader's disk has no log, and no node has shown a copy; start the nodes, run "
            "`ringserve init` for a new cluster, or `ringserve recover` if every copy is destroyed"
        )
    elif start.awaited and start.has_backup:
        text = (
            f"the loader has a backup, and waits for the log's copies on "
            f"{', '.join(start.awaited)}; start every node, or run `ringserve recover` if most "
            "copies are destroyed"
        )
    elif start.awaited:
        text = f"the loader waits for the log's copies on {', '.join(start.awaited)}; {MEND}"
    else:
        return
    yield Problem("awaiting_copies", text)


def of_lead(lead: Lead, peers: Peers, now: float) -> Iterator[Problem]:
    if away := lead.away(now):
        why = "".join(f" ({peers[n].failure})" for n in away if n in peers and peers[n].failure)
        text = f"nothing is confirmed without the log's copies on {', '.join(away)}{why}; {MEND}"
        yield Problem("copies_away", text)
