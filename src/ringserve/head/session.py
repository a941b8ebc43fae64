"""One attempt at a request, as the head holds it."""

import struct
from array import array

from msgspec import msgpack

from ringserve.answer import Ending
from ringserve.protocol.ring import Lane
from ringserve.protocol.sessions import Open
from ringserve.rows import PROBE, tenant_id

_CONSTANT = struct.Struct("<16sQQQffI")
"""The leading fields of `rows.ENTRY`, which are the same for all of a session's rows."""


class Session:
    def __init__(self, gateway: int, request: Open, now: float) -> None:
        self.gateway = gateway
        self.id = request.session
        self.tenant = request.tenant
        self.options = request.options
        # Safeguard: a block's key has its tenant
        self.cache_root = b"t" + msgpack.encode((request.tenant, request.options.cache_salt))
        self.flags = 0 if request.purpose == "client" else PROBE
        """Those of every row."""
        self.replay = request.generated > 0
        self.opened_at = now
        self.ending = Ending(request.options, request.generated, request.text)
        self.tokens = array("I", request.tokens)
        """The prompt, and each token as it is generated."""
        self.prompt_rows = len(self.tokens)
        self.cached = 0
        """Rows found in the cache. Until the session starts, an estimate."""
        self.sent = 0
        """Positions below this are cached, or have been put in a batch."""
        self.returned = 0
        """Positions below this are in the cache of every stage."""
        self.blocks: list[int] = []
        self.shared_blocks = 0
        """How many of `blocks`, from the first, other sessions can find."""
        self.spare_blocks = 0
        """Blocks set aside for the answer to grow into."""
        self.seat = -1
        self.entry_prefix = b""
        self.closed = False
        self.lane = Lane.EXPRESS
        """Where its rows in flight are. Lanes overtake each other, so they are never in both."""
        self.token_due = 0.0
        """When the next token must be back, for the answer to meet the plan's aims so far."""
        self.passed_over_s = 0.0
        """How long its newest token has waited for a car, as far as ticks have seen."""
        self.rank = 0.0
        """Its place among waiting prompts: `token_due`, less the time that its rows take."""
        self.late_rank = 0.0
        """Where it steps back to, once it cannot meet `token_due`."""
        self.late = False
        self._request = request.request

    @property
    def started(self) -> bool:
        return self.seat >= 0

    @property
    def unsent_prompt_rows(self) -> int:
        return max(0, self.prompt_rows - max(self.sent, self.cached))

    def take_seat(self, seat: int) -> None:
        options = self.options
        self.seat = seat
        self.entry_prefix = _CONSTANT.pack(
            self._request,
            self.id,
            tenant_id(self.tenant),
            options.seed,
            options.temperature,
            options.top_p,
            seat,
        )
