"""The rules for idempotency keys, with no I/O.

- A key's first lookup fixes the birth of its request. So every try has one request id, and a key
  that is used again after it has expired names a new request.
- A key's first binding to a load wins, and settles its request's count of cached tokens.
- A gateway withdraws a question if its request ends before the answer comes. A binding whose
  questions were all withdrawn ends with its load.
- Keys expire by the *key clock*, which counts the seconds for which some loader has led. So no
  wrong wall clock can shorten a key's day.
- After `recover`, a key that was lost looks like a new one. So the store is *in doubt* for a day,
  unless an operator waives that, and refuses every key that it does not know.
"""

import math
from collections.abc import Iterable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.fence import Tombstones

RETENTION_S = 24 * 3600
"""A key is kept for at least this long. After that, it may name a new request."""
MAX_ASKERS = 32
NONE_RETIRED = Tombstones()
IN_DOUBT = "the store may have lost idempotency keys, so it refuses unknown ones for up to a day"


class Key(Struct, frozen=True, array_like=True, gc=False):
    """What the store holds for one key. `Bound` describes the fields that it shares."""

    request: bytes
    input_hash: bytes
    generation: int
    at: float
    load_id: int = 0
    born: int = 0
    cached: int | None = None
    askers: tuple[int, ...] | None = None
    """The questions that were given this binding and not withdrawn. None if there may be others."""
    clock: float = 0
    """The key clock when its day began."""


class Facts(Struct, frozen=True):
    """What the leading loader's journal says, as far as keys depend on it."""

    unix_time: float
    retired: Tombstones = NONE_RETIRED
    recovered_at: float = 0
    """The Unix time of the last recovery."""
    is_waived: bool = False
    """An operator has ended the doubt since then."""
    is_sure: bool = True
    """No question is answered while the loader is halted, or is still checking its store."""


class Batch(Struct, array_like=True, tag=1):
    """One record of the log's stream of keys. The tag is the number of its format.

    Each record repeats the state that is not of any one key, so earlier records can be released.
    """

    clock: float = 0
    recovered_at: float = 0
    doubt_until: float = 0
    """On the key clock."""
    keys: list[Key] = []
    """Those that have changed."""

    def following(self, clock: float, facts: Facts) -> "Batch":
        """The next batch, with no keys yet."""
        is_new_recovery = facts.recovered_at != self.recovered_at
        doubt_until = clock + RETENTION_S if is_new_recovery else self.doubt_until
        return Batch(clock, facts.recovered_at, 0 if facts.is_waived else doubt_until)

    @property
    def doubt_s(self) -> float:
        """For how much longer unknown keys are refused."""
        return max(0, self.doubt_until - self.clock)

    def answer(
        self, binds: Iterable[Bind], stored: Mapping[bytes, Key], facts: Facts
    ) -> list[Bound]:
        """Add the keys that these questions change. Send no answer until the batch is confirmed."""
        # A store in doubt may have lost an asker, so it frees no key.
        retired = NONE_RETIRED if self.doubt_s else facts.retired
        changed: dict[bytes, Key] = {}
        answers = []
        for bind in binds:
            held = changed.get(bind.request) or stored.get(bind.request)
            if held and held.clock < self.clock - RETENTION_S:
                held = None
            if self.doubt_s and not self._is_certain(held):
                answers.append(refusal(bind, IN_DOUBT))
                continue
            key = after_question(held, bind, facts.unix_time, retired, self.clock)
            if key is not held:
                changed[bind.request] = key
            answers.append(answer_to(bind, key))
        self.keys += changed.values()
        return answers

    def _is_certain(self, held: Key | None) -> bool:
        """Whether the binding is recent enough that no lost record can have replaced it."""
        return bool(held and held.generation and held.at > self.recovered_at - RETENTION_S)


def birth_at(unix_time: float) -> int:
    """A birth is a Unix time in whole milliseconds, rounded up."""
    return math.ceil(unix_time * 1000)


def after_question(
    held: Key | None,
    bind: Bind,
    unix_time: float,
    retired: Tombstones = NONE_RETIRED,
    clock: float = 0,
) -> Key:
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
        load = bind.generation, unix_time, bind.load_id, bind.born, bind.cached
        return Key(bind.request, bind.input_hash, *load, (bind.question,), clock)
    if held and held.born >= bind.born:
        return held
    born = max(birth_at(unix_time), bind.born)
    return Key(bind.request, b"", 0, unix_time, born=born, clock=clock)


def answer_to(bind: Bind, key: Key) -> Bound:
    if bind.withdraws:
        return Bound(bind.question, b"", 0)
    load = key.generation, key.request, key.at, key.load_id
    return Bound(bind.question, key.input_hash, *load, key.born, key.cached)


def refusal(bind: Bind, why: str) -> Bound:
    return Bound(bind.question, b"", 0, refusal=why)
