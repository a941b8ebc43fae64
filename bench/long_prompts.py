"""Time what a gateway does with each turn of a long conversation, before any ring sees it.

    python bench/long_prompts.py MODEL_FOLDER [TOKENS]

The conversation is Python's own library, in messages of about 600 tokens. Each turn's ids are
compared with those of the whole prompt tokenized afresh.
"""

import json
import statistics
import sys
import sysconfig
import time
from functools import partial
from pathlib import Path

import numpy as np

from ringserve.backends.memo import Memo
from ringserve.backends.registry import backend_for
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import parse
from ringserve.gateway.conversation import recognise

CONTEXT_TOKENS = 131_072
TURNS = 10


def conversation():
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = "".join(file.read_text() for file in files)
    messages = []
    for at in range(0, len(text), 2400):
        messages.append({"role": "user", "content": text[at : at + 2200]})
        yield messages
        messages.append({"role": "assistant", "content": text[at + 2200 : at + 2400]})


def timed(work):
    began = time.thread_time()
    return work(), (time.thread_time() - began) * 1000


def main(folder, tokens="100000"):
    backend = backend_for(Path(folder))
    tokenizer = backend.tokenizer(Path(folder), backend.pin(Path(folder), {}))
    memo, times = Memo(), []
    for messages in conversation():
        body = json.dumps({"messages": messages, "max_tokens": 60}).encode()
        ask, parse_ms = timed(partial(parse, body, chat=True))
        work = partial(prepare, ask, tokenizer, CONTEXT_TOKENS, bytes(16))
        prompt, turn_ms = timed(partial(memo.run, "tenant", work))
        if len(prompt.tokens) >= int(tokens):
            _, hash_ms = timed(lambda ask=ask: (ask.input_hash("t"), recognise("t", ask)))
            whole, whole_ms = timed(work)
            assert np.array_equal(prompt.tokens, whole.tokens)
            times.append((parse_ms, hash_ms, whole_ms, turn_ms))
        if len(times) == TURNS:
            break
    names = "parse", "hash", "tokenize afresh", "tokenize a turn"
    for name, each in zip(names, zip(*times, strict=True), strict=True):
        print(f"{name}: {statistics.median(each):.1f} ms, at most {max(each):.1f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
