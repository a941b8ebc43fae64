"""The states of a session at the head, and the moves between them.

    NEW -> WAITING -> PREFILL -> PREFILLED -> READY <-> DECODING -> CLOSED

That is the usual life. The other states come with a loss or a full cache. A flex session goes
between SPARE and PREFILLED instead of READY and DECODING.
Only `queues.Queues.move` changes a session's state, and it checks `LIFE`.
"""

from enum import IntEnum, auto


class State(IntEnum):
    NEW = auto()
    """Admission has not accepted the session yet."""
    WAITING = auto()
    """The session is queued for prefill, and holds no seat and no block."""
    PREFILL = auto()
    """The session is queued for prefill, and holds blocks for all its tokens."""
    PREFILLED = auto()
    """The session's prefill has all been sent, and its last row will bring a token."""
    READY = auto()
    """The session's newest token waits for a decode step."""
    DECODING = auto()
    """The session's newest token is on its way round."""
    CATCHING_UP = auto()
    """After a loss, the session lacks so few rows that they go ahead of everything."""
    SPARE = auto()
    """The session is flex work that would be `READY` or `CATCHING_UP`. It waits for spare time."""
    NEEDS_BLOCK = auto()
    """The session has filled its last block, and none is free yet."""
    PREEMPTED = auto()
    """The session gives up its blocks as soon as none of its rows is in flight."""
    RESTING = auto()
    """The session is too far ahead of its request's other choices. It holds no seat or block."""
    CLOSED = auto()
    """The session has ended. It holds its blocks until none of its rows is in flight."""


_S = State
_STOPPED = {_S.PREEMPTED, _S.CLOSED}
_REWOUND = {_S.PREFILL, _S.CATCHING_UP, _S.SPARE, _S.NEEDS_BLOCK}
_HAS_TOKEN = {_S.READY, _S.NEEDS_BLOCK}

LIFE: dict[State, set[State]] = {
    _S.NEW: {_S.WAITING},
    _S.WAITING: {_S.PREFILL, _S.RESTING, _S.CLOSED},
    _S.PREFILL: {_S.PREFILLED, _S.CATCHING_UP, _S.SPARE} | _STOPPED,
    _S.PREFILLED: _HAS_TOKEN | _REWOUND | _STOPPED,
    _S.READY: {_S.DECODING, _S.CATCHING_UP} | _STOPPED,
    _S.DECODING: _HAS_TOKEN | _REWOUND | _STOPPED,
    _S.CATCHING_UP: {_S.DECODING} | _REWOUND | _STOPPED,
    _S.SPARE: {_S.PREFILLED} | _REWOUND | _STOPPED,
    _S.NEEDS_BLOCK: {_S.READY} | _REWOUND | _STOPPED,
    _S.PREEMPTED: {_S.WAITING, _S.RESTING, _S.CLOSED},
    _S.RESTING: {_S.WAITING, _S.CLOSED},
    _S.CLOSED: set(),
}
"""The states that may follow each one."""

# Each use of an enumeration's member costs as much as three calls, and these are for every token.
PREFILLED, READY, PREEMPTED, CLOSED = _S.PREFILLED, _S.READY, _S.PREEMPTED, _S.CLOSED

AWAITS_PREFILL = frozenset({_S.WAITING, _S.PREFILL})
STREAMING = frozenset({_S.READY, _S.DECODING, _S.CATCHING_UP, _S.NEEDS_BLOCK})
"""The microbatches have a seat for each session in these states."""
