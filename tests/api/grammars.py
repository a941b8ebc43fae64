"""Runs grammars over bytes."""

import numpy as np
from llguidance import LLTokenizer

from ringserve.backends.sampling import matcher as llg
from ringserve.backends.sampling.grammar import allowed_tokens
from ringserve.gateway.api.constraints import Constraint
from ringserve.gateway.api.grammar.answers import grammar

BYTES = LLTokenizer("byte")
TEXT = {"type": "string"}
WHOLE = {"type": "integer"}


def compiled(schema=None, call_format=None, thinking=False, **constraint):
    matcher = llg.compiled(
        BYTES, grammar(Constraint(schema=schema, **constraint), call_format, thinking)
    )
    assert not matcher.is_error(), matcher.get_error()
    return matcher


def takes(matcher, text):
    matcher, data = matcher.deep_copy(), list(text.encode())
    return matcher.try_consume_tokens(data) == len(data) and matcher.is_accepting()


def wandered(matcher, random):
    """A text made of random allowed bytes. The grammar must never leave it without one."""
    matcher, data = matcher.deep_copy(), bytearray()
    while len(data) < 3000:
        allowed = np.flatnonzero(allowed_tokens(matcher.compute_bitmask(), 256)).tolist()
        assert not matcher.is_error(), matcher.get_error()
        if matcher.is_accepting() and (not allowed or random.random() < 0.3):
            return data.decode()
        ends = [byte for byte in b'""",]}@:.aaa' if byte in allowed]
        data.append(random.choice(ends if ends and random.random() < 0.4 else allowed))
        matcher.consume_token(data[-1])
    return None


def closed(required=(), **properties):
    return {
        "type": "object",
        "properties": properties,
        "required": list(required),
        "additionalProperties": False,
    }
