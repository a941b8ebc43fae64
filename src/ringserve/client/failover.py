"""Which gateway a client asks next, when it leaves one, and from where it resumes a stream.

This needs only the standard library, so the transport and the benchmark's client share it.
"""

import asyncio
import math
import random
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any, NamedTuple

SILENT_S = 10.0
"""A stream gets a keep-alive every 5 s, so one that has missed two has lost its gateway."""
QUIET_S = 1.0
DOWN_S = 2.0
"""A stream that has been quiet for the first asks its gateway's `/live`. It leaves if that gets no
reply in the second, while another gateway is healthy. A false alarm costs only a resend."""
LOOK_S = 0.5
"""How often a quiet stream looks for those replies."""
ASK_S = 2.0
"""How often a gateway's `/live` is asked, while any request waits for it."""
ANSWER_S = 6.0
"""How long a gateway has to answer that."""
PATIENCE_S = 30.0
"""No further gateway is tried this long after the first failure. Heads hold a stream no longer."""
PAUSE_S = 1.0
"""About how long a broken stream waits, once every gateway has turned it away."""
UNAVAILABLE = (502, 503, 504)
TAKEN_OVER = 409
"""`stream_resumed`, for a resend that had not yet caught up, and so had no status line."""
PORT_CLOSED = -1
"""Stands for a status. A gateway that stops in good order closes its port, and still answers what
it has taken. One that has died resets those connections too."""
CLOSED_ASKS = 10
"""Nothing shows whether such a gateway has hung since. So after this many rounds of `ASK_S` it is
left, as soon as another one is healthy."""
NO_RING = 503
CUT_OFF_ASKS = 2
"""A gateway is cut off from the rings once it has had none, and another has, for so many rounds of
`ASK_S`. Gateways hear of a ring's recovery within less."""
TOO_LARGE = 413
COPY_HEADER = "Ringserve-Copy"
"""It asks for a copy of a stream's tokens, so that a resend need not decode them again."""
_COPY = re.compile(rb"^: copy ([A-Za-z0-9+/=]+)\n", re.MULTILINE)
_ID = re.compile(rb"^id: (.*)$", re.MULTILINE)
_END = re.compile(
    rb"^(data: \[DONE\]|event: (error|message_stop|response\.(completed|incomplete)))$",
    re.MULTILINE,
)
_PASSING = re.compile(
    rb'(id: .*\n)?event: error\ndata: .*"(gateway_stopping|stream_resumed|store_unavailable)".*\n\n'
)
"""Errors after which a stream can go on. It may be taken over by a try that was given up, when a
gateway wakes from a pause and finds that waiting. A key may be bound only after an early 200."""


@asynccontextmanager
async def timeout(
    seconds: float, gives_up: Callable[[float], bool] | None = None
) -> AsyncIterator[None]:
    """As `asyncio.timeout`, but time hardly counts while this program holds up its own loop.

    `gives_up` is told every `LOOK_S` how much time has counted, and may end the wait early.
    """
    loop, step_s = asyncio.get_running_loop(), min(seconds / 4, LOOK_S if gives_up else math.inf)
    timer: asyncio.TimerHandle

    def count(steps: float, due: float) -> None:
        nonlocal timer
        now = loop.time()
        is_punctual = now < due + seconds / 16
        steps += 1 if is_punctual else 0.125
        if steps * step_s >= seconds or (is_punctual and gives_up and gives_up(steps * step_s)):
            limit.reschedule(now)
        else:
            timer = loop.call_at(now + step_s, count, steps, now + step_s)

    async with asyncio.timeout(None) as limit:
        timer = loop.call_later(step_s, count, 0, loop.time() + step_s)
        try:
            yield
        finally:
            timer.cancel()


class _Health(NamedTuple):
    """A gateway's `/health` has had this status in every probe from one time to another."""

    status: int = 0
    since: float = -math.inf
    at: float = -math.inf


