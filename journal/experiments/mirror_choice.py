"""Which blocks should a mirror copy, when the standby's link carries only some of them?

    python journal/experiments/mirror_choice.py

The chat mix, with no ring: a token takes a fixed time, and prefill none. It prints the rows of
running sessions that a takeover would compute again, and so the least time that the replay takes.
"""

import heapq
import itertools
from dataclasses import dataclass
from random import Random
from statistics import mean

from ringserve.bench.traffic import ChatTraffic, count_tokens

TICK_S = 0.25
ROW_BYTES = 96 * 4096
REPLAY_ROWS_PER_S = 22_500


@dataclass
class Stream:
    topic: int
    turns: list
    rows: float = 0
    """Its own, without the system prompt."""
    copied: float = 0
    made: float = 0
    left: float = 0


POLICIES = {
    "oldest rows first": lambda stream, random: stream.made,
    "at random": lambda stream, random: random.random(),
    "newest rows first": lambda stream, random: -stream.made,
    "most tokens left": lambda stream, random: stream.left,
}


def run(policy, rate, gbit, seed):
    traffic, random, order = ChatTraffic(seed), Random(seed), itertools.count()
    gap_s = 0.125 + 0.025 * (rate - 3000) / 1000
    due, systems, copied_systems, running, samples = [], {}, set(), [], []
    for number, at in enumerate(itertools.takewhile(lambda at: at < 300, traffic.arrivals(rate))):
        conversation = traffic.conversation(number)
        systems[conversation.topic] = count_tokens([{"content": conversation.system}])
        due.append((at, next(order), Stream(conversation.topic, list(conversation.turns))))
    for tick in range(round(300 / TICK_S)):
        now = tick * TICK_S
        while due and due[0][0] <= now:
            stream = heapq.heappop(due)[2]
            turn = stream.turns.pop(0)
            stream.rows += count_tokens([{"content": turn.user}])
            stream.made, stream.left = 0, turn.answer_tokens
            running.append(stream)
        for stream in running:
            step = min(stream.left, TICK_S / gap_s)
            stream.rows, stream.made = stream.rows + step, stream.made + step
            stream.left -= step
            if not stream.left and stream.turns:
                heapq.heappush(due, (now + stream.turns[0].pause_s, next(order), stream))
        running = [stream for stream in running if stream.left]
        room = 0.85 * gbit * 1e9 / 8 * 0.956 / ROW_BYTES * TICK_S
        for stream in sorted(running, key=lambda each: -POLICIES[policy](each, random)):
            if room <= 0:
                break
            if stream.topic not in copied_systems:
                copied_systems.add(stream.topic)
                room -= systems[stream.topic]
            rows = max(0, min(room, stream.rows // 16 * 16 - stream.copied))
            stream.copied, room = stream.copied + rows, room - rows
        if now > 75 and tick % 20 == 0:
            topics = {stream.topic for stream in running}
            live = sum(stream.rows for stream in running) + sum(map(systems.get, topics))
            lost = sum(stream.rows - stream.copied for stream in running)
            samples.append((live, lost + sum(map(systems.get, topics - copied_systems))))
    return mean(live for live, _ in samples), mean(lost for _, lost in samples)


for rate, gbit in (3000, 2.5), (3000, 5), (3000, 10), (4000, 10), (3000, 25), (3000, 100):
    for policy in POLICIES:
        runs = [run(policy, rate, gbit, seed) for seed in range(3)]
        live, lost = map(mean, zip(*runs, strict=True))
        print(
            f"{rate} tokens/s, {gbit:g} Gbit/s, {policy}: {lost:,.0f} of {live:,.0f} rows, "
            f"{lost / REPLAY_ROWS_PER_S:.1f} s"
        )
