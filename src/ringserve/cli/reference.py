"""`ringserve reference`"""

import argparse
import datetime
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from ringserve.backends.interface import ModelError
from ringserve.backends.reference import Reference
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError, failed_answer
from ringserve.gateway.api.ids import ID_BYTES, CompletionId, Endpoint
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import parse
from ringserve.gateway.instructions import Text
from ringserve.gateway.tenants import ANYONE
from ringserve.gateway.writers import writer_for
from ringserve.protocol.plan.schema import Limits, Reload
from ringserve.protocol.plan.url import is_url
from ringserve.system.errors import RingserveError
from ringserve.weights.download import temporary_copy
from ringserve.weights.pinning import resolve_model
from ringserve.weights.remote import Source


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", metavar="MODEL_DIR")
    parser.add_argument(
        "--context-tokens",
        type=int,
        default=Limits().context_tokens,
        metavar="N",
        help="the plan's limits.context_tokens (default: %(default)s)",
    )
    parser.add_argument(
        "--date",
        type=datetime.date.fromisoformat,
        metavar="YYYY-MM-DD",
        help="the day of the load, for a chat template that prints it (default: today, in UTC)",
    )
    parser.add_argument("--precision", help="the plan's llama.precision (default: auto)")
    parser.add_argument(
        "--api",
        choices=APIS,
        help="whose bodies these are (default: chat, or completions for one with a prompt)",
    )
    parser.epilog = "Reads one request body a line, and prints one response or error a line."


def run(args: argparse.Namespace) -> None:
    with ExitStack() as held:
        if is_url(args.model):
            folder = held.enter_context(temporary_copy(Source(args.model, Reload().place_s)))
        else:
            folder = resolve_model(args.model, Path.cwd())
        date = args.date and args.date.isoformat()
        reference = Reference(folder, date, precision=args.precision)
    context_tokens = min(args.context_tokens, reference.pin.context_tokens or args.context_tokens)
    refusals = []
    for number, line in enumerate(sys.stdin.buffer, 1):
        if not line.strip():
            continue
        try:
            response = answer(reference, line, context_tokens, args.model, args.api)
        except ApiError as error:
            response = APIS[args.api or "chat"].error_body(error)
            refusals.append(f"line {number}: {error}")
        # A call's arguments are as the model spaced them. JSON has no line break in a string.
        sys.stdout.buffer.write(b" ".join(response.splitlines()) + b"\n")
        sys.stdout.buffer.flush()
    if refusals:
        raise RingserveError(f"{len(refusals)} refused, the first on {refusals[0]}")


def answer(
    reference: Reference, body: bytes, context_tokens: int, model: str, api: Endpoint | None = None
) -> bytes:
    ask = APIS[api].parse(body) if api else parse(body, chat=None)
    name = CompletionId(ask.endpoint, 0, bytes(ID_BYTES), ask.input_hash(ANYONE))
    prompt = prepare(ask, reference.tokenizer, context_tokens, name.request)
    try:
        if prompt.several:
            tokens = list(reference.entries(prompt.tokens, prompt.several.choices))
        else:
            tokens = list(reference.generate(prompt.tokens, prompt.options))
    except ModelError as error:
        raise failed_answer(str(error)) from None
    text = prompt.answer_text()
    pieces = [text.add(piece, finish) for _, piece, finish in tokens]
    heading = prompt.heading(name, ask.model or model, 0, [token for token, _, _ in tokens])
    writer = writer_for(heading, int(time.time()), ask)
    return writer.whole(Text(0, "".join(pieces), len(tokens), tokens[-1][2], text.take_notes()))[0]
