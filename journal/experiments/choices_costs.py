"""The longest pauses that a group causes in a head and in a gateway, and what a scored row costs.

From the repository's root: python -m journal.experiments.choices_costs
"""

import json
import time

import numpy as np

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.backends.reference import Reference
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import parse
from ringserve.gateway.instructions import Text
from ringserve.gateway.writers import writer_for
from tests.backends.models import real_model
from tests.head.ring import Pipeline


def timed(work, *arguments):
    began = time.process_time()
    result = work(*arguments)
    return round(1000 * (time.process_time() - began), 1), result


def head(rows, n):
    ring, longest = Pipeline(), {}
    for name in ("returned", "tick"):

        def watched(*arguments, name=name, real=getattr(ring.head, name)):  # noqa: B008
            longest[name] = max(longest.get(name, 0), timed(real, *arguments)[0])

        setattr(ring.head, name, watched)
    request = ring.ask(rows, 8, choices=Choices((rows,), (Options(8),), n))
    total_ms, _ = timed(ring.run_dry)
    print(f"{rows} rows, n={n}: ms {longest}, {total_ms} in all; {ring.rows_run} rows ran", end="")
    print(f" in {request.times[-1] - request.arrived:.1f} s")


def gateway(reference):
    body = {"prompt": list(range(100, 612)), "max_tokens": 1, "logprobs": 1, "echo": True}
    prompt = prepare(parse(json.dumps(body).encode(), chat=False), reference.tokenizer, 8192, b"")
    print("ms to read 512 rows", timed(list, reference.generate(prompt.tokens, Options(1)))[0])
    took_ms, entries = timed(lambda: list(reference.entries(prompt.tokens, prompt.several.choices)))
    print("ms to score them", took_ms)
    for count, rows in (8, 512), (64, 4000):
        ask = parse(json.dumps(body | {"prompt": [[7] * rows] * count}).encode(), chat=False)
        prompt = prepare(ask, reference.tokenizer, 8192, b"")
        text = prompt.answer_text()
        scores = [bytes([at]) + entries[5][1][1:] for at in np.arange(count).repeat(rows - 1)]
        each_ms = timed(list, map(text.add, scores, range(len(scores))))[0] / len(scores)
        lasts = [bytes([at]) + entries[-1][1][1:] for at in range(count)]
        lines_ms, lines = timed("".join, map(text.add, lasts, range(count)))
        writer = writer_for(
            prompt.heading(CompletionId("completions", 1, b"", b""), "m", 0), 0, ask
        )
        body_ms, (data, _) = timed(writer.whole, Text(0, lines, len(scores) + count, 3))
        print(
            f"{count} x {rows}: {1000 * each_ms:.1f} us a score, {lines_ms} + {body_ms} ms",
            len(data),
        )


for shape in (1000, 1), (1000, 8), (1000, 128), (16_000, 1), (16_000, 128):
    head(*shape)
gateway(Reference(real_model()))
