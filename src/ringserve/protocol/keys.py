"""The rules for idempotency keys, with no I/O.

- A key's first lookup fixes the birth of its request. So every try has one request id, and a key
  that is used again after it has expired names a new request.
- A key's first binding to a load wins, and settles its request's count of cached tokens.
- A gateway withdraws a question if its request ends before the answer comes. A binding that only
  such questions were given ends with its load. If a lost store brings it back, it can only refuse.
- A store cannot tell a key that it has lost from a new one. So each gateway logs a `Bound` before
  the first token leaves, and sends its whole log after a recovery. Until every gateway that the
  operator named has done so, the store answers only for keys that it knows. A log that was begun
  after the recovery is on a new disk, and does not count. Nor does one with a hole.
- The loader also sends each key to a second gateway, in case the first is lost with the store.
  There may be none, or all may be off at the recovery, so hosts log it too. Copies are signed, so
  a host can make up no key.
"""

import math

from msgspec import Struct
from msgspec.structs import replace

from ringserve.protocol.control import Bind, Bound, KeyPage
from ringserve.protocol.fence import Tombstones

RETENTION_S = 24 * 3600
"""A key is kept for at least this long. After that, it may name a new request."""
PAGE = 1000
"""The most keys in one `KeyPage`."""
MAX_ASKERS = 32
NONE_RETIRED = Tombstones()
NO_SUCH_LOAD = 2**63 - 1


class ForKeyLog(Struct, frozen=True, tag=True):
    """From the loader to a gateway or host."""

    sure: float
    """The time on the store's `SureClock`."""
    copies: list[Bound]
    """Keys under which other gateways are about to answer."""


def birth_at(unix_time: float) -> int:
    """A birth is a Unix time in whole milliseconds, rounded up."""
    return math.ceil(unix_time * 1000)


def after_question(
    held: Bound | None, bind: Bind, unix_time: float, retired: Tombstones = NONE_RETIRED
) -> Bound:
    """What the store is to hold for a key, given what it held before this question."""
    if held and bind.withdraws:
        askers = held.askers and tuple(each for each in held.askers if each != -bind.question)
        return replace(held, askers=askers)
    if held and held.askers == () and retired.covers_generation(held.generation):
        held = None
    # Safeguard: a key's first binding wins
    if held and held.generation:
        if held.askers is None or bind.question in held.askers:
            return held
        askers = (*held.askers, bind.question) if len(held.askers) < MAX_ASKERS else None
        return replace(held, askers=askers)
    if not bind.only_looks:
        load = bind.generation, bind.request, unix_time, bind.load_id
        return Bound(0, bind.input_hash, *load, bind.born, bind.cached, askers=(bind.question,))
    if held and held.born >= bind.born:
        return held
    return Bound(0, b"", 0, bind.request, unix_time, born=max(birth_at(unix_time), bind.born))


def answer_to(bind: Bind, held: Bound) -> Bound:
    if bind.withdraws:
        return Bound(bind.question, b"", 0)
    return replace(held, question=bind.question, askers=None)


def after_return(held: Bound | None, logged: Bound) -> Bound:
    """What the store is to hold for a key that a gateway has logged.

    A key has two bindings only if the first had expired or ended, so the later one holds.
    """
    later = held if held and held.generation and held.at >= logged.at else logged
    return later if later.askers is None else replace(later, askers=None)


def only_refusing(copy: Bound) -> Bound:
    """For a copy that may be forged. A sound one is that little later, and so overrules it."""
    return replace(copy, load_id=NO_SUCH_LOAD, at=math.nextafter(copy.at, 0))


def ends_whole_log(page: KeyPage, recovered_in: int) -> bool:
    """`recovered_in` is the recovery's term. Unlike its time, that follows all earlier ones."""
    return not page.keys and page.begun_in < recovered_in


def is_certain(held: Bound | None, recovered_at: float) -> bool:
    """Whether no gateway's log can overrule this. An old binding may have expired and been made
    again after the copy from which the store was restored."""
    return bool(held and held.generation and held.at > recovered_at - RETENTION_S)


class SureClock:
    """Says which keys have had their day, although the wall clock may be wrong or be set.

    It follows that clock back at once, but forward only once the step has lasted a whole day.
    """

    def __init__(self, now: float, last_sure: float) -> None:
        """`last_sure` is an earlier `read`. The time since then is taken to be none."""
        self._offset = last_sure - now
        self._day_began_at = now
        self._lowest = math.inf

    def read(self, now: float, unix_time: float) -> float:
        """A Unix time that lets no key seem older than it is."""
        offset = unix_time - now
        self._offset = min(self._offset, offset)
        self._lowest = min(self._lowest, offset)
        if now - self._day_began_at > RETENTION_S:
            self._offset = self._lowest
            self._day_began_at = now
            self._lowest = offset
        return now + self._offset
