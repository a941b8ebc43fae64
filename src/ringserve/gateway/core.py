"""The gateway's decisions, with no I/O: events go in, and instructions come out in `out`.

- It holds nothing that cannot be lost. It serves nothing until a loader or a memo has given it an
  assignment, and then needs the loader only to bind idempotency keys and to renew its lease.
- A ring is broken when its head says so, when the link to its head closes, or when its head has
  sent no report for a lease. Half a lease with no message at all is enough while streams wait.
  However long the lease is, `SILENT_S` is enough, or a ring's only host would not be replaced.
  Where other rings have room for its streams, `silences` calls it broken much sooner.
  Its sessions stay until another ring takes them, so a false alarm costs little.
- Silence is judged only over time in which the gateway itself ran, so that its own pause breaks no
  ring.
"""

import math
from random import Random

from msgspec.structs import replace

from ringserve.backends.interface import Tokenizer
from ringserve.gateway.allowances import all_held_elsewhere
from ringserve.gateway.answers import Answers
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import Prompt
from ringserve.gateway.balance import CONVERSATIONS
from ringserve.gateway.instructions import Dial, Fail, Instruction, LoadTokenizer, ToHead, ToLoader
from ringserve.gateway.requests import Arrival
from ringserve.gateway.rings import Rings, RingView
from ringserve.gateway.routing import Router
from ringserve.gateway.saturation import Saturation
from ringserve.gateway.silences import LOOK_S, REPORT_S, Silences
from ringserve.gateway.states import HAS_FOUND_RING
from ringserve.gateway.tally import Tally
from ringserve.gateway.trials import Trials
from ringserve.protocol import signing
from ringserve.protocol.api_keys import KeysFile
from ringserve.protocol.control import (
    SILENT_S,
    STATUS_S,
    Assignment,
    Bound,
    Current,
    GatewayStatus,
    Hold,
    Join,
    Leave,
    Load,
    Unreachable,
)
from ringserve.protocol.fence import Refused
from ringserve.protocol.marks import Mark
from ringserve.protocol.memo import Memo
from ringserve.protocol.sessions import (
    Cancel,
    Confirm,
    Ended,
    Freed,
    HeadToGateway,
    Held,
    Progress,
    Recount,
    RingReport,
    Tokens,
    Wrote,
)
from ringserve.protocol.traffic import Figures

TICK_S = 0.25
PAUSE_S = 0.5
"""A tick that is later than this shows that the gateway itself was not running."""
SWEEP_S = 0.5
"""How often time limits are checked, and so by how much they may be overrun."""
REDIAL_SILENT_S = 5.0
RETRY_TOKENIZER_S = 5.0
STOPPING_WAIT_S = 5.0
"""While the gateway stops, a request with no ring, or flex work with no token, waits so long."""


