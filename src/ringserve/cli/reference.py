"""`ringserve reference`"""

import argparse
import sys
import time
from pathlib import Path

from ringserve.api.errors import ApiError
from ringserve.api.ids import ID_BYTES, CompletionId
from ringserve.api.prompt import prepare
from ringserve.api.request import parse
from ringserve.api.response import Heading, whole
from ringserve.api.text import AnswerText
from ringserve.backends.reference import Reference
from ringserve.backends.registry import resolve_model
from ringserve.errors import RingserveError
from ringserve.gateway.tenants import ANYONE
from ringserve.plan.schema import Limits


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", metavar="MODEL_DIR")
    parser.add_argument(
        "--context-tokens",
        type=int,
        default=Limits().context_tokens,
        metavar="N",
        help="the plan's limits.context_tokens (default: %(default)s)",
    )
    parser.epilog = "Reads one request body a line, and prints one response or error a line."


def run(args: argparse.Namespace) -> None:
    reference = Reference(resolve_model(args.model, Path.cwd()))
    context_tokens = min(args.context_tokens, reference.pin.context_tokens or args.context_tokens)
    refusals = []
    for number, line in enumerate(sys.stdin.buffer, 1):
        if not line.strip():
            continue
        try:
            response = _answer(reference, line, context_tokens, args.model)
        except ApiError as error:
            response = error.body()
            refusals.append(f"line {number}: {error}")
        sys.stdout.buffer.write(response + b"\n")
        sys.stdout.buffer.flush()
    if refusals:
        raise RingserveError(f"{len(refusals)} refused, the first on {refusals[0]}")


def _answer(reference: Reference, body: bytes, context_tokens: int, model: str) -> bytes:
    ask = parse(body, chat=None)
    name = CompletionId(ask.chat, 0, bytes(ID_BYTES), ask.input_hash(ANYONE))
    prompt = prepare(ask, reference.tokenizer, context_tokens, name.request)
    tokens = list(reference.generate(prompt.tokens, prompt.options))
    text = AnswerText(prompt.options.stop)
    pieces = [text.add(piece, finish) for _, piece, finish in tokens]
    heading = Heading(name, ask.model or model, len(prompt.tokens), 0, prompt.drawn_seed)
    return whole(heading, int(time.time()), "".join(pieces), len(tokens), tokens[-1][2])
