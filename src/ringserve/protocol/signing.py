"""What only a loader can say, in a form that any node may carry.

Nodes pass news on: retirements to each other, and marks and assignments to a loader whose store may
be old or lost. A host's credential must not be enough to invent such news, so the loader signs it.

- Each assignment has a `Seal`. A loader believes what is under the seal, and not the rest.
- Each `Mark` is signed, or one host could halt the loader.
- Each tombstone has a `Notice`, which a refusal carries. With none, "retired" stops nothing.
- Each share of a model has a `Grant`. With none, a node gets no weights from any other.
- A node takes the loader's keys from its assignment, which came over a link to the loader itself.

Signed news is true for ever, and merges in any order, so replaying it gains nothing. A key that a
rotation has ended may have leaked, so its news can only retire or halt: see `loader.journal.marks`.
"""

import zlib
from dataclasses import dataclass
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from ringserve.protocol.control import Assignment, Seal
from ringserve.protocol.fence import Move, Notice, Refused, RingId, Tombstones
from ringserve.protocol.marks import Mark
from ringserve.protocol.weights import Grant

# The key also signs TLS handshakes, whose texts begin with 64 spaces.
SEAL = b"ringserve assignment 2\0"
MARK = b"ringserve head\0"
NOTICE = b"ringserve tombstone\0"
GRANT = b"ringserve weights\0"
NOTICES_CACHED = 4096
GRANTS_CACHED = 8192
_SEALED = msgspec.msgpack.Decoder(Assignment | bytes)
PLAIN_SEAL_BYTES = 6 << 20
NUMBER_LIMIT = 2**62
"""A recovery moves past the numbers that it believes, and the store must still hold the result."""


@dataclass(frozen=True, eq=False)
class Signer:
    key: Ed25519PrivateKey
    others: tuple[bytes, ...] = ()
    """The loader's other public key while a rotation is under way."""
    earlier: tuple[bytes, ...] = ()
    """The public keys that rotations have ended, oldest first. No node is told to trust them."""

    @property
    def signers(self) -> tuple[bytes, ...]:
        return tuple(dict.fromkeys((self.key.public_key().public_bytes_raw(), *self.others)))

    def believing_since(self, keys: tuple[bytes, ...]) -> "Signer":
        """One that also believes the earlier keys from the oldest of these on, or else all."""
        first = next((i for i, key in enumerate(self.earlier + self.signers) if key in keys), 0)
        since = self.earlier[first:]
        return Signer(self.key, self.others + since) if since else self

    def sign(self, assignment: Assignment) -> Assignment:
        # The bytes travel too, since another release would not encode the same ones again.
        body = msgspec.msgpack.encode(assignment, order="deterministic")
        if len(body) > PLAIN_SEAL_BYTES:  # Or the largest plans would not fit a message twice.
            body = msgspec.msgpack.encode(zlib.compress(body, 1))
        tombstones = assignment.tombstones
        notices = [*self.notices(tombstones.generations)]
        notices += (_notice(self, at, at, ring) for at, ring in sorted(tombstones.rings))
        for move in sorted(tombstones.moves):
            notices.append(_notice(self, move.generation, move.generation, move.ring, move))
        seal = Seal(body, self.key.sign(SEAL + body))
        return replace(assignment, signers=self.signers, notices=tuple(notices), seal=seal)

    def notices(self, generations: tuple[tuple[int, int], ...]) -> tuple[Notice, ...]:
        return tuple(_notice(self, first, last, None) for first, last in generations)

    def mark(self, mark: Mark) -> Mark:
        return replace(mark, signature=self.key.sign(_mark_wording(mark)))

    def has_signed(self, mark: Mark) -> bool:
        return _signed(self.signers, mark.signature, _mark_wording(mark))

    def grant(self, role: str, name: str, inventory: str, layers: frozenset[int]) -> Grant:
        unsigned = Grant(inventory, layers)
        return replace(unsigned, signature=_grant_signature(self, role, name, unsigned))

    def _unsealed(self, seal: Seal) -> Assignment | None:
        if _signed(self.signers, seal.signature, SEAL + seal.body):
            sealed: Assignment | bytes = _SEALED.decode(seal.body)
            if isinstance(sealed, bytes):
                return msgspec.msgpack.decode(zlib.decompress(sealed), type=Assignment)
            return sealed
        return None

    def believed(self, known: Assignment) -> Assignment | None:
        """As much of a node's memory as a loader has signed."""
        signers = self.signers
        # A node that was converted from an early release has notices, but no seal.
        blank = Assignment(0, 0, 0, (), Tombstones(), {}) if known.notices else None
        sealed = self._unsealed(known.seal) if known.seal else blank
        if sealed is None:
            return None
        if max(sealed.term, sealed.sequence, sealed.highest_generation) >= NUMBER_LIMIT:
            return None
        tombstones = sealed.tombstones
        for notice in known.notices:
            if not tombstones.includes(notice):
                if not _genuine(signers, notice):
                    break  # Or a long list of forgeries would hold the loader up.
                tombstones = tombstones.merge(notice.tombstones)
        return replace(sealed, tombstones=tombstones)