class Gateway:
    """Takes a gateway's events, and hands each to the part that decides on it."""

    def __init__(
        self,
        now: float,
        random: Random,
        remembered: Assignment | None = None,
        conversations: int = CONVERSATIONS,
        cluster_id: str = "",
    ) -> None:
        self.out: list[Instruction] = []
        self.rings = Rings(remembered, cluster_id)
        self.tally = Tally()
        self.router = Router(self.rings, random, conversations)
        self.trials = Trials(self.rings, random, self.out)
        self.answers = Answers(self.rings, self.router, self.tally, random, self.out)
        self.placer = self.answers.placer
        self.roster = self.placer.roster
        self.saturation = Saturation()
        self.stopping = False
        self.left = False
        self.api_keys: KeysFile | None = None
        """For the loader. The shell keeps it up to date."""
        self._address = ""
        self.silences = Silences(self.tally)
        self._dialled: dict[str, str] = {}
        self._unreachable: dict[str, Unreachable] = {}
        self._heard_at: dict[str, float] = {}
        """For each host with a link: when it last said anything."""
        self._abandoned: dict[str, list[Cancel]] = {}
        """The sessions that were on each lost link. Their heads hold them until they hear more."""
        self._ringless_at: dict[int, float] = {}
        """While it stops: since when each waiting client has been seen to have no ring."""
        self._tokenizer_due: dict[int, float] = {}
        self._status: GatewayStatus | None = None
        self._traffic = Figures((), (), {})
        self._ticked_at = self._swept_at = self._current_at = self._traffic_at = now
        self._looked_at = now

    @property
    def healthy(self) -> bool:
        """One model's outage must not take every gateway out of the load balancer."""
        return any(map(self.serves, self.rings.names))

    @property
    def lease_s(self) -> float:
        """What is left of the lease."""
        return max(0, self.rings.lease_until - self._ticked_at)

    def serves(self, model: str) -> bool:
        return self.router.is_open(model) and self.lease_s > 0 and not self.stopping

    def check_invariants(self) -> None:
        self.roster.check_invariants()
        held = sum(len(view.sessions) for view in self.rings.views.values())
        assert held == len(self.roster.sessions), "a session is on a ring that is gone"
        for ring_id, view in self.rings.views.items():
            assert view.id == ring_id and not self.rings.tombstones.covers(ring_id)
            assert self.rings.holds(view.generation) and view in view.generation.rings
            assert not view.healthy or view.head in self._heard_at, "a healthy ring has a link"

    # Clients.

    def arrived(self, now: float, arrival: Arrival) -> None:
        if not self.router.canaries.holds(now, arrival):
            self.answers.arrive(now, arrival)

    def _admit_early(self, now: float) -> None:
        for arrival in self.router.canaries.release(now):
            self.answers.arrive(now, arrival)

    def hung_up(self, now: float, client: int) -> None:
        self.router.canaries.hung_up(client)
        self.answers.hang_up(now, client)
        self._note_drains(now)

    def tokenized(self, now: float, client: int, load_id: int, result: Prompt | ApiError) -> None:
        self.placer.tokenized(now, client, load_id, result)

    def answered(self, now: float, number: int, answer: int) -> None:
        """A client has been given this `answer_key` by this generation."""
        self.router.canaries.note(answer, number)
        generation = self.rings.generations.get(number)
        if generation and (linked := [each for each in generation.rings if each.healthy]):
            view = linked[answer % len(linked)]
            at_once = self.router.canaries.of(generation.model) is not None
            self.out.append(ToHead(view.head, Wrote(view.id, (answer,), at_once)))
            if at_once:
                self.router.canaries.told(now, answer)

    # Heads.

    def head_linked(self, now: float, host: str) -> None:
        self._heard_at[host] = now
        self._unreachable.pop(host, None)
        self.out += (ToHead(host, cancel) for cancel in self._abandoned.pop(host, ()))

    def head_drained(self, now: float, host: str) -> None:
        self.placer.head_drained(now, host)

    def head_lost(self, now: float, host: str) -> None:
        for view in self._headed_by(host):
            view.expected = view.healthy
        self._cut_off(now, host)
        self._review(now)

    def dial_failed(self, now: float, failure: Unreachable) -> None:
        if self._unreachable.get(failure.host) != failure:
            self._unreachable[failure.host] = failure
            for view in self._headed_by(failure.host):
                view.expected = False
            self._review(now)

    def from_head(self, now: float, host: str, message: HeadToGateway) -> None:
        self._heard_at[host] = now
        view = self.rings.views.get(message.ring)
        if view is None or view.head != host or not view.state.has_stages:
            self._refuse(host, message)
        elif isinstance(message, Tokens):
            self.answers.tokens(now, message)
            if view.on_trial and self.trials.tokens(now, message):
                self._send_status(now, only_news=True)
        elif isinstance(message, RingReport):
            self._hear_report(now, view, message)
            self._look_for_silence(now)
        elif isinstance(message, Freed):
            view.report = replace(view.report, tenants=view.report.tenants | message.tenants)
        elif isinstance(message, Recount):
            self.answers.recounted(now, message)
        elif isinstance(message, Held):
            self.answers.tokens(now, message.as_tokens())
            if not view.healthy:
                self.placer.strand(view, lost=False)
        elif isinstance(message, Ended):
            self.answers.ended(now, message)
            self.trials.ended(message)
        elif isinstance(message, Progress):
            self.answers.progress(now, message)
        elif isinstance(message, Wrote):
            for answer in message.answers:
                self.router.canaries.heard(now, answer, view.id.generation)
            if not self.router.canaries.awaited.isdisjoint(message.answers):
                self._admit_early(now)
        else:
            for broken in self.rings.retire(message) or [view]:
                self._break(now, broken, lost=True)
            self._review(now)
        self._note_drains(now)

    # The loader.

    def go_on(self, now: float, memo: Memo, lease_until: float) -> None:
        """Begin where the last process stopped."""
        if memo.known and memo.loader_clock:
            self.rings.lease_until = lease_until
            self.placer.births.loader_clock = memo.loader_clock
            self._assign(now, memo.known)

    def loader_linked(self, now: float, address: str, mark: Mark | None = None) -> None:
        self._address = address
        self.out.append(ToLoader(Join(address, self.rings.known, mark)))
        self._send_status(now, is_first=True)
        self.roster.questions.ask_again(now, older_than_s=0)

    def from_loader(self, now: float, message: Assignment | Bound | Current | Hold) -> None:
        if isinstance(message, Assignment):
            self._assign(now, message)
        elif isinstance(message, Hold):
            held = self.rings.assignment or self.rings.known
            if held and (retired := signing.with_notices(held, message.notices)):
                if self.rings.assignment:
                    self._assign(now, retired)
                else:  # It serves nothing, but must carry them to the next leader.
                    self.rings.known = retired
                self.out.append(ToLoader(Join(self._address, self.rings.known)))
        elif isinstance(message, Bound):
            self.answers.bound(now, message)
            self._note_drains(now)
        else:
            if message.unix_time:
                self.placer.births.loader_clock = (
                    message.unix_time - now,
                    message.unix_time - message.asked_at,
                )
            self.roster.rates.debts.raise_to(now, message.debts, message.rates)
            if message.lease_s > 0:
                until = message.asked_at + message.lease_s
                self.rings.lease_until = max(self.rings.lease_until, until)
            self._current_at = max(self._current_at, message.asked_at)
            for ring in message.recovering:
                view = self.rings.views.get(ring)
                generation = self.rings.generations.get(ring.generation)
                if generation and not (view and view.unused):
                    generation.recovering_at = now
                    if ring not in message.awaited:
                        generation.mending_at = now

    def heard_horizon(self, horizon: float) -> None:
        """From now on, no resend that was born before this Unix time gets a session."""
        self.placer.births.horizon = horizon

    def tokenizer_loaded(self, now: float, load: Load, result: Tokenizer | str) -> None:
        """Take a load's tokenizer, or the reason why there is none."""
        generation = self.rings.generations.get(load.generation)
        if generation and generation.load.load_id == load.load_id:
            if isinstance(result, str):
                generation.problem = result
                self._tokenizer_due[load.generation] = now + RETRY_TOKENIZER_S
            else:
                generation.tokenizer = result
                generation.problem = ""
            self._review(now)

    # Time and the operator.

    def tick(self, now: float) -> None:
        """Call every `TICK_S`."""
        late_s = now - self._ticked_at - TICK_S
        self._ticked_at = now
        if late_s > PAUSE_S:
            self._forgive(now, late_s)
        for view in self.rings.views.values():
            if view.healthy and self._is_silent(now, view, late_s):
                self._break(now, view, lost=False)
        for view, answer in self.router.canaries.probes(now):
            self.out.append(ToHead(view.head, Wrote(view.id, (answer,), at_once=True)))
        self._admit_early(now)
        self.answers.recounted(now)
        self.placer.place_waiting(now)
        if now - self._swept_at >= SWEEP_S:
            self._swept_at = now
            self._sweep(now)
        self._note_drains(now)
        if self._status is None or now - self._status.asked_at >= STATUS_S - TICK_S:
            self._send_status(now)

    def stop(self) -> None:
        """Begin to stop. The shell takes no more connections, and waits for the running ones."""
        self.stopping = True

    def leave(self) -> None:
        """End whatever still runs with an error, and tell the loader."""
        for arrival in self.router.canaries.release(self._ticked_at, at_once=True):
            self.out.append(Fail(arrival.client, stopping()))
        for request in list(self.roster.requests.values()):
            self.roster.fail(request, stopping())
        # Heads close the sessions once the links close, but hold those that can be resumed.
        self.out[:] = [each for each in self.out if not _is_cancel(each)]
        for view in self.rings.views.values():
            if view.healthy:
                last = Confirm(view.id, view.report.asked_at, is_last=True)
                self.out.append(ToHead(view.head, last))
        self.left = True
        self.out.append(ToLoader(Leave()))

    def _assign(self, now: float, assignment: Assignment) -> None:
        if self.rings.is_stale(assignment):
            return
        if self.rings.assignment is None:
            self._current_at = now  # It could hear no head before now, however long it has run.
        before = list(self.rings.generations.values())
        for view in self.rings.assign(assignment, self._current_at):
            self._break(now, view, lost=True)
        self.tally.follow(now, self.rings)
        for generation in self.rings.generations.values():
            if generation not in before:
                self.out.append(LoadTokenizer(generation.load))
        heads = self.rings.heads
        for host in {**self._dialled, **heads}:
            if heads.get(host) != self._dialled.get(host):
                self._dial(now, host, heads.get(host))
        self._dialled = heads
        self._abandoned = {host: left for host, left in self._abandoned.items() if host in heads}
        self._review(now)

    def _is_silent(self, now: float, view: RingView, late_s: float) -> bool:
        """Whatever came while the tick was `late_s` late may still be unread."""
        silent_s = now - self._heard_at[view.head]
        if view.sessions and silent_s > min(view.lease_s / 2, SILENT_S):
            return True
        is_overdue = now - view.heard_at > min(view.lease_s, SILENT_S)
        return self._is_left_early(now, view, late_s) or is_overdue

    def _is_left_early(self, now: float, view: RingView, late_s: float) -> bool:
        excused_s = max(0, late_s) + (0 if view.report.running else REPORT_S)
        silent_s = now - self._heard_at[view.head] - excused_s
        return bool(view.sessions) and self.silences.is_left(now, view, silent_s)

    def _look_for_silence(self, now: float) -> None:
        """Waiting for the tick would add up to a quarter of a second to a lost head's pauses."""
        if (late_s := now - self._looked_at - LOOK_S) < 0:
            return
        # After a pause of its own, the gateway may need longer than one look to read every link.
        self._looked_at = now + REPORT_S * (late_s > LOOK_S)
        for view in list(self.rings.views.values()):
            if view.healthy and self._is_left_early(now, view, late_s):
                self._break(now, view, lost=False)
                self.placer.place_waiting(now)

    def _dial(self, now: float, host: str, address: str | None) -> None:
        self._cut_off(now, host)
        self._unreachable.pop(host, None)
        self.out.append(Dial(host, address))

    def _headed_by(self, host: str) -> list[RingView]:
        return [view for view in self.rings.views.values() if view.head == host]

    def _cut_off(self, now: float, host: str) -> None:
        self._heard_at.pop(host, None)
        self.placer.pacing.forget(host)
        for view in self._headed_by(host):
            self._abandoned.setdefault(host, []).extend(Cancel(view.id, s) for s in view.sessions)
            self._break(now, view, lost=True)

    def _refuse(self, host: str, message: HeadToGateway) -> None:
        if isinstance(message, Refused):
            return
        if isinstance(message, Tokens):
            self.tally.stale_messages += 1
        self.out.append(ToHead(host, signing.refusal(self.rings.known, message.ring)))

    def _hear_report(self, now: float, view: RingView, report: RingReport) -> None:
        was_expected = view.expected
        last = view.report
        has_left = (report.handed_over, report.closed) != (last.handed_over, last.closed)
        self.silences.hear(now, view, report)
        self.rings.hear(now, view, report)
        is_healthy = report.healthy and not self.silences.is_left(now, view, report.unanswered_s)
        for key, rows in report.conversations:
            self.router.homes.note(key, view.id, rows)
        elsewhere = all_held_elsewhere(self.rings, view)
        self.out.append(ToHead(view.head, Confirm(view.id, report.asked_at, elsewhere=elsewhere)))
        is_news = is_healthy != view.healthy or view.expected != was_expected or has_left
        while view.dropped:
            is_news = True
            view.dropped.pop().avoid.pop(view.id, None)
        if is_healthy:
            view.healthy = True
            if view.fled and view.usable:
                self.placer.recall(now, view)
        elif view.healthy:
            self._break(now, view, lost=False)
        if is_news:
            self._review(now)

    def _break(self, now: float, view: RingView, *, lost: bool) -> None:
        if view.healthy:
            view.broken_at = view.generation.broken[view.id] = now
        view.healthy = False
        self.router.reset()
        self.placer.strand(view, lost=lost)
        if lost:
            view.reported_at = -math.inf
            self.trials.ring_lost(view)

    def _review(self, now: float) -> None:
        """Act on a change in the rings."""
        self.router.reset()
        self.placer.place_waiting(now)
        self.trials.review(now)
        self.roster.emptied = True
        self._note_drains(now)

    def _note_drains(self, now: float) -> None:
        if self.roster.emptied:
            self.roster.emptied = False
            self._send_status(now, only_news=True)

    def _send_status(self, now: float, *, only_news: bool = False, is_first: bool = False) -> None:
        known = self.rings.assignment
        last = self._status
        needed = self.router.needed(self.roster.waiting.values())
        for view in self.rings.views.values():
            view.unused = view.leaving and view.id not in needed
        status = GatewayStatus(
            now,
            known.sequence if known else 0,
            needed,
            self._unready(),
            len(self.roster.requests),
            tuple(self.trials.verdicts.values()),
            tuple(self._unreachable.values()),
            healthy=tuple(view.id for view in self.rings.views.values() if view.healthy),
            held=sum(not (each.ring or each.is_flex) for each in self.roster.waiting.values()),
            api_keys=self.api_keys,
            full=self.saturation.was_full(now),
            lease_s=self.lease_s if self.rings.lease_until > -math.inf else None,
        )
        if not (only_news and last and _news(last) == _news(status)):
            self._status = status
            # A burst of news must not add the whole window up again for each status.
            if now - self._traffic_at >= STATUS_S / 2:
                self._traffic = self.tally.recent.figures(now)
                self._traffic_at = now
            debts = self.roster.rates.report(now, is_first)
            status = replace(status, **self._traffic._asdict(), **debts._asdict())
            self.out.append(ToLoader(status))

    def _unready(self) -> dict[int, str]:
        """Includes a trial that would fail, so that `swap` hears of it before it drains a ring."""
        unready = {}
        for generation in self.rings.generations.values():
            if generation.tokenizer is None or not generation.begun:
                prompt = self.trials.prompt(generation)
                if isinstance(prompt, str):
                    unready[generation.number] = prompt
        return unready

    def _forgive(self, now: float, paused_s: float) -> None:
        """Blame nobody for the gateway's own pause: their messages may be waiting unread."""
        for view in self.rings.views.values():
            view.heard_at = min(now, view.heard_at + paused_s)
        for generation in self.rings.generations.values():
            generation.recovering_at = min(now, generation.recovering_at + paused_s)
            generation.mending_at = min(now, generation.mending_at + paused_s)
        for host, heard_at in self._heard_at.items():
            self._heard_at[host] = min(now, heard_at + paused_s)
        for request in self.roster.requests.values():
            request.token_at = min(now, request.token_at + paused_s)
            request.progress_at = min(now, request.progress_at + paused_s)
            request.asked_at = min(now, request.asked_at + paused_s)

    def _sweep(self, now: float) -> None:
        self.answers.expire(now)
        self.roster.questions.ask_again(now)
        self.trials.review(now)
        if self.stopping:
            self._end_ringless(now)
            for each in list(self.roster.requests.values()):
                if each.is_flex and not each.made and now > each.arrived_at + STOPPING_WAIT_S:
                    self.roster.fail(each, stopping())
        for number, due_at in list(self._tokenizer_due.items()):
            if now >= due_at:
                del self._tokenizer_due[number]
                if generation := self.rings.generations.get(number):
                    self.out.append(LoadTokenizer(generation.load))
        for host, heard_at in list(self._heard_at.items()):
            if now - heard_at > REDIAL_SILENT_S:
                self._test_link(now, host)
        self.roster.emptied = True

    def _end_ringless(self, now: float) -> None:
        waiting = self.roster.waiting
        self._ringless_at = {
            client: self._ringless_at.get(client, now)
            for client, request in waiting.items()
            if request.state not in HAS_FOUND_RING
        }
        for client, since in self._ringless_at.items():
            if now - since >= STOPPING_WAIT_S:
                self.roster.fail(waiting[client], stopping())

    def _test_link(self, now: float, host: str) -> None:
        """A silent link may lead to a paused host, or to one that has rebooted and forgotten it."""
        busy = next((view for view in self._headed_by(host) if view.sessions), None)
        if busy:
            # Redialling would cost a paused host its sessions. A rebooted one resets the link.
            self.out.append(ToHead(host, Confirm(busy.id, busy.report.asked_at)))
        else:
            self._dial(now, host, self._dialled.get(host))


def _is_cancel(instruction: Instruction) -> bool:
    return isinstance(instruction, ToHead) and isinstance(instruction.message, Cancel)


def _news(status: GatewayStatus) -> tuple[object, ...]:
    return status.sequence, status.needed, status.unready, status.trials, status.unreachable


def stopping() -> ApiError:
    return ApiError("gateway_stopping", "this gateway is stopping; send the request to another")