class Gateways:
    """A list of gateways, shared by all of a client's requests."""

    def __init__(self, urls: Iterable[str], status_of: Callable[[str], Awaitable[int]]) -> None:
        """`status_of` GETs a URL, and gives its status, `PORT_CLOSED`, or else 0."""
        self.urls = [url.rstrip("/").removesuffix("/v1") for url in urls]
        if not self.urls or not all(url.startswith(("http://", "https://")) for url in self.urls):
            raise ValueError("give a list of gateways' URLs, such as ['https://gw1:8443']")
        self._status_of = status_of
        self._failed: set[str] = set()
        self._probes: dict[str, tuple[float, asyncio.Task[int]]] = {}
        self._health: dict[str, _Health] = {}

    def pick(self, among: list[str]) -> str:
        """A gateway that has failed comes last until its `/health` is good again.

        So does one that owes a reply, since gateways are often lost together.
        """
        for url in list(self._failed):
            self._probe(url, "/health")
        sound = [url for url in among if url not in self._failed]
        awake = [url for url in sound if self._owed_s(url + "/health") < LOOK_S]
        return random.choice(awake or sound or among)

    def failed(self, url: str) -> None:
        self._failed.add(url)

    async def outlasts(self, url: str, waiting: "asyncio.Future[Any]") -> bool | None:
        """Wait for `waiting`. Return False instead as soon as the gateway is found silent.

        Return None if it is cut off from the rings, or has been stopping for long. Nothing then
        shows whether it will still answer.
        """
        closed = 0
        while not (await asyncio.wait([waiting], timeout=ASK_S))[0]:
            probe = self._probe(url, "/live")
            await asyncio.wait([waiting, probe], return_when=asyncio.FIRST_COMPLETED)
            if waiting.done():
                break
            closed += closed > 0 or probe.result() == PORT_CLOSED  # Its successor may answer now.
            if not probe.result():
                return False
            if (closed > CLOSED_ASKS and self._has_relief(url)) or self.is_cut_off(url):
                return None
        return True

    def is_down(self, url: str) -> bool:
        """Whether the gateway is silent while another is healthy. This also asks them again.

        The other's reply must be the newer, or the fault may be in this program's own network.
        """
        self._probe(url, "/live")
        if (owed_s := self._owed_s(url + "/live")) < LOOK_S:
            return False
        asked_at, _ = self._probes[url + "/live"]
        healthy = [o for o in self.urls if o != url and self._has_had_s(o, 200) >= 0]
        return owed_s >= DOWN_S and any(self._health[o].at > asked_at for o in healthy)

    def _owed_s(self, page_url: str) -> float:
        """For how long its latest probe has been waiting."""
        asked_at, probe = self._probes.get(page_url, (0, None))
        return time.monotonic() - asked_at if probe and not probe.done() else 0

    def is_cut_off(self, url: str) -> bool:
        """Whether the gateway lives, but only others have rings. This also asks them again."""
        if len(self.urls) == 1:
            return False
        own_s, least_s = self._has_had_s(url, NO_RING), CUT_OFF_ASKS * ASK_S
        return own_s >= 0 and self._has_relief(url, least_s) and own_s >= least_s

    def _has_relief(self, url: str, least_s: float = 0) -> bool:
        return max((self._has_had_s(o, 200) for o in self.urls if o != url), default=-1) >= least_s

    def _has_had_s(self, url: str, status: int) -> float:
        """For how long its `/health` has had this status, or -1. This also asks it again."""
        self._probe(url, "/health")
        known = self._health.get(url, _Health())
        is_so = known.status == status and time.monotonic() < known.at + SILENT_S
        return known.at - known.since if is_so else -1

    async def close(self) -> None:
        probes = [probe for _, probe in self._probes.values()]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)

    def _probe(self, url: str, page: str) -> "asyncio.Task[int]":
        """However many requests wait, a gateway is asked for each page once in `ASK_S`."""
        asked_at, probe = self._probes.get(url + page, (0, None))
        if probe is None or (probe.done() and time.monotonic() - asked_at > ASK_S):
            probe = asyncio.create_task(self._ask(url, page))
            self._probes[url + page] = time.monotonic(), probe
        return probe

    async def _ask(self, url: str, page: str) -> int:
        """Any status is a sign of life, since a proxy may keep the page to itself."""
        status = 0
        with suppress(TimeoutError):
            async with timeout(ANSWER_S):
                status = await self._status_of(url + page)
        if page == "/health":
            now, known = time.monotonic(), self._health.get(url, _Health())
            goes_on = known.status == status and now < known.at + SILENT_S
            self._health[url] = _Health(status, known.since if goes_on else now, now)
            if status == 200:
                self._failed.discard(url)
        return status


