"""Finds the sessions that the usual pace would leave silent for longer than a ring promises.

Such a session is *urgent* until its prefill has left. An urgent answer outweighs other tenants,
and goes ahead of the rounds. An urgent prompt takes only from its own tenant.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from ringserve.head.capacity import Capacity
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.waiting import Waiting
from ringserve.protocol.plan.schema import Limits

USABLE = 0.8
"""The share of the longest silence that is planned for. The rest is for error."""
URGENT_SPEED = 0.6
"""The share of the ring's top speed that urgent sessions are sure to get."""
LEADING_SPEED = 0.75
"""The share that they get as a rule, if they have all of each step's prefill."""
MOST_URGENT_SHARE = 7 / 8
"""Other tenants keep the rest of the prefill."""
LONG_PROMPT_SPEED = 0.4
"""A prompt is given as long as it takes at this share of the top speed, if that is longer."""
LONG_SILENCE = 0.5
"""A tenant is behind once its next replay has been silent for this share of `stall_s`."""


def find_urgent(
    waiting: Waiting, limits: Limits, capacity: Capacity, served_s: float, now: float
) -> None:
    """Find the last session that would be late. It is urgent, and so are all due before it."""
    top_speed = capacity.most_rows_per_s

    def due_at(session: Session) -> float:
        end = len(session.tokens)
        rows = 0 if session.ending.count else capacity.plain_rows(session, session.cached, end)
        return session.silent_since + max(
            USABLE * limits.silence_s, rows / (LONG_PROMPT_SPEED * top_speed)
        )

    # Answers are judged all together, and prompts with their own tenant's alone.
    groups: defaultdict[Tenant | None, list[Session]] = defaultdict(list)
    for session in sorted((each for each in waiting if each.has_begun), key=due_at):
        groups[None if session.ending.count else session.tenant].append(session)
    for tenant, group in groups.items():
        unsent = (capacity.plain_rows(each, each.sent, len(each.tokens)) for each in group)
        ends = zip(group, accumulate(unsent), strict=True)
        speeds = [rows / max(due_at(each) - served_s, 1e-9) / top_speed for each, rows in ends]
        late = (count for count, speed in enumerate(speeds, 1) if speed > URGENT_SPEED)
        waiting.urgent |= dict.fromkeys(group[: max(late, default=0)])
        if tenant is None:
            waiting.urgent_share = min(max(speeds) / LEADING_SPEED, MOST_URGENT_SHARE)
    for session in waiting.urgent:
        if session.priority >= Priority.PROMPT and session.deadline > now:
            waiting.make_late(session, now)


def owed_turns(waiting: Waiting, limits: Limits, served_s: float) -> Iterator[Session]:
    """The sessions that must now have room in the cache: answers sooner than preempted prompts."""
    for session in waiting:
        silent_s = served_s - session.silent_since
        if session.ending.count or session.priority <= Priority.PREEMPTED:
            if silent_s > limits.longest_wait_s:
                yield session
        elif session.attempt and silent_s > USABLE * limits.silence_s:
            # A tenant gains nothing if one of its prompts preempts another that is being read.
            is_reading = waiting.queues[session.tenant.name].started
            if not is_reading:
                yield session


def is_behind(waiting: Waiting, tenant: Tenant, limits: Limits, served_s: float) -> bool:
    long_ago = served_s - LONG_SILENCE * limits.stall_s
    return tenant in waiting.replaying and waiting.next_of(tenant).silent_since < long_ago
