"""Times each request option against plain chat, on a ring of three stages on this machine.

    python bench/real_model/options.py [MODEL]

Options take turns, so that a change in the machine's speed touches them all. Tools need a template
that knows them, so the model is served with a small one in Qwen's format.
"""

import itertools
import json
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from ringserve.weights.pinning import resolve_model

ROUNDS = 7
TOKENS = 40
TEMPLATE = (
    "{% for tool in tools or [] %}{{ tool.function.name }} {% endfor %}"
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}"
    "{% for c in m.tool_calls %}<tool_call>{{ c.function | tojson }}</tool_call>{% endfor %}"
    "<|im_end|>\n{% endfor %}<|im_start|>assistant\n"
)
_novelty = itertools.count()


def schema(fields, new=False):
    """A new schema has never been compiled."""
    properties = {"story": {"type": "string", "minLength": 400}}
    properties |= {f"field{n}": {"type": "string", "maxLength": 5 + n} for n in range(fields - 1)}
    title = str(next(_novelty)) if new else ""
    return {"type": "object", "title": title, "properties": properties, "required": ["story"]}


def formatted(fields, new=False):
    shape = {"name": "x", "schema": schema(fields, new)}
    return {"response_format": {"type": "json_schema", "json_schema": shape}}


def tools(count, choice):
    functions = [{"name": f"tool{n}", "parameters": schema(5)} for n in range(count)]
    return {
        "tools": [{"type": "function", "function": f} for f in functions],
        "tool_choice": choice,
    }


def options():
    return {
        "plain": {},
        "top_k": {"top_k": 40},
        "min_p": {"min_p": 0.05},
        "the three penalties": {
            "presence_penalty": 0.5,
            "frequency_penalty": 0.5,
            "repetition_penalty": 1.1,
        },
        "logit_bias, 300 tokens": {"logit_bias": dict.fromkeys(range(100, 400), 0.1)},
        "stop_token_ids": {"stop_token_ids": [3]},
        "logprobs": {"logprobs": True},
        "top_logprobs 20": {"logprobs": True, "top_logprobs": 20},
        "JSON mode": {"response_format": {"type": "json_object"}},
        "5 fields": formatted(5),
        "5 fields, new": formatted(5, new=True),
        "1,000 fields": formatted(1000),
        "1,000 fields, new": formatted(1000, new=True),
        "2 tools, auto": tools(2, "auto"),
        "2 tools, required": tools(2, "required"),
        "100 tools, required": tools(100, "required"),
    }


def chunk_times(client, extra, tokens=TOKENS):
    """Return when each chunk came, from the request's start, and how many tokens it made."""
    body = {"messages": [{"role": "user", "content": "Tell me a long story about a river."}]}
    body |= {"max_tokens": tokens, "seed": 1, "stream": True}
    body |= {"stream_options": {"continuous_usage_stats": True}}
    started = time.perf_counter()
    with client.stream("POST", "/v1/chat/completions", json=body | extra) as reply:
        reply.raise_for_status()
        return [
            (time.perf_counter() - started, json.loads(line[6:])["usage"]["completion_tokens"])
            for line in reply.iter_lines()
            if line.startswith("data: {")
        ]


def longest_gap_ms(client, neighbour):
    """The longest gap of a plain stream, while a neighbour keeps sending short requests."""
    with ThreadPoolExecutor(1) as thread:
        stream = thread.submit(chunk_times, client, {"ignore_eos": True}, 400)
        while not stream.done():
            chunk_times(client, neighbour(), 2)
    return 1000 * max(b[0] - a[0] for a, b in itertools.pairwise(stream.result()))


def report(client):
    first, gaps = {}, {}
    for _ in range(ROUNDS):
        for name, extra in options().items():
            (began, _), *_, (ended, made) = chunk_times(client, extra)
            first.setdefault(name, []).append(1000 * began)
            gaps.setdefault(name, []).append(1000 * (ended - began) / (made - 1))
    print("| Option | First token, ms | Each later token, ms |\n|---|---|---|")
    for name in first:
        first_ms = statistics.median(first[name])
        print(f"| {name} | {first_ms:.1f} | {statistics.median(gaps[name]):.2f} |")
    for name, neighbour in {
        "plain": dict,
        "new schemas": lambda: formatted(1000, new=True),
    }.items():
        longest = sorted(round(longest_gap_ms(client, neighbour)) for _ in range(3))
        print(f"Longest gap beside {name}: {longest} ms")


def main(model="HuggingFaceTB/SmolLM2-135M-Instruct"):
    with tempfile.TemporaryDirectory() as root:
        folder = shutil.copytree(resolve_model(model, Path.cwd()), Path(root, "model"))
        (folder / "chat_template.jinja").write_text(TEMPLATE)
        layers = json.loads((folder / "config.json").read_bytes())["num_hidden_layers"]
        cluster = LocalCluster(Path(root))
        try:
            cluster.up(
                cluster.plan(ring("r", "h1 h2 h3", layers), model=folder, llama={"threads": 4})
            )
            with httpx.Client(base_url=cluster.gateways[0], timeout=120) as client:
                report(client)
        finally:
            cluster.down()


if __name__ == "__main__":
    main(*sys.argv[1:])
