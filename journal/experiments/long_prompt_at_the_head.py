"""The stretches of Python that a prompt of 100,000 tokens costs a head with a full cache."""

import statistics
import time
from array import array
from collections import defaultdict
from random import Random

import numpy as np
from ringserve.head.reuse import Reuse

from ringserve.backends.answer import Options
from ringserve.head.tier.index import Index
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Open
from ringserve.protocol.tier import LABEL
from ringserve.rows import cache_blocks

RING = RingId(1, 1, "r")
work, random, took = Work(cache_blocks(1_500_000)), Random(1), defaultdict(list)
work.tier.index.quota = 375_000


def timed(name, action, *arguments):
    began = time.thread_time()
    result = action(*arguments)
    took[name].append(time.thread_time() - began)
    return result


def turn(kind, tokens):
    tokens += array("I", random.randbytes(4 * 600))
    request = Open(RING, random.getrandbits(60), bytes(16), "t", tokens.tobytes(), Options(1))
    session = timed(f"{kind}: open", work.prepare, 0, request, 0)
    timed(f"{kind}: add", work.add, session)
    if not session.started:
        timed(f"{kind}: start", work.allocator.start, session)
    for transfer in work.tier.take_transfers(RING, 1):
        timed(f"{kind}: each transfer", work.transferred, transfer)
    while session.sent < len(tokens) - 1:
        session.sent = min(session.sent + 256, len(tokens) - 1)
        timed(f"{kind}: each batch", work.rows_returned, session, session.sent)
    timed(f"{kind}: close", work.close, session)
    for transfer in work.tier.take_transfers(RING, 1):
        work.transferred(transfer)


contexts = [array("I", random.randbytes(400_000)) for _ in range(30)]
for kinds in ["cold"], ["in host memory", "on the device"], ["in host memory", "on the device"]:
    for context in contexts:
        for kind in kinds:
            turn(kind, context)
for name, times in took.items():
    print(f"{name:32} median {statistics.median(times) * 1e3:5.2f} ms, most {max(times) * 1e3:.2f}")

for blocks_a_run in 2000, 25:
    labels = np.zeros(375_000, LABEL)
    labels["digest"] = np.random.default_rng(1).integers(1, 2**63, (len(labels), 2))
    labels["parent_digest"][1:], labels["checksum"] = labels["digest"][:-1, 0], 1
    labels["serial"], labels["index"] = np.divmod(np.arange(len(labels)), blocks_a_run)
    timed("restore", Index(Reuse()).restore, labels, 0)
    print(f"a new head, runs of {blocks_a_run} blocks: {took['restore'][-1] * 1e3:.0f} ms")