def refusal(known: Assignment | None, ring: RingId) -> Refused:
    """What a node answers to a message about a ring that it does not hold."""
    if not known or not known.tombstones.covers(ring):
        return Refused(ring)
    return Refused(ring, notice=next((each for each in known.notices if each.covers(ring)), None))


def convinced(known: Assignment, refused: Refused) -> Assignment | None:
    """What a node knows after a refusal, if that proves the ring retired."""
    notice = refused.notice
    # Safeguard: only a signed notice stops a ring
    if notice and notice.covers(refused.ring) and _genuine(known.signers, notice):
        tombstones = known.tombstones.merge(notice.tombstones)
        return replace(known, tombstones=tombstones, notices=(*known.notices, notice))
    return None


def with_notices(known: Assignment, notices: tuple[Notice, ...]) -> Assignment | None:
    """What a node knows after notices from the loader itself, if any is news."""
    news = tuple(notice for notice in notices if not known.tombstones.includes(notice))
    tombstones = known.tombstones
    for notice in news:
        tombstones = tombstones.merge(notice.tombstones)
    return replace(known, tombstones=tombstones, notices=known.notices + news) if news else None


def following(known: Assignment | None, assignment: Assignment) -> Assignment:
    """What a node knows after an assignment: that, and every tombstone from before."""
    if known is None:
        return assignment
    kept = (notice for notice in known.notices if not assignment.tombstones.includes(notice))
    tombstones = assignment.tombstones.merge(known.tombstones)
    return replace(assignment, tombstones=tombstones, notices=(*assignment.notices, *kept))


@lru_cache(NOTICES_CACHED)
def _notice(
    signer: Signer, first: int, last: int, ring: str | None, move: Move | None = None
) -> Notice:
    unsigned = Notice(first, last, ring, b"", move)
    return replace(unsigned, signature=signer.key.sign(_wording(unsigned)))


@lru_cache(GRANTS_CACHED)
def _grant_signature(signer: Signer, role: str, name: str, grant: Grant) -> bytes:
    return signer.key.sign(_grant_wording(role, name, grant))


def is_granted(signers: tuple[bytes, ...], role: str, name: str, grant: Grant) -> bool:
    return _signed(signers, grant.signature, _grant_wording(role, name, grant))


def _grant_wording(role: str, name: str, grant: Grant) -> bytes:
    return GRANT + msgspec.msgpack.encode((role, name, grant.inventory, sorted(grant.layers)))


def _genuine(signers: tuple[bytes, ...], notice: Notice) -> bool:
    return _signed(signers, notice.signature, _wording(notice))


def _wording(notice: Notice) -> bytes:
    move = (notice.move,) if notice.move else ()
    return NOTICE + msgspec.msgpack.encode((notice.first, notice.last, notice.ring, *move))


def _mark_wording(mark: Mark) -> bytes:
    return MARK + msgspec.msgpack.encode((mark.term, mark.index))


def _signed(signers: tuple[bytes, ...], signature: bytes, text: bytes) -> bool:
    for signer in signers:
        try:
            Ed25519PublicKey.from_public_bytes(signer).verify(signature, text)
        except (InvalidSignature, ValueError):
            continue
        return True
    return False
