"""Compares what the same requests cost a gateway on chat, `/v1/responses` and `/v1/messages`.

    python bench/endpoints.py [--rounds 5] [--seconds 1.5] [--model MODEL_DIR]

The endpoints take turns on one cluster. For each workload it prints the gateway's processor time
for a chat, and the others' ratios to that: the median of the rounds, and the lowest and highest.
The stand-in has no tools, so a model whose template has them runs an agent's turn instead.
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from random import Random

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring

CLIENTS = 8
WORDS = "the a ring of hosts serves one model and each stage holds some layers".split()  # noqa: SIM905
WORKLOADS = {
    "small": (0, 1, 0, 8),
    "long answer": (0, 1, 0, 1000),
    "long history": (50, 201, 0, 8),
    "long instructions": (10_000, 1, 0, 8),
}
"""Words of instructions, messages of 50 words, tools, and tokens of the answer."""
AGENT = {"agent": (500, 21, 20, 1)}


def bodies(instructions, turns, tools, tokens):
    """The same request by each path."""
    random = Random(1)

    def text(words):
        return " ".join(random.choices(WORDS, k=words))

    system = text(instructions)
    schema = {"type": "object", "properties": {word: {"type": "string"} for word in WORDS[:5]}}
    named = [{"name": f"f{number}", "description": text(30)} for number in range(tools)]
    chat = [{"role": "system", "content": system}] if system else []
    items, messages = [], []
    for at in range(turns):
        said, call_id = text(50), f"call_{(at - 1) // 2}"
        if not (tools and at):
            turn = item = message = {"role": ("user", "assistant")[at % 2], "content": said}
        elif at % 2:
            call = {"name": "f0", "arguments": json.dumps({"a": said})}
            turn = {"role": "assistant", "tool_calls": [{"id": call_id, "function": call}]}
            item = {"type": "function_call", "call_id": call_id, **call}
            block = {"type": "tool_use", "id": call_id, "name": "f0", "input": {"a": said}}
            message = {"role": "assistant", "content": [block]}
        else:
            turn = {"role": "tool", "tool_call_id": call_id, "content": said}
            item = {"type": "function_call_output", "call_id": call_id, "output": said}
            block = {"type": "tool_result", "tool_use_id": call_id, "content": said}
            message = {"role": "user", "content": [block]}
        chat.append(turn)
        items.append(item)
        messages.append(message)
    return {
        "/v1/chat/completions": {
            "messages": chat,
            "tools": [{"type": "function", "function": f | {"parameters": schema}} for f in named],
            "max_tokens": tokens,
            "stream_options": {"include_usage": True},
        },
        "/v1/responses": {
            "instructions": system,
            "input": items,
            "tools": [{"type": "function", **each, "parameters": schema} for each in named],
            "max_output_tokens": tokens,
        },
        "/v1/messages": {
            "system": system,
            "messages": messages,
            "tools": [each | {"input_schema": schema} for each in named],
            "max_tokens": tokens,
        },
    }


def processor_s(process):
    """Linux's own count, since the usual one has only hundredths of a second."""
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[0]) for each in threads) / 1e9


def cost_s(cluster, path, body, seconds):
    data, end = json.dumps(body).encode(), time.monotonic() + seconds

    def send(_):
        count = 0
        with closing(HTTPConnection(cluster.gateways[0].removeprefix("http://"))) as connection:
            while not count or time.monotonic() < end:
                connection.request("POST", path, data)
                response = connection.getresponse()
                answer = response.read()
                assert response.status == 200 and b"event: error" not in answer, answer[-500:]
                count += 1
        return count

    gateway = cluster.role("gateway")[0].process
    before = processor_s(gateway)
    with ThreadPoolExecutor(CLIENTS) as pool:
        requests = sum(pool.map(send, range(CLIENTS)))
    return (processor_s(gateway) - before) / requests


def compare(cluster, workload, stream, args):
    costs = {}
    for _ in range(1 + args.rounds):
        for path, body in bodies(*workload).items():
            body |= {"stream": stream, "ignore_eos": True}
            costs.setdefault(path, []).append(cost_s(cluster, path, body, args.seconds))
    chat, *others = (each[1:] for each in costs.values())  # The first round fills the caches.
    cells = [f"{statistics.median(chat) * 1e6:.0f} µs"]
    for other in others:
        ratios = [cost / base for cost, base in zip(other, chat, strict=True)]
        cells.append(f"{statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})")
    return cells


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=1.5)
    parser.add_argument("--model", type=lambda path: Path(path).resolve())
    args = parser.parse_args()
    layers = 1
    if args.model:
        layers = json.loads((args.model / "config.json").read_text())["num_hidden_layers"]
    print("| Workload | Chat | Responses | Messages |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(Path(folder))
        try:
            cluster.up(cluster.plan(ring("r", "h1", layers), model=args.model))
            for name, workload in (AGENT if args.model else WORKLOADS).items():
                for stream in (False, True):
                    title = f"{name}, {'streamed' if stream else 'whole'}"
                    cells = compare(cluster, workload, stream, args)
                    print("|", " | ".join([title, *cells]), "|", flush=True)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
