"""The systems that are compared. Each is a context that gives `answer(prompts, tokens)`.

`answer` starts all its prompts at once, and returns for each the times of its first and last
token since the start, and its text. Whatever computes runs on `args.cores`.
"""

import asyncio
import functools
import json
import multiprocessing
import os
import socket
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import httpx
from to_gguf import write_gguf

from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.plans import ring


@contextmanager
def on(cores):
    """Processes that start within this inherit the cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@contextmanager
def ringserve(args, scratch, stages="3", engine="native", threads=None):
    os.environ["RINGSERVE_LLAMA_ENGINE"] = engine
    cluster = LocalCluster(scratch)
    tables = {"limits": {"queue_s": 600}, "llama": {"threads": int(threads)} if threads else {}}
    layout = ring("r", "h1 h2 h3", [12, 12, 6]) if stages == "3" else ring("r", "h1", 30)
    try:
        with on(args.cores):
            cluster.up(cluster.plan(layout, model=args.model, **tables))
        yield functools.partial(over_http, cluster.gateways[0])
    finally:
        cluster.down()


@contextmanager
def server(args, scratch, program, options):
    """Run one of llama.cpp's servers on a free port of the loopback, and give its address."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        host, port = probe.getsockname()
    options += f" --host {host} --port {port} --threads {len(args.cores)}"
    with on(args.cores), (scratch / f"{port}.log").open("w") as log:
        process = subprocess.Popen([program, *options.split()], cwd=scratch, stdout=log, stderr=log)

    def listening():
        if process.poll() is not None:
            raise SystemExit(Path(log.name).read_text())
        with suppress(ConnectionRefusedError), socket.create_connection((host, port)):
            return True

    try:
        wait_for(listening, program.name)
        yield f"{host}:{port}"
    finally:
        process.kill()
        process.wait()


@contextmanager
def llama_cpp(args, scratch, build, precision, hosts="0"):
    """`hosts` is the number of RPC servers that hold the layers."""
    programs = args.llama_builds.absolute() / build / "bin"
    write_gguf(args.model, scratch / "model.gguf", precision)
    cache = "f32" if precision == "f32" else "f16"
    # With a float32 cache, flash attention made 64 streams over three times slower.
    flash = "off" if precision == "f32" else "auto"
    slots = max(args.streams)
    options = (
        f"--model model.gguf --offline --no-webui --cache-ram 0 --threads-http {slots + 4} "
        f"--parallel {slots} --ctx-size {slots * (args.prompt_tokens + args.answer_tokens + 16)} "
        f"--cache-type-k {cache} --cache-type-v {cache} --flash-attn {flash} {args.llama_options}"
    )
    with ExitStack() as stack:

        def start(name, options=""):
            return stack.enter_context(server(args, scratch, programs / name, options))

        if addresses := [start("ggml-rpc-server") for _ in range(int(hosts))]:
            options += f" --rpc {','.join(addresses)} --n-gpu-layers 99"
        url = f"http://{start('llama-server', options)}"
        wait_for(lambda: httpx.get(f"{url}/health", trust_env=False).is_success, "the model")
        yield functools.partial(over_http, url)


@contextmanager
def transformers(args, scratch, precision):
    """One static batch with no HTTP, which is its best case."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        with on(args.cores):
            pool.submit(_load, args.model, precision).result()
        yield lambda *work: pool.submit(_generate, args.model, precision, *work).result()


@functools.cache
def _model(folder, precision):
    import torch
    from transformers import AutoModelForCausalLM, AutoTokenizer

    torch.set_num_threads(len(os.sched_getaffinity(0)))
    dtype = {"f32": torch.float32, "bf16": torch.bfloat16}[precision]
    model = AutoModelForCausalLM.from_pretrained(folder, dtype=dtype)
    return model, AutoTokenizer.from_pretrained(folder)


def _load(folder, precision):
    _model(folder, precision)


class _Stopwatch(list):
    def put(self, _):
        self.append(time.monotonic())

    def end(self):
        pass


def _generate(folder, precision, prompts, tokens):
    import torch

    model, tokenizer = _model(folder, precision)
    ids, times = torch.tensor(prompts), _Stopwatch()
    lengths = {"min_new_tokens": tokens, "max_new_tokens": tokens}
    output = model.generate(
        ids, attention_mask=torch.ones_like(ids), do_sample=False, streamer=times, **lengths
    )
    texts = tokenizer.batch_decode(output[:, ids.shape[1] :], skip_special_tokens=True)
    return [(times[1] - times[0], times[-1] - times[0], text) for text in texts]


def over_http(url, prompts, tokens):
    async def one(client, started, prompt):
        body = {"model": "m", "prompt": prompt, "max_tokens": tokens, "temperature": 0}
        body |= {"ignore_eos": True, "stream": True, "stream_options": {"include_usage": True}}
        times = []
        text = ""
        usage = None
        async with client.stream("POST", f"{url}/v1/completions", json=body) as response:
            if response.is_error:
                raise SystemExit(f"{response.headers.get('server')}: {await response.aread()}")
            async for line in response.aiter_lines():
                if line.startswith("data: {"):
                    chunk = json.loads(line[6:])
                    times.append(time.monotonic() - started)
                    text += "".join(choice["text"] for choice in chunk["choices"])
                    usage = chunk.get("usage") or usage
        if usage["completion_tokens"] != tokens:
            raise SystemExit(f"an answer has {usage['completion_tokens']} tokens, not {tokens}")
        return times[0], times[-1], text

    async def together():
        async with httpx.AsyncClient(timeout=900, trust_env=False) as client:
            started = time.monotonic()
            return await asyncio.gather(*(one(client, started, prompt) for prompt in prompts))

    return asyncio.run(together())


SYSTEMS = {"ringserve": ringserve, "llama.cpp": llama_cpp, "transformers": transformers}
