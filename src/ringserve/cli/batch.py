"""`ringserve batch`"""

import argparse
import asyncio
import math
import random
import stat
from collections import deque
from pathlib import Path
from typing import Any

import httpx2
import msgspec

from ringserve.cli import gateways, options
from ringserve.cli.batch_files import Files, Line
from ringserve.cli.terminal import count, duration, say, show_result
from ringserve.client.transport import AsyncTransport
from ringserve.protocol.node import raise_file_limit
from ringserve.system import clock
from ringserve.system.errors import OptionError, RingserveError

LEAST_REQUESTS, MOST_REQUESTS = 128, 4096
MOST_BYTES = 128 << 20
"""Of the bodies in flight."""
SLOWDOWN = 3
"""More requests are sent at once until a token takes this many times as long as it has at best."""
PASSING = (408, 409, 429, 502, 503, 504)
MOST_FAILURES = 3
"""A line that has had so many 500s is an error. The transport makes a late failure one of those."""
GIVE_UP_S = 600.0
"""The run stops once no gateway has been able to serve for this long."""
PROGRESS_S = 5.0
PACE_REPORTS = 24
"""The time left is at the pace of so many recent reports."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    gateways.add_arguments(parser)
    options.add_json(parser)
    parser.add_argument("input", type=Path, metavar="IN.jsonl")
    parser.add_argument("output", type=Path, metavar="OUT.jsonl")
    parser.add_argument(
        "--generation",
        type=options.whole_number(1, 10**17),
        metavar="N",
        help="let only this generation answer",
    )
    parser.epilog = "To continue a run that has stopped, give the same command again."


def run(args: argparse.Namespace) -> None:
    if not stat.S_ISREG(args.input.stat().st_mode):
        raise RingserveError(f"{args.input} is read more than once, so it must be a plain file")
    if args.output.exists() and not args.output.is_file():
        raise RingserveError(f"{args.output} records the run, so it must be a plain file")
    with args.output.open("a+b") as output:
        files = Files(args.input, output, args.generation)
        try:
            if files.done < files.total:
                asyncio.run(_Run(files, gateways.urls(args), args.generation).run())
        finally:
            files.sync()
            args.known_so_far.update(lines=files.total, done=files.done, failed=files.failed)
            if files.done < files.total and not files.is_new:
                say(f"stopped at {files.done:,} of {files.total:,}; the same command continues")
    if files.failed == files.total > 0:
        raise RingserveError(f"no line was answered; {args.output} gives each one's error")
    summary = f"{count(files.done, 'line')} in {args.output}, with {count(files.failed, 'error')}"
    show_result(args.json, args.known_so_far, summary)


class Window:
    """How many requests to have in flight: enough to fill the rings, with a short queue behind."""

    def __init__(self, most: int) -> None:
        self._most = most
        self.size = min(LEAST_REQUESTS, most)
        self._best_token_s = math.inf
        self._answers, self._tokens, self._seconds = 0, 0, 0.0

    def note(self, seconds: float, tokens: int) -> None:
        self._answers += 1
        self._tokens += max(1, tokens)
        self._seconds += seconds
        if self._answers >= self.size:
            token_s = self._seconds / self._tokens
            self._best_token_s = min(self._best_token_s, token_s)
            gain = min(max(SLOWDOWN * self._best_token_s / token_s, 0.5), 2)
            self.size = min(max(round(gain * self.size), LEAST_REQUESTS), self._most)
            self._answers, self._tokens, self._seconds = 0, 0, 0.0


class _Run:
    def __init__(self, files: Files, urls: list[str], generation: int | None) -> None:
        self._files, self._generation = files, generation
        self._window = Window(min(MOST_REQUESTS, raise_file_limit() // 2))
        named = {"Ringserve-Generation": str(generation)} if generation else {}
        try:
            self._http = httpx2.AsyncClient(
                transport=AsyncTransport(urls),
                base_url="http://any",
                headers=gateways.headers() | named,
                timeout=None,
            )
        except ValueError as error:
            raise OptionError(f"--url: {error}") from None
        self._requests = self._bytes = 0
        self._has_room = asyncio.Event()
        self._trouble: tuple[float, str] | None = None
        """Since when no gateway has been able to serve, and why not."""

    async def run(self) -> None:
        try:
            async with self._http, asyncio.TaskGroup() as tasks:
                await self._check()
                self._files.begin()
                watching = tasks.create_task(self._watch())
                for line in self._files.left():
                    await self._wait_for_fewer_than(self._window.size)
                    self._requests, self._bytes = self._requests + 1, self._bytes + len(line.body)
                    tasks.create_task(self._finish(line))
                await self._wait_for_fewer_than(1)
                watching.cancel()
        except* (RingserveError, OSError) as errors:
            raise errors.exceptions[0] from None

    async def _wait_for_fewer_than(self, requests: int) -> None:
        while self._requests >= requests or self._bytes > MOST_BYTES:
            self._has_room.clear()
            await self._has_room.wait()

    async def _check(self) -> None:
        """Refuse a mistake that would otherwise turn every line into an error."""
        try:
            if not self._generation:
                response = await self._http.get("/v1/models")
            else:
                response = await self._http.post("/tokenize", json={"prompt": ""})
        except (httpx2.TransportError, httpx2.InvalidURL) as error:
            raise RingserveError(f"cannot reach a gateway: {error}") from None
        if response.status_code == 401:
            raise RingserveError(gateways.NEEDS_KEY)
        if response.status_code in (403, 404) or (
            response.status_code == 410 and self._files.is_new
        ):
            raise RingserveError(_error_of(response)["message"])

    async def _finish(self, line: Line) -> None:
        if line.problem:
            message = f"line {line.number}: {line.problem}"
            self._files.write(line, None, {"code": "invalid_line", "message": message})
        else:
            began = clock.now()
            response = await self._send(line)
            body = _json_of(response)
            described = {
                "status_code": response.status_code,
                "request_id": response.headers.get("x-request-id") or body.get("id"),
                "body": body,
            }
            if response.is_success:
                usage = body["usage"]
                tokens = usage.get("completion_tokens", usage.get("output_tokens", 0))
                self._window.note(clock.now() - began, tokens)
                self._files.write(line, described, None)
            else:
                error = _error_of(response)
                error["message"] = f"line {line.number}: {error['message']}"
                self._files.write(line, described, error)
        self._requests, self._bytes = self._requests - 1, self._bytes - len(line.body)
        self._has_room.set()

    async def _send(self, line: Line) -> httpx2.Response:
        """Send a line until it has an answer or a lasting refusal. Its key makes that safe."""
        headers = {"Idempotency-Key": self._files.id(line)}
        failures = 0
        while True:
            pause_s, trouble = 1.0, ""
            try:
                response = await self._http.post(line.url, content=line.body, headers=headers)
            except httpx2.TransportError as error:
                trouble = f"a gateway is down or has no ring; see `ringserve status` ({error})"
            else:
                if response.status_code == 401:
                    raise RingserveError(gateways.NEEDS_KEY)
                if response.is_success and "usage" not in _json_of(response):
                    raise RingserveError("the server's answer is not a completion; check `--url`")
                failures += response.status_code == 500
                if response.status_code not in (*PASSING, 500) or failures == MOST_FAILURES:
                    self._trouble = None
                    return response
                asked = response.headers.get("retry-after", "")
                pause_s = min(int(asked), 60) if asked.isdecimal() else pause_s
                is_served = response.status_code in (429, 500)
                trouble = "" if is_served else _error_of(response)["message"]
            since = self._trouble[0] if self._trouble else clock.now()
            self._trouble = (since, trouble) if trouble else None
            if clock.now() - since > GIVE_UP_S:
                raise RingserveError(f"nothing was answered for {duration(GIVE_UP_S)}: {trouble}")
            await asyncio.sleep(pause_s * random.uniform(1, 2))

    async def _watch(self) -> None:
        files = self._files
        recent = deque([(clock.now(), files.done)], PACE_REPORTS)
        while True:
            await asyncio.sleep(PROGRESS_S)
            files.sync()
            words = [
                f"{files.done:,} of {count(files.total, 'line')}",
                count(files.failed, "error"),
            ]
            words.append(f"{self._requests:,} under way")
            if per_s := (files.done - recent[0][1]) / (clock.now() - recent[0][0]):
                words.append(f"about {duration((files.total - files.done) / per_s)} left")
            recent.append((clock.now(), files.done))
            say(", ".join(words) + (f"; waiting: {self._trouble[1]}" if self._trouble else ""))


def _json_of(response: httpx2.Response) -> dict[str, Any]:
    try:
        return msgspec.json.decode(response.content, type=dict[str, Any])
    except msgspec.DecodeError:  # A proxy wrote it.
        return {}


def _error_of(response: httpx2.Response) -> dict[str, str]:
    unknown = {"code": "http_error", "message": f"HTTP {response.status_code}"}
    error = _json_of(response).get("error")
    return {k: error.get(k, v) for k, v in unknown.items()} if isinstance(error, dict) else unknown
