"""Times SmolLM2-135M on ringserve, llama.cpp and transformers, on the same cores.

Needs the `compare` extra, and llama.cpp's programs in build/llama.cpp/BUILD/bin. The build `conda`
is conda-forge's, and `source` is compiled on this machine with GGML_RPC=ON. A system is one of:

    ringserve:STAGES[:ENGINE[:THREADS]]
    llama.cpp:BUILD:PRECISION[:RPC_SERVERS]
    transformers:PRECISION

Every system gets the same prompts, as token ids that share no prefix, and answers greedily. Rounds
alternate between the systems, so that a busy machine slows them alike. `same` counts the answers
that equal the reference's.
"""

import argparse
import os
import tempfile
from contextlib import ExitStack
from pathlib import Path
from pydoc_data.topics import topics
from random import Random
from statistics import median

from systems import SYSTEMS

from ringserve.backends.answer import Options
from ringserve.backends.reference import Reference
from ringserve.weights.pinning import resolve_model

DEFAULT_SYSTEMS = (
    "ringserve:3 ringserve:1 ringserve:3:torch llama.cpp:source:f32 llama.cpp:source:bf16 "
    "llama.cpp:source:f32:3 llama.cpp:conda:f32 transformers:f32 transformers:bf16"
)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("systems", nargs="*", default=DEFAULT_SYSTEMS.split())
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:8])
    parser.add_argument("--streams", type=int, nargs="+", default=[1, 64])
    parser.add_argument("--prompt-tokens", type=int, default=128)
    parser.add_argument("--answer-tokens", type=int, default=128)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--check", type=int, default=64, help="answers checked in each round")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(2)))
    parser.add_argument("--llama-builds", type=Path, default=Path("build/llama.cpp"))
    parser.add_argument("--llama-options", default="")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    args = parser.parse_args()
    args.model = resolve_model(args.model, Path.cwd())
    return args


def prompts_from(tokenizer, random, length):
    """Passages of Python's manual, each after a random token that defeats prefix caches."""
    manual = tokenizer.text(" ".join(" ".join(topics.values()).split())).tolist()
    for first in random.sample(range(300, 20_000), 10_000):
        start = random.randrange(len(manual) - length)
        yield [first, *manual[start : start + length - 1]]


def figures(answers, tokens):
    firsts, lasts, _ = zip(*answers, strict=True)
    gaps = [(last - first) / (tokens - 1) for first, last, _ in answers]
    return len(answers) * tokens / max(lasts), median(firsts) * 1e3, median(gaps) * 1e3


def compare(args, systems, streams, reference, new_prompt):
    options = Options(args.answer_tokens, ignore_eos=True, temperature=0)
    results = {name: [] for name in systems}
    same = dict.fromkeys(systems, 0)
    for _ in range(args.rounds):
        prompts = [new_prompt() for _ in range(streams)]
        expected = [
            b"".join(text for _, text, _ in reference.generate(prompt, options))
            for prompt in prompts[: args.check]
        ]
        for name, answer in systems.items():
            answers = answer(prompts, args.answer_tokens)
            results[name].append(figures(answers, args.answer_tokens))
            for (*_, text), wanted in zip(answers, expected, strict=False):
                same[name] += text == wanted.decode(errors="replace")
    for name, rounds in results.items():
        rates, firsts, gaps = zip(*rounds, strict=True)
        print(
            f"| {name} | {streams} | {median(rates):.0f} ({min(rates):.0f}-{max(rates):.0f}) "
            f"| {median(firsts):.0f} | {median(gaps):.1f} "
            f"| {same[name]}/{args.rounds * min(streams, args.check)} |",
            flush=True,
        )


def main():
    args = parse_arguments()
    # The client keeps off the systems' cores, if there are others.
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(args.cores) or args.cores)
    reference = Reference(args.model)
    new_prompt = prompts_from(reference.tokenizer, Random(args.seed), args.prompt_tokens).__next__
    print(f"seed {args.seed}, cores {args.cores}, load {os.getloadavg()[0]:.1f}")
    print("| system | streams | tokens/s | first token, ms | gap, ms | same |")
    with ExitStack() as stack:
        systems = {}
        for name in args.systems:
            kind, *variant = name.split(":")
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            systems[name] = stack.enter_context(SYSTEMS[kind](args, scratch, *variant))
            systems[name]([new_prompt() for _ in range(4)], 8)
        for streams in args.streams:
            compare(args, systems, streams, reference, new_prompt)
    print(f"load {os.getloadavg()[0]:.1f}")


if __name__ == "__main__":
    main()
