"""The prompts that wait for the ring: in what order they run, and which are refused."""

from collections import deque
from collections.abc import Iterator

from ringserve.head.session import Session


class Waiting:
    """Sessions with prompt rows left to send. Replays go first, and tenants then take turns."""

    def __init__(self) -> None:
        self._replays: deque[Session] = deque()
        self._tenants: dict[str, deque[Session]] = {}

    def __len__(self) -> int:
        return len(self._replays) + sum(map(len, self._tenants.values()))

    def __iter__(self) -> Iterator[Session]:
        yield from self._replays
        for queue in self._tenants.values():
            yield from queue

    def add(self, session: Session) -> None:
        if session.replay:
            self._replays.append(session)
        else:
            self._tenants.setdefault(session.tenant, deque()).append(session)

    def first(self) -> Session | None:
        return next(iter(self), None)

    def remove(self, session: Session) -> None:
        if session.replay:
            self._replays.remove(session)
            return
        queue = self._tenants.pop(session.tenant)
        queue.remove(session)
        if queue:
            self._tenants[session.tenant] = queue

    def rows_ahead(self, tenant: str | None = None) -> int:
        """About how many rows would run before a new prompt of this tenant, or of the busiest."""
        rows = {name: _rows(queue) for name, queue in self._tenants.items()}
        own = max(rows.values(), default=0) if tenant is None else rows.get(tenant, 0)
        return _rows(self._replays) + sum(min(own, theirs) for theirs in rows.values())


def _rows(queue: deque[Session]) -> int:
    return sum(session.unsent_prompt_rows for session in queue)
