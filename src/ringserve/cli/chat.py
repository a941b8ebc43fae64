"""`ringserve chat`"""

import argparse
import json
import sys
from collections.abc import Iterator
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, TextIO
from urllib.parse import urlsplit

from ringserve.cli import gateways
from ringserve.cli.terminal import plain, say
from ringserve.system.errors import RingserveError

SILENT_S = 600
"""A gateway ends every request well before this, unless it is frozen or gone."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    gateways.add_arguments(parser)
    parser.add_argument("message", nargs="*", help="ask this and exit")
    parser.add_argument("--model", metavar="NAME", help="default: the oldest that is served")
    parser.add_argument("--system", metavar="TEXT", help="a system message")
    parser.add_argument("--max-tokens", type=int, metavar="N", help="the longest answer")
    parser.add_argument("--seed", type=int, metavar="N")
    parser.epilog = (
        "Each line is a message. Ctrl-C cuts an answer short, and Ctrl-D ends the chat. "
        "An API key is taken from RINGSERVE_API_KEY."
    )


def run(args: argparse.Namespace) -> None:
    url = gateways.urls(args)[0]
    history = [{"role": "system", "content": args.system}] if args.system else []
    interactive = sys.stdin.isatty() and not args.message
    for line in [" ".join(args.message)] if args.message else _lines(interactive):
        asked = [*history, {"role": "user", "content": line}]
        body = {"messages": asked, "max_tokens": args.max_tokens, "seed": args.seed, "stream": True}
        body |= {"model": args.model} if args.model else {}
        try:
            history = [*asked, {"role": "assistant", "content": _print_answer(url, body)}]
        except (RingserveError, KeyboardInterrupt) as error:
            if not interactive:
                raise
            say(f"{str(error) or 'stopped'}; this turn is left out of the conversation")


def _lines(interactive: bool) -> Iterator[str]:
    if interactive:
        with suppress(ImportError):
            import readline  # noqa: F401  Importing it gives `input` editing and history.
    with suppress(EOFError):
        while True:
            if line := input("> " if interactive else "").lstrip("\ufeff").rstrip("\r"):
                yield line


def _print_answer(url: str, body: dict[str, Any]) -> str:
    """Thinking goes to standard error, so that a pipe gets the answer alone."""
    pieces = []
    thinking = False
    try:
        for delta in _stream(url, body):
            if thought := delta.get("reasoning"):
                _show(thought, sys.stderr)
                thinking = True
            if text := delta.get("content"):
                if thinking:
                    _show("\n\n", sys.stderr)
                    thinking = False
                pieces.append(text)
                _show(text, sys.stdout)
    except (OSError, HTTPException, ValueError) as error:
        raise RingserveError(f"cannot talk to the gateway at {url}: {error}") from error
    finally:
        if thinking or pieces:
            _show("\n", sys.stderr if thinking else sys.stdout)
    return "".join(pieces)


def _show(text: str, file: TextIO) -> None:
    shown = "".join(c if c in "\n\t" else plain(c) for c in text)
    print(shown if file.isatty() else text, end="", file=file, flush=True)


def _stream(url: str, body: dict[str, Any]) -> Iterator[dict[str, Any]]:
    parts, headers = urlsplit(url), gateways.headers()
    path = parts.path.rstrip("/").removesuffix("/v1") + "/v1/chat/completions"
    kind = HTTPSConnection if parts.scheme == "https" else HTTPConnection
    with closing(kind(parts.netloc, timeout=SILENT_S)) as connection:
        connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        if response.status == 401:
            raise RingserveError(gateways.NEEDS_KEY)
        if response.status != 200:
            raise RingserveError(_complaint(response.read()) or f"HTTP {response.status}")
        for line in response:
            if line.startswith(b"data: [DONE]"):
                return
            if line.startswith(b"data: "):
                event = json.loads(line[6:])
                if "error" in event:
                    raise RingserveError(_complaint(line[6:]))
                yield event["choices"][0]["delta"]
    raise RingserveError("the answer was cut short")


def _complaint(body: bytes) -> str:
    try:
        return plain(json.loads(body)["error"]["message"])
    except (ValueError, LookupError, TypeError):
        return ""
