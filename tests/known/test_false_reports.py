"""Stolen credentials of nodes cannot stop a sound loader."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.protocol.signing import Signer
from tests.known.marks import given, known
from tests.loader.world import World, plan


@known("such marks are all that nodes have which missed two rotations")
def test_marks_that_unheard_nodes_forge_halt_no_sound_store():
    world = World("h1 h2 h3 h4", "g1")
    world.load(plan("a"))
    given(world.core.sure)
    for name in "h1", "h2", "h3":
        world[name].mark = replace(world[name].mark, journal=2**53)
    world.signer = Signer(Ed25519PrivateKey.generate(), ended=world.signer.signers)
    world.restart()
    world.run(10)
    assert "halted" not in world.problems()
