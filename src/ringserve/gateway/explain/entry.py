"""A request that has ended, and its line in the access log."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime

from ringserve.gateway.explain.account import PHASES, Account

MAX_TEXT = 200
"""What a caller has chosen, such as its own id for the request, is cut to this many bytes."""
_TRACEPARENT = re.compile(rb"[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}")


@dataclass(frozen=True, slots=True)
class Entry:
    account: Account
    method: bytes
    path: bytes
    tenant: str
    headers: Mapping[bytes, bytes]
    """Those of `HEADERS` that it had."""
    ended_at: float
    unix_time: float
    """That of `ended_at`."""

    HEADERS = b"x-request-id", b"traceparent", b"tracestate"

    @property
    def total_s(self) -> float:
        return self.ended_at - self.account.began_at

    def line(self) -> dict[str, object]:
        account = self.account
        trace = _TRACEPARENT.match(self.headers.get(b"traceparent", b""))
        seconds = dict.fromkeys(PHASES, 0.0)
        for phase, start, end in account.phases(self.ended_at):
            seconds[phase] += end - start
        began = datetime.fromtimestamp(self.unix_time - self.total_s, UTC)
        return {
            "time": began.isoformat(timespec="milliseconds"),
            "method": text_of(self.method),
            "path": text_of(self.path),
            "status": account.status,
            "error": account.error,
            "id": account.id,
            "caller_id": text_of(self.headers.get(b"x-request-id", b"")),
            "trace_id": trace[1].decode() if trace else None,
            "tenant": self.tenant or None,
            "model": account.model,
            "generation": account.generation,
            "ring": account.ring,
            "attempts": account.attempts,
            "prompt_tokens": account.prompt_tokens,
            "cached_tokens": account.cached_tokens,
            "completion_tokens": account.completion_tokens,
            "total_s": round(self.total_s, 4),
            **{f"{phase}_s": round(each, 4) for phase, each in seconds.items()},
        }


def text_of(value: bytes) -> str | None:
    return value[:MAX_TEXT].decode(errors="replace") or None
