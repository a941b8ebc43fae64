"""How long the last stage's step takes when it brings a new schema, if it waits for the compiler
and if it does not. Also what each option costs the sampler for one token."""

import json
import statistics
import time
from pathlib import Path

import numpy as np
from ringserve.answer import Options
from ringserve.attachments import attachment

from ringserve.backends.features import Sampling
from ringserve.backends.llama import grammar
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import resolve_model
from ringserve.rows import HAS_SAMPLER, SAMPLE

reference = Reference(resolve_model("HuggingFaceTB/SmolLM2-135M-Instruct", Path.cwd()))
sampler = reference._slice._sampler


def schema(fields, title=""):
    properties = {"story": {"type": "string", "minLength": 400}}
    properties |= {f"field{n}": {"type": "string", "maxLength": 5 + n} for n in range(fields - 1)}
    shape = {"type": "object", "title": title, "properties": properties, "required": ["story"]}
    return Sampling(grammar=f"start: %json {json.dumps(shape)}")


def first_token_ms(sampling):
    packed = reference.tokenizer.sampler(sampling, 1, 0)
    table = sequence_table([1], Options(1), [0])
    table["flags"] = SAMPLE | HAS_SAMPLER
    logits = np.random.default_rng(0).normal(size=(1, 49152)).astype(np.float32)
    started = time.perf_counter()
    sampler.attach(attachment(1, 0, packed))
    sampler.sample(table, logits)
    return 1000 * (time.perf_counter() - started)


def token_us(sampling):
    took, sample = [], sampler.sample

    def timed(table, logits):
        started = time.thread_time()
        tokens = sample(table, logits)
        took.append(1e6 * (time.thread_time() - started))
        return tokens

    prompt = reference.tokenizer.chat([("user", "Tell me a long story about a river.")])
    sampler.sample = timed
    packed = reference.tokenizer.sampler(sampling, len(prompt), 0)
    list(reference.generate(prompt, Options(40, seed=1, sampler=packed)))
    del sampler.sample
    return statistics.median(took)


for wait_s in (None, grammar.COMPILE_WAIT_S):
    grammar.COMPILE_WAIT_S = wait_s
    for fields in (5, 100, 1000):
        times = [first_token_ms(schema(fields, f"{wait_s} {n}")) for n in range(5)]
        print(f"wait {wait_s}, {fields} fields: {statistics.median(times):.1f} ms")
for name, sampling in {
    "plain": Sampling(),
    "top_k": Sampling(top_k=40),
    "min_p": Sampling(min_p=0.05),
    "penalties": Sampling(presence_penalty=0.5, frequency_penalty=0.5, repetition_penalty=1.1),
    "logprobs": Sampling(logprobs=0),
    "top_logprobs": Sampling(logprobs=20),
    "5 fields": schema(5),
    "1000 fields": schema(1000),
}.items():
    print(f"{name}: {token_us(sampling):.0f} us a token")
