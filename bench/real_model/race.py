"""Races a model that is split over two workers. Each worker has half of this process's cores.

The front ends and the client share the same cores. Prompts have 128 tokens and greedy answers 64.
Rates for several streams include prefill. Rounds alternate between the systems, and each system
starts anew. It needs the `compare` extra, and uses eight ports of the loopback. A system is one of:

    ringserve:PRECISION[:CHECKOUT]    another checkout has its own .venv, and may know only `auto`
    llama.cpp:PRECISION:FOLDER        the folder has llama-server and ggml-rpc-server
"""

import argparse
import json
import os
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from pathlib import Path
from random import Random

import psutil
from compare import prompts_from
from to_gguf import write_gguf

from ringserve.backends.answer import Options
from ringserve.backends.reference import Reference
from ringserve.weights.pinning import resolve_model

CORES = sorted(os.sched_getaffinity(0))
HALVES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]
ANSWER_TOKENS = 64
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class System:
    def __init__(self, model, layers, port, scratch):
        self.model, self.layers, self.port, self.scratch = model, layers, port, scratch
        self.cut = round((layers + 3) / 2)  # The second worker also computes the logits.
        self.started = []

    def spawn(self, command, cores=CORES):
        words = ["taskset", "-c", ",".join(map(str, cores)), *command.split()]
        with (self.scratch / "log").open("a") as log:
            self.started.append(psutil.Popen(words, cwd=self.scratch, stdout=log, stderr=log))
        return self.started[-1]

    def stop(self):
        living = [process for process in self.started if process.poll() is None]
        family = living + [child for each in living for child in each.children(recursive=True)]
        for process in family:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(family, 1)

    def ringserve(self, precision, checkout=None):
        python = Path(checkout, ".venv/bin/python").absolute() if checkout else sys.executable
        command, port = f"{python} -m ringserve", self.port
        self.spawn(f"{command} init --loaders 127.0.0.1:{port + 1}").wait()
        self.spawn(f"{command} loader --listen 127.0.0.1:{port + 1} --monitor 127.0.0.1:{port + 2}")
        self.spawn(f"{command} gateway --listen 127.0.0.1:{port}")
        for index, cores in enumerate(HALVES):
            address = f"127.0.0.1:{port + 3 + index}"
            self.spawn(f"{command} agent --name h{index} --listen {address}", cores)
        (self.scratch / "plan.toml").write_text(
            f'name = "m"\nmodel = "{self.model}"\n[limits]\nqueue_s = 600\n'
            f'[[rings]]\nname = "r"\nstages = [{{host = "h0", layers = "0-{self.cut - 1}"}}, '
            f'{{host = "h1", layers = "{self.cut}-{self.layers - 1}"}}]\n'
            + ("" if precision == "auto" else f'[llama]\nprecision = "{precision}"\n')
        )
        if self.spawn(f"{command} load plan.toml").wait():
            raise SystemExit((self.scratch / "log").read_text())

    def llama_cpp(self, precision, folder):
        write_gguf(self.model, self.scratch / "model.gguf", precision)
        programs, ports = Path(folder).absolute(), (self.port + 3, self.port + 4)
        for port, cores in zip(ports, HALVES, strict=True):
            options = f"-H 127.0.0.1 -p {port} -t {len(cores)}"
            worker = self.spawn(f"{programs}/ggml-rpc-server {options}", cores)
            while not worker.net_connections():
                time.sleep(0.01)
        cache, flash = ("f32", "off") if precision == "f32" else ("f16", "auto")
        server = self.spawn(
            f"{programs}/llama-server -m model.gguf --host 127.0.0.1 --port {self.port} --offline "
            f"--no-webui --cache-ram 0 --threads-http 70 -ctk {cache} -ctv {cache} -fa {flash} "
            f"-t {len(CORES)} -np 64 -c {64 * 2304} -ngl 99 "
            f"--rpc 127.0.0.1:{ports[0]},127.0.0.1:{ports[1]} "
            f"-ts {self.cut},{self.layers - self.cut + 1}"
        )
        while server.poll() is None:
            with suppress(OSError):
                return self.ask([500, 501], 2)
            time.sleep(0.1)
        raise SystemExit((self.scratch / "log").read_text())

    def ask(self, prompt, tokens):
        body = {"model": "m", "prompt": prompt, "max_tokens": tokens, "temperature": 0}
        body |= {"ignore_eos": True, "stream": True, "stream_options": {"include_usage": True}}
        url, data = f"http://127.0.0.1:{self.port}/v1/completions", json.dumps(body).encode()
        request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
        answer = argparse.Namespace(sent=time.monotonic(), times=[], text="", usage=None)
        with OPENER.open(request, timeout=300) as response:
            for chunk in (json.loads(line[6:]) for line in response if line.startswith(b"data: {")):
                for choice in chunk["choices"]:
                    answer.times.append(time.monotonic())
                    answer.text += choice["text"]
                answer.usage = chunk.get("usage") or answer.usage
        if answer.usage["completion_tokens"] != tokens:
            raise SystemExit(f"an answer does not have {tokens} tokens: {answer.usage}")
        return answer

    def together(self, prompts, tokens):
        with ThreadPoolExecutor(len(prompts)) as pool:
            return list(pool.map(lambda prompt: self.ask(prompt, tokens), prompts))


def measure(system, reference, seed, counts):
    """Return the figures, and the last prompts with their answers."""
    short = prompts_from(reference.tokenizer, Random(seed), 128)
    for streams in 1, 16:
        system.together(list(islice(short, streams)), 8)
    figures = {}
    for streams in counts:
        psutil.cpu_times_percent(percpu=True)
        answers = system.together(prompts := list(islice(short, streams)), ANSWER_TOKENS)
        start = answers[0].times[0] if streams == 1 else min(answer.sent for answer in answers)
        tokens = streams * ANSWER_TOKENS - (streams == 1)
        figures[streams] = round(tokens / (max(each.times[-1] for each in answers) - start), 1)
    shares = psutil.cpu_times_percent(percpu=True)
    for kind in "idle", "steal":  # Percentages, with the last number of streams.
        figures[kind] = round(sum(getattr(shares[core], kind) for core in CORES) / len(CORES))
    long = system.ask(next(prompts_from(reference.tokenizer, Random(~seed * 99), 2000)), 2)
    figures["first_s"] = round(long.times[0] - long.sent, 2)
    return figures, list(zip(prompts, answers, strict=True))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("systems", nargs="+")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one a round")
    parser.add_argument("--streams", type=int, nargs="+", default=[1, 16, 64])
    parser.add_argument("--check", type=int, default=8, help="answers to compare with `auto`'s")
    parser.add_argument("--port", type=int, default=26000)
    args = parser.parse_args()
    model = resolve_model(args.model, Path.cwd())
    reference = Reference(model)
    options = Options(ANSWER_TOKENS, ignore_eos=True, temperature=0)
    for seed in args.seeds:
        for name in args.systems:
            kind, *variant = name.split(":")
            with tempfile.TemporaryDirectory() as scratch:
                system = System(model, reference.pin.layers, args.port, Path(scratch))
                try:
                    getattr(system, kind.replace(".", "_"))(*variant)
                    figures, asked = measure(system, reference, seed, args.streams)
                finally:
                    system.stop()
            same = 0
            for prompt, answer in asked[: args.check]:
                text = b"".join(piece for _, piece, _ in reference.generate(prompt, options))
                same += text.decode(errors="replace") == answer.text
            print(name, seed, json.dumps(figures), f"same {same}/{args.check}", flush=True)


if __name__ == "__main__":
    main()