class Attempts:
    """One request, over all the gateways that it is sent to."""

    def __init__(self, gateways: Gateways) -> None:
        self.url = gateways.pick(gateways.urls)
        self.last_event_id = ""
        self.has_ended = False
        """The caller has the last event or an error. Until then, a stream that stops is broken."""
        self.has_status = False
        """The caller has its 200, so it can no longer send the request again itself."""
        self._is_idle = False
        """The last that came of the stream was only a keep-alive."""
        self._gateways = gateways
        self._untried = list(gateways.urls)
        self._give_up_at = math.inf
        self._unfinished = b""
        self._copy: list[bytes] = []
        self._tried_at = time.monotonic()
        self._worked_on_it: set[str] = set()

    def whole_events(self, data: bytes) -> bytes:
        """Take more of the stream. Half an event is kept back, since a resend repeats it whole."""
        events, end, self._unfinished = (self._unfinished + data).rpartition(b"\n\n")
        events += end
        if b"event: error" in events:
            events = _PASSING.sub(b"", events)
        if b": copy " in events:
            self._copy += _COPY.findall(events)
            events = _COPY.sub(b"", events)
        self._is_idle = b"data:" not in events
        self.has_ended |= bool(_END.search(events))
        if ids := _ID.findall(events):
            self.last_event_id = ids[-1].decode()
            self._worked_on_it.clear()
            self._begin_anew()
        elif b"data:" in events:
            self._give_up_at = -math.inf  # With no ids, a resend would repeat what was passed on.
        return events

    def is_stranded(self) -> bool:
        """Whether the stream had better be resumed elsewhere, though its keep-alives still come."""
        return self._is_idle and self._can_resume and self._gateways.is_cut_off(self.url)

    def is_forsaken(self, quiet_s: float) -> bool:
        """Whether a stream that has been quiet for so long need not wait out `SILENT_S`."""
        may_leave = quiet_s >= QUIET_S and bool(self.last_event_id) and self._can_resume
        return may_leave and self._gateways.is_down(self.url)

    def body(self, first_body: bytes) -> bytes:
        """The body of the next try: the request's JSON object, with any copy of its tokens."""
        if not self._copy:
            return first_body
        return b'%b,"ringserve_copy":"%b"}' % (first_body.rstrip()[:-1], b" ".join(self._copy))

    def may_pass(self, status: int) -> bool:
        """Whether another try may fare better. A new request's 429 is for its caller to handle."""
        if status == TOO_LARGE and self._copy:
            self._copy.clear()
            return True
        return status in (*UNAVAILABLE, TAKEN_OVER) or (status == 429 and self._has_begun)

    async def move_on(self, refusal: int = 0) -> bool:
        """Leave this gateway for the next `url`. Return False if it is time to give up.

        A request with no answer yet tries each gateway once. One with a 200 tries them in rounds.
        `refusal` is the status with which the try ended, unless it broke.
        """
        was_long = time.monotonic() - self._tried_at > 2 * SILENT_S
        has_worked = refusal == TAKEN_OVER or (was_long and not refusal)
        if has_worked and self._give_up_at > -math.inf and self.url not in self._worked_on_it:
            # This is a new fault. Each gateway may have one, so that the tries still end.
            self._worked_on_it.add(self.url)
            self._begin_anew()
        self._gateways.failed(self.url)
        self._untried = [url for url in self._untried if url != self.url]
        self._unfinished = b""
        self._give_up_at = min(self._give_up_at, time.monotonic() + PATIENCE_S)
        if time.monotonic() > self._give_up_at or not (self._untried or self._has_begun):
            return False
        if not self._untried:
            self._untried = list(self._gateways.urls)
            await asyncio.sleep(random.uniform(0.5, 1.5) * PAUSE_S)
        self.url = self._gateways.pick(self._untried)
        self._tried_at = time.monotonic()
        return True

    @property
    def _can_resume(self) -> bool:
        return self._give_up_at > -math.inf and not self.has_ended

    @property
    def _has_begun(self) -> bool:
        return self.has_status or bool(self.last_event_id)

    def _begin_anew(self) -> None:
        self._untried = list(self._gateways.urls)
        self._give_up_at = math.inf
