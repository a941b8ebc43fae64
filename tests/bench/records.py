"""A request that is good unless it is changed."""

import msgspec

from ringserve.proof.bench.record import Request


def request(due=100, wait=1, gap=0.1, prompt_tokens=400, **changes):
    first, last = due + wait, due + wait + 10 * gap
    answered = Request(due, last, 0, 0, prompt_tokens, 11, 200, None, 1, 100, 11, first, last, gap)
    return msgspec.structs.replace(answered, **changes)
