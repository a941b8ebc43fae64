"""The outside check's clients, with longer answers, gaps between tokens, and two more senders.

traffic.py RECORD GATEWAYS SEED SECONDS RATE MEDIAN_ANSWER [FLOOD_STREAMS]
A negative number of streams gives them long prompts.
It ends early once a file named `enough` is beside RECORD.
"""

import asyncio
import random
import resource
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from common import OUTSIDE

sys.path.append(str(OUTSIDE))
import clients

plain_take = clients.take


def take(seen, item):
    """Keep-alive comments hide a silence from the socket, so this times the tokens themselves."""
    now = time.time()
    gap = now - seen.get("last", now)
    if gap > seen.get("gap", 0):
        seen.update(gap=gap, gap_end=now)
    seen["last"] = now
    plain_take(seen, item)


def body_of(rng, prompt, answer):
    return {
        "messages": [{"role": "user", "content": clients.words(rng, prompt)}],
        "max_tokens": answer,
        "ignore_eos": True,
        "stream": True,
        "stream_options": {"include_usage": True},
        "seed": rng.getrandbits(60),
    }


async def steady(sender, rng, group):
    """A small request a second. Some keys are used by two tenants, for different bodies."""
    while time.time() < sender.until:
        if (Path(sys.argv[1]).parent / "enough").exists():
            sender.until = 0
        group.create_task(sender.send(rng, "small", body_of(rng, 30, 10), None, "steady"))
        if rng.random() < 0.2:
            key = f"both-{rng.getrandbits(80)}"
            for tenant in ("mid", "small"):
                group.create_task(sender.send(rng, tenant, body_of(rng, 30, 10), key, "new"))
        await asyncio.sleep(1)


async def flood(sender, rng, long):
    """Answers that are longer than the head can foresee."""
    while time.time() < sender.until:
        body = body_of(rng, rng.randrange(50, 900), 3000)
        body["ignore_eos"] = False
        if rng.random() < 0.3:
            body.update(ignore_eos=True, max_tokens=rng.randrange(300, 700))
        if long:
            body = body_of(rng, rng.randrange(15_000, 30_000), rng.randrange(300, 600))
        if not (await sender.send(rng, "big", body, None, "flood")).get("done"):
            await asyncio.sleep(rng.uniform(1, 3))


async def main(record, gateways, seed, seconds, rate, answer, streams=0):
    clients.take = take
    clients.MIXES["mixed"] = ((60, 1.2, 6000), (int(answer), 0.9, 6 * int(answer)), 2.0, 1)
    args = SimpleNamespace(gateways=gateways, mix="mixed", stock=False)
    vars(args).update(seed=float(seed), seconds=float(seconds), rate=float(rate))
    with open(record, "a") as file:
        sender = clients.Clients(args, file)
        async with asyncio.TaskGroup() as group:
            group.create_task(sender.run())
            group.create_task(steady(sender, random.Random(f"{seed}/steady"), group))
            for number in range(abs(int(streams))):
                rng = random.Random(f"{seed}/{number}")
                group.create_task(flood(sender, rng, long=int(streams) < 0))


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
asyncio.run(main(*sys.argv[1:]))
