"""`ringserve batch`

A run's input and models are fixed at its start. An error is saved only if its line is known to be
at fault. Any other refusal is waited out, or else stops the run with that line still open.
"""

import argparse
import asyncio
import math
import random
import secrets
import ssl
import stat
from collections import Counter, deque
from collections.abc import Awaitable
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any
from urllib.parse import quote

import httpx2
import msgspec
from msgspec import Struct

from ringserve.cli import gateways, options
from ringserve.cli.batch_files import Files
from ringserve.cli.batch_input import Line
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
OWN_FAULTS = (
    *("invalid_json", "invalid_value", "unsupported_parameter", "context_length_exceeded"),
    *("body_too_large", "idempotency_key_reused", "generation_retired", "resend_expired"),
)
"""After the last three, the line's key has had its answer, and another would be billed again."""
FAILURES = ("model_error", "internal_error")
"""Either the line or the model is at fault."""
MOST_FAILURES = 3
OF_MODELS = ("model_not_found", "permission_denied", "no_ring", "stalled")
MOST_REFUSALS = 3
"""After so many refusals that other lines may be spared, a line is set aside for the next pass. So
are all lines of its model, if none was answered meanwhile."""
BUSY = ("overloaded", "rate_limit_exceeded")
BROKEN = (httpx2.TransportError, ssl.SSLError)
NO_MODEL = "no model is loaded"
GIVE_UP_S = 600.0
"""The run stops once no gateway has been able to serve for this long."""
LAPSE_S = 300.0
"""An outage is over once nothing has been turned away for this long."""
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
    with args.input.open("rb") as source, args.output.open("a+b") as output:
        files = Files(source, output, args.generation)
        try:
            if files.done < files.total:
                asyncio.run(_Run(files, gateways.urls(args), args.generation).run())
            files.check_output()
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


class Outage:
    """For how long lines have been turned away, with none answered."""

    def __init__(self) -> None:
        self._since = self._noted_at = -math.inf
        self._why = ""

    def cause(self, now: float) -> str:
        """Empty if the lines have since been taken. They may then wait for any time."""
        return self._why if now - self._noted_at < LAPSE_S else ""

    def note(self, now: float, why: str) -> None:
        """Raise once it is time to stop."""
        if not self.cause(now):
            self._since = now
        self._noted_at, self._why = now, why
        if now - self._since > GIVE_UP_S:
            raise RingserveError(f"nothing was answered for {duration(GIVE_UP_S)}: {why}")

    def note_load(self, now: float, why: str) -> None:
        """A gateway is busy, which is service."""
        self._since, self._noted_at, self._why = now, now, why

    def end(self) -> None:
        self._why = ""


class _Model(Struct):
    id: str


class _List(Struct):
    data: list[_Model]


