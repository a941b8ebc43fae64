"""An agent whose ring moves."""

from msgspec.structs import replace

from ringserve.proof.plans import ring
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.ring import Heartbeat
from tests.safeguards.rig import MOVED, RING, assignment


def changed(known, tombstones=Tombstones(), **fields):  # noqa: B008
    loads = (replace(known.loads[0], **fields),)
    unsigned = replace(known, loads=loads, tombstones=tombstones, notices=(), seal=None)
    return SIGNER.sign(unsigned)


def draining(agent):
    """Move h3's stage to h7, while the old placement drains."""
    known = assignment("h1 h2 h7", RING, sequence=2)
    load = replace(known.loads[0].load, placements={RING.ring: 1})
    outgoing = {RING.ring: ring(RING.ring, "h1 h2 h3", 12)}
    agent.call("assign", changed(known, load=load, outgoing=outgoing))
    agent.hear(Heartbeat(MOVED, (1, 1), None))
    agent.hear(Heartbeat(MOVED, (1, 2), (1, 1)))
    agent.take(Heartbeat)