class _Run:
    def __init__(self, files: Files, urls: list[str], generation: int | None) -> None:
        self._files, self._generation = files, generation
        self._window = Window(min(MOST_REQUESTS, raise_file_limit() // 2))
        self._urls = urls
        self._http = self._client(urls)
        self._default: str | None = None
        """The model of the lines that name none."""
        self._last_model: str | None = None
        self._answers: Counter[str | None] = Counter()
        """By model."""
        self._away: set[str | None] = set()
        """The models whose lines this pass leaves out."""
        self._requests = self._bytes = 0
        self._has_room = asyncio.Event()
        self._outage = Outage()
        self._retired = ""
        """Why `--generation` takes no more lines, once it does not."""

    def _client(self, urls: list[str]) -> httpx2.AsyncClient:
        named = {"Ringserve-Generation": str(self._generation)} if self._generation else {}
        try:
            transport = AsyncTransport(urls)
        except ValueError as error:
            raise OptionError(f"--url: {error}") from None
        headers = gateways.headers() | named
        return httpx2.AsyncClient(
            transport=transport, base_url="http://any", headers=headers, timeout=None
        )

    async def run(self) -> None:
        files = self._files
        try:
            async with self._http, asyncio.TaskGroup() as tasks:
                watchers = [tasks.create_task(self._report())]
                await (self._check_generation() if self._generation else self._fix_models())
                files.begin(self._default)
                watchers.append(tasks.create_task(self._watch_health()))
                await self._send_open_lines(tasks)
                while files.done < files.total and not (self._retired or files.input_has_changed):
                    await asyncio.sleep(random.uniform(1, 2))
                    await self._send_open_lines(tasks)
                for watcher in watchers:
                    watcher.cancel()
        except* (RingserveError, OSError) as errors:
            raise errors.exceptions[0] from None
        if files.input_has_changed:
            raise RingserveError("the input changed during the run; put it back to continue")
        if files.done < files.total:
            raise RingserveError(f"{self._retired}, so the open lines need a new run")

    async def _send_open_lines(self, tasks: asyncio.TaskGroup) -> None:
        """One pass over the input. Lines that are set aside stay open for the next."""
        self._away.clear()
        for line in self._files.left():
            await self._wait_for_fewer_than(self._window.size)
            if self._retired:
                break
            if line.problem or (line.model or self._default) not in self._away:
                body = line.body(self._default)
                self._requests, self._bytes = self._requests + 1, self._bytes + len(body)
                tasks.create_task(self._finish(line, body))
            await asyncio.sleep(0)  # A burst of new connections would hold up the others.
        await self._wait_for_fewer_than(1)

    async def _wait_for_fewer_than(self, requests: int) -> None:
        while self._requests >= requests or self._bytes > MOST_BYTES:
            self._has_room.clear()
            await self._has_room.wait()

    async def _check_generation(self) -> None:
        response = await _first_contact(self._http.post("/tokenize", json={"prompt": ""}))
        # A generation that takes no new request may still answer a resend.
        if response.status_code == 404 or (response.status_code == 410 and self._files.is_new):
            raise RingserveError(_error_of(response)["message"])

    async def _fix_models(self) -> None:
        """Settle the default model. A new run is refused if a line names one that is not served."""
        files, is_first = self._files, True
        while files.models:
            try:
                served = await self._served()
            except RingserveError as error:
                if is_first:
                    raise
                served, why = [], str(error)
            else:
                why = "the model that began this run is not served" if served else NO_MODEL
            self._default, is_first = files.default_model(served), False
            if served and files.is_new:
                for model, number in files.models.items():
                    if model and model not in served:
                        names = " or ".join(map(repr, served))
                        text = f"line {number}: the model {model!r} is not served; ask for {names}"
                        raise RingserveError(text)
            if self._default or not (files.is_new or None in files.models):
                break
            self._outage.note(clock.now(), why)
            await asyncio.sleep(1)
        self._outage.end()

    async def _served(self) -> list[str]:
        """The models that any gateway lists, since one may be behind. The default is first."""

        async def listed(url: str) -> list[str] | RingserveError:
            try:
                async with self._client([url]) as http:
                    response = await _first_contact(http.get("/v1/models"))
                return [each.id for each in msgspec.json.decode(response.content, type=_List).data]
            except msgspec.DecodeError:
                text = f"{url} lists no models ({_error_of(response)['message']}); check `--url`"
                return RingserveError(text)
            except RingserveError as error:
                return error

        lists = await asyncio.gather(*map(listed, self._urls))
        if not (heard := [each for each in lists if isinstance(each, list)]):
            raise RingserveError(str(lists[0]))
        return list(dict.fromkeys(chain(*sorted(heard, key=len, reverse=True))))

    async def _finish(self, line: Line, body: bytes) -> None:
        began = clock.now()
        if line.problem:
            message = f"line {line.number}: {line.problem}"
            self._files.write(line, None, {"code": "invalid_line", "message": message})
        elif response := await self._send(line, body):
            answer = _json_of(response)
            described = {
                "status_code": response.status_code,
                "request_id": response.headers.get("x-request-id") or answer.get("id"),
                "body": answer,
            }
            if response.is_success:
                usage = answer["usage"]
                tokens = usage.get("completion_tokens", usage.get("output_tokens", 0))
                self._window.note(clock.now() - began, tokens)
                self._outage.end()
                self._files.write(line, described, None)
            else:
                error = _error_of(response)
                error["message"] = f"line {line.number}: {error['message']}"
                self._files.write(line, described, error)
        self._requests, self._bytes = self._requests - 1, self._bytes - len(body)
        self._has_room.set()

    async def _send(self, line: Line, body: bytes) -> httpx2.Response | None:
        """Send a line until it is answered or known to be at fault. Its key makes that safe.

        Return None to leave it open, so that it keeps no other line from being sent.
        """
        key, failures, refusals = self._files.id(line), 0, 0
        model = self._last_model = line.model or self._default
        answers = self._answers[model]
        while True:
            response = await self._post(line.url, body, key)
            if _is_answer(response):
                self._answers[model] += 1
                return response
            code, why = _error_of(response).values()
            is_unnamed = line.model is None and not self._files.has_fixed_model
            if code == "idempotency_key_reused" and is_unnamed and body != line.body(None):
                body = line.body(None)
                continue
            if self._generation and code == "generation_retired":
                self._retired = why
                return None
            if code in OWN_FAULTS or (self._generation and code == "model_not_found"):
                return response
            failures += code in FAILURES
            if failures == MOST_FAILURES:
                return response
            # The last failure counts only just after the model has been seen to work.
            if failures == MOST_FAILURES - 1 and not (
                code in FAILURES and await self._works(line.url, model)
            ):
                failures -= 1
            if code in BUSY:
                self._outage.note_load(clock.now(), why)
            else:
                self._outage.note(clock.now(), why)
            is_of_model = code in OF_MODELS or (code in FAILURES and failures < MOST_FAILURES - 1)
            refusals += is_of_model or (code == "http_error" and response.is_client_error)
            if refusals >= MOST_REFUSALS:
                if is_of_model and self._answers[model] == answers:
                    self._away.add(model)
                return None
            asked = response.headers.get("retry-after", "")
            pause_s = min(int(asked), 60) if asked.isdecimal() else 1
            await asyncio.sleep(pause_s * random.uniform(1, 2))

    async def _works(self, path: str, model: str | None) -> bool:
        """Whether the model can make one token, for a prompt that is not the input's."""
        body: dict[str, object] = {"model": model, "max_tokens": 1, "service_tier": "flex"}
        if path == "/v1/completions":
            body["prompt"] = "a"
        else:
            path, body["messages"] = "/v1/chat/completions", [{"role": "user", "content": "a"}]
        key = f"batch_check_{secrets.token_hex(16)}"
        return _is_answer(await self._post(path, msgspec.json.encode(body), key))

    async def _post(self, path: str, body: bytes, key: str) -> httpx2.Response:
        try:
            return await self._http.post(path, content=body, headers={"Idempotency-Key": key})
        except BROKEN as error:
            text = f"a gateway is down or has no ring; see `ringserve status` ({error})"
            return httpx2.Response(503, json={"error": {"message": text}})

    async def _watch_health(self) -> None:
        """A gateway holds flex work for minutes with no ring, so no line would show that soon."""
        while True:
            done = self._files.done
            await asyncio.sleep(PROGRESS_S)
            if done == self._files.done:
                model = None if self._generation else self._last_model
                with suppress(*BROKEN):
                    response = await self._http.get("/health/" + quote(model or "", safe=""))
                    if _error_of(response)["code"] == "no_ring":
                        self._outage.note(clock.now(), "no ring can answer; see `ringserve status`")

    async def _report(self) -> None:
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
            why = self._outage.cause(clock.now())
            say(", ".join(words) + (f"; waiting: {why}" if why else ""))


async def _first_contact(asking: Awaitable[httpx2.Response]) -> httpx2.Response:
    """A mistake in the command is refused at once, and not waited out."""
    try:
        response = await asking
    except (*BROKEN, httpx2.InvalidURL) as error:
        raise RingserveError(f"cannot reach a gateway: {error}") from None
    if response.status_code == 401:
        raise RingserveError(gateways.NEEDS_KEY)
    if response.status_code == 403:
        raise RingserveError(_error_of(response)["message"])
    return response


def _is_answer(response: httpx2.Response) -> bool:
    return response.is_success and "usage" in _json_of(response)


def _json_of(response: httpx2.Response) -> dict[str, Any]:
    try:
        return msgspec.json.decode(response.content, type=dict[str, Any])
    except msgspec.DecodeError:  # A proxy wrote it.
        return {}


def _error_of(response: httpx2.Response) -> dict[str, str]:
    status = "the body is no completion" if response.is_success else f"HTTP {response.status_code}"
    unknown = {"code": "http_error", "message": status}
    error = _json_of(response).get("error")
    return {k: error.get(k, v) for k, v in unknown.items()} if isinstance(error, dict) else unknown
