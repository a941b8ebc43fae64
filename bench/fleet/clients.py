"""One machine's share of a fleet's chat load, which lasts through any number of scenes.

`play` runs until the rate is set to 0 and every answer has ended, or until SIGTERM hangs up on
them. Answers are checked meanwhile on idle cores, and it exits once all are. `set` changes the load
of a running `play`. `pack` writes the records so far, for `verdicts` to score.
"""

import argparse
import asyncio
import gc
import itertools
import multiprocessing
import os
import signal
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path
from random import Random

import msgspec
import uvloop

from bench.fleet import records
from bench.fleet.records import Check, Second, Sent
from ringserve.backends.reference import Reference
from ringserve.cli import bench_options
from ringserve.head.schedule.mixes import MIXES
from ringserve.proof import client
from ringserve.proof.bench import traffic, verify
from ringserve.proof.bench.meter import MachineMeter
from ringserve.proof.bench.player import PATIENCE_S, RETRY_S, TICK_S, summarize
from ringserve.proof.bench.resuming import ResumingClient, Stream
from ringserve.proof.bench.score import miss
from ringserve.proof.bench.target import served_model
from ringserve.proof.history import now
from ringserve.protocol.node import raise_file_limit

SESSIONS_PER_PROCESS = 1000
FIRST_TOKEN_COST_S = 0.18
"""A first guess at how long a request is open for each of its tokens."""
STEERING_S = 40
"""That cost is learned over this long. The first answers meet idle rings, and are left out."""
FLEX_PROMPT_TOKENS, FLEX_ANSWER_TOKENS = 256, 128
"""Each varies by up to half."""
PROGRESS_S = 10
COUNTS = ("open", "rate", "ended", "good", "failed", "tokens", "answered", "checked", "wrong")


class Load(msgspec.Struct):
    """The load of all machines together. With neither figure, the rate stays as it is."""

    sessions: int | None = None
    rate: float | None = None
    retries: int = 0
    """How often a refused turn is sent again, after its `Retry-After`. Each try is a request."""


class Player:
    """Requests arrive at random, whatever the server does.

    A later turn takes the place of the next arrival, so the rate is full from the first second.
    """

    def __init__(self, args, number, counts, files):
        self.args, self.counts = args, counts
        self.parts = args.shard[1] * args.processes
        # Machines may have different numbers of processes, so each gets a range of conversations.
        self.numbers = itertools.count((args.shard[0] * 1000 + number) * 10**9)
        self.rng = Random(f"{args.seed}/arrivals/{args.shard[0]}/{number}")
        self.chat = traffic.ChatTraffic(args.seed)
        self.shares = list(itertools.accumulate(1 / k for k in range(1, len(args.api_key) + 1)))
        self.files = {
            name: files.enter_context((args.folder / f"{name}-{number}.jsonl").open("ab", 0))
            for name in ("requests", "answers", "seconds")
        }
        plain = client.Client(reuse_connections=True, patience_s=PATIENCE_S)
        self.client = ResumingClient(plain, args.url, self.abandon)
        self.began_at = now()
        self.token_cost_s = FIRST_TOKEN_COST_S
        self.rate = 0.0
        self.later_turns = self.retries = 0

    def write(self, name, *entries):
        self.files[name].write(msgspec.json.Encoder().encode_lines(entries))

    async def play(self):
        self.steer()
        async with asyncio.TaskGroup() as group:
            watching = group.create_task(self.watch())
            arriving = group.create_task(self.arrive())
            asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, arriving.cancel)
            arriving.add_done_callback(lambda _: watching.cancel())
            watching.add_done_callback(lambda _: arriving.cancel())

    def steer(self):
        load = msgspec.json.decode((self.args.folder / "load.json").read_bytes(), type=Load)
        if load.sessions:
            self.rate = load.sessions / self.parts / self.token_cost_s
        elif load.rate is not None:
            self.rate = load.rate / self.parts
        self.counts["rate"].value, self.retries = self.rate, load.retries

    async def watch(self):
        while not is_orphan():
            began, cpu_s, lag_s = now(), time.process_time(), 0
            while (asleep := now()) < began + 1:
                await asyncio.sleep(TICK_S)
                lag_s = max(lag_s, now() - asleep - TICK_S)
            cpu = (time.process_time() - cpu_s) / (now() - began)
            self.write("seconds", Second(round(began), round(cpu, 2), round(lag_s, 3)))
            self.counts["cpu"].value = cpu
            self.counts["lag"].value = max(self.counts["lag"].value, lag_s)
            self.steer()

    async def arrive(self):
        due = now()
        async with asyncio.TaskGroup() as conversations:
            for _ in range(round(self.args.flex / self.parts)):
                conversations.create_task(self.send_flex())
            while self.rate:
                due += self.rng.expovariate(self.rate / MIXES["chat"].answer.mean)
                await asyncio.sleep(due - now())
                if self.later_turns:
                    self.later_turns -= 1
                else:
                    conversation = self.chat.conversation(next(self.numbers))
                    conversations.create_task(self.converse(conversation, due))

    def draw_tenant(self):
        """The k-th tenant sends in proportion to 1/k."""
        return self.rng.choices(range(len(self.shares)), cum_weights=self.shares)[0]

    async def send_flex(self):
        args, rng = self.args, self.rng
        while self.rate:
            sizes = FLEX_PROMPT_TOKENS, FLEX_ANSWER_TOKENS
            prompt, answer = (round(size * rng.uniform(0.5, 1.5)) for size in sizes)
            turn, tenant = traffic.Turn(0, traffic.words(rng, prompt), answer), self.draw_tenant()
            messages = [{"role": "user", "content": turn.user}]
            body = traffic.request_body(args.model, messages, answer) | {"service_tier": "flex"}
            call, due = Stream(client.Request("", body, api_key=args.api_key[tenant])), now()
            try:
                await self.client.run(call)
            finally:
                exchange = condensed(call.ended.result())
                request, _ = summarize(call.ended.result(), 0, turn, due, tenant, 0)
                fields = msgspec.structs.astuple(request)
                self.write("requests", Sent(*fields, call.request.gateway, flex=True))
                if exchange.status == 200:
                    self.counts["answered"].value += 1
                    self.write("answers", exchange)
            if not exchange.text:
                await asyncio.sleep(float(call.headers.get(b"retry-after", RETRY_S)))

    async def converse(self, conversation, due):
        """Refusing must not lighten the load, so only a client that has retried gives up."""
        args, counts = self.args, self.counts
        messages = [{"role": "system", "content": conversation.system}]
        tenant = self.draw_tenant()
        previous_tokens, answers = 0, []
        try:
            for turn in conversation.turns:
                if turn.pause_s:
                    due = now() + turn.pause_s
                    await asyncio.sleep(turn.pause_s * bool(self.rate))
                    self.later_turns += 1
                if not self.rate:
                    return
                messages.append({"role": "user", "content": turn.user})
                body = traffic.request_body(args.model, messages, turn.answer_tokens)
                for retry in itertools.count():
                    call = Stream(client.Request("", body, api_key=args.api_key[tenant]))
                    counts["open"].value += 1
                    try:
                        await self.client.run(call)
                    finally:
                        counts["open"].value -= 1
                        self.book(call, retry, turn, due, tenant, previous_tokens)
                        answers.append(exchange := condensed(call.ended.result()))
                    if exchange.text or retry >= self.retries:
                        break
                    due = now() + float(call.headers.get(b"retry-after", RETRY_S))
                    await asyncio.sleep(due - now())
                if retry and not exchange.text:
                    return
                messages.append({"role": "assistant", "content": exchange.text})
                previous_tokens = exchange.tokens[0] if exchange.tokens else 0
        finally:
            # A conversation's turns stay together, so that the reference reads its history once.
            self.write("answers", *(each for each in answers if each.status == 200))

    def book(self, call, retry, *asked):
        request, _ = summarize(call.ended.result(), 0, *asked)
        request.resumes, request.moved_at = call.resumes, call.moved_at
        fields = msgspec.structs.astuple(request)
        self.write("requests", Sent(*fields, call.request.gateway, retry=retry))
        self.counts["ended"].value += 1
        self.counts["good"].value += not miss(request)
        self.counts["failed"].value += bool(request.error)
        self.counts["tokens"].value += request.tokens
        self.counts["answered"].value += request.status == 200
        if self.rate and not request.error and now() > self.began_at + STEERING_S:
            error_s = request.end - request.due - request.tokens * self.token_cost_s
            self.token_cost_s += error_s / max(request.tokens, self.rate * STEERING_S)

    def abandon(self, exchange):
        turn = traffic.Turn(0, "", exchange.body["max_tokens"])
        request, _ = summarize(exchange, 0, turn, exchange.at, 0, 0)
        fields = msgspec.structs.astuple(request)
        self.write("requests", Sent(*fields, exchange.gateway, abandoned=True))


def condensed(exchange):
    """The same exchange, with each run of like chunks as one."""
    chunks = []
    for _, run in itertools.groupby(exchange.chunks, lambda c: msgspec.structs.astuple(c)[2:]):
        like = list(run)
        chunks.append(msgspec.structs.replace(like[0], text="".join(each.text for each in like)))
    return msgspec.structs.replace(exchange, chunks=tuple(chunks))


def is_orphan():
    return os.getppid() != multiprocessing.parent_process().pid


def run_player(args, number, counts):
    raise_file_limit()
    gc.freeze()
    gc.set_threshold(100_000)  # A full collection stalls every stream of the process at once.
    with ExitStack() as files:
        uvloop.run(Player(args, number, counts, files).play())


class Checker:
    """Finds whose answer each one is. `verdicts` knows whose each generation's should be."""

    def __init__(self, folders):
        self._folders = folders
        self._known = {}

    def check(self, exchange):
        generation = exchange.generation
        for folder in self._known.get(generation, self._folders):
            if not (why := verify.fault(exchange, {None: folder})):
                if not exchange.text:
                    return Check(generation, "", "")
                self._known[generation] = [folder]
                return Check(generation, folder.name, "")
        return Check(generation, "", f"{exchange.completion}: {why}")


def run_checker(args, number, counts, played):
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    checker, unread = Checker(args.weights), b""
    with (
        (args.folder / f"answers-{number}.jsonl").open("rb") as answers,
        (args.folder / f"checks-{number}.jsonl").open("ab", 0) as checks,
    ):
        while True:
            is_last = played.value or is_orphan()
            while data := answers.read(1 << 20):
                *whole, unread = (unread + data).split(b"\n")
                for exchange in verify.spooled(whole):
                    check = checker.check(exchange)
                    checks.write(msgspec.json.encode(check) + b"\n")
                    counts["checked"].value += 1
                    counts["wrong"].value += bool(check.wrong)
            if is_last:
                return
            time.sleep(1)


class Progress:
    """Prints a line about the requests that have ended since the last one."""

    def __init__(self, counts):
        self._counts = counts
        self._totals = deque([(now(), dict.fromkeys(COUNTS, 0))], 2)

    def follow(self, processes):
        while running := [process for process in processes if process.is_alive()]:
            machine, until = MachineMeter(), now() + PROGRESS_S
            time.sleep(1)
            for process in running:
                process.join(max(0, until - now()))
            self._show(machine.shares(), sum(bool(process.exitcode) for process in processes))

    def _show(self, machine, crashed):
        total = {name: sum(each[name].value for each in self._counts) for name in COUNTS}
        self._totals.append((now(), total))
        (began, before), (at, _) = self._totals
        new = {name: total[name] - before[name] for name in COUNTS}
        cpu, lag_s = (max(each[name].value for each in self._counts) for name in ("cpu", "lag"))
        for each in self._counts:
            each["lag"].value = 0
        print(
            f"{at:.0f} open {total['open']:.0f} offered {total['rate']:.0f}/s"
            f" got {new['tokens'] / (at - began):.0f}/s"
            f" good {new['good'] / max(1, new['ended']):.1%} failed {new['failed']:.0f}"
            f" | unchecked {total['answered'] - total['checked']:.0f} wrong {total['wrong']:.0f}"
            f" | busiest {cpu:.0%} lag {lag_s:.2f}s"
            f" machine {machine['busy']:.0%} steal {machine['steal']:.0%}"
            + f" CRASHED {crashed}"
            * bool(crashed),
            flush=True,
        )


def play(args):
    if not (args.sessions or args.rate):
        raise SystemExit("give --sessions or --rate")
    if len({folder.name for folder in args.weights}) < len(args.weights):
        raise SystemExit("the model folders need different names")
    for folder in args.weights:
        Reference(folder)  # A bad model folder must fail before the run, not after it.
    args.model = args.model or served_model(args.url[0], list(filter(None, args.api_key)))
    sessions = (args.sessions or args.rate * FIRST_TOKEN_COST_S) / args.shard[1]
    wanted = 1 + int(sessions // SESSIONS_PER_PROCESS)
    args.processes = args.processes or min(wanted, len(os.sched_getaffinity(0)))
    args.folder.mkdir(parents=True)
    (args.folder / "shard-0.jsonl").write_bytes(msgspec.json.encode(args.shard) + b"\n")
    set_load(args)

    context = multiprocessing.get_context("fork")
    played = context.RawValue("b")
    counts, players, checkers = [], [], []
    for number in range(args.processes):
        (args.folder / f"answers-{number}.jsonl").touch()
        counts.append({name: context.RawValue("d") for name in (*COUNTS, "cpu", "lag")})
        own = args, number, counts[-1]
        players.append(context.Process(target=run_player, args=own))
        checkers.append(context.Process(target=run_checker, args=(*own, played)))
    # The children inherit this, so a signal to the whole group loses no record either.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, signal.SIG_IGN)
    for process in players + checkers:
        process.start()

    def hang_up(*_):
        for process in players:
            if process.is_alive():
                os.kill(process.pid, signal.SIGUSR1)

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, hang_up)
    progress = Progress(counts)
    progress.follow(players)
    played.value = True
    progress.follow(checkers)
    if any(process.exitcode for process in players + checkers):
        (args.folder / "shard-0.jsonl").unlink()
        raise SystemExit("a client process died, so this shard is void")
    print("done")


def set_load(args):
    draft = args.folder / "load.new"
    draft.write_bytes(msgspec.json.encode(Load(args.sessions, args.rate, args.retries)))
    draft.replace(args.folder / "load.json")


def pack(args):
    collected = records.collect(args.folder)
    size = args.file.write_bytes(records.pack(collected))
    print(f"{len(collected.requests)} requests in {size} bytes")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    playing, setting, packing = map(commands.add_parser, ("play", "set", "pack"))
    for command, run in ((playing, play), (setting, set_load), (packing, pack)):
        command.add_argument("folder", type=Path, help="where this machine's records are")
        command.set_defaults(run=run)
    for command in (playing, setting):
        command.add_argument("--retries", type=int, default=0, help="of a refused turn")
        load = command.add_mutually_exclusive_group(required=True)
        load.add_argument("--sessions", type=int, help="steer the rate to keep this many open")
        load.add_argument("--rate", type=float, help="output tokens a second; 0 ends the load")
    load.add_argument("--hold", action="store_true", help="keep the present rate")
    packing.add_argument("file", type=Path)
    add = playing.add_argument
    add("--url", type=bench_options.url, nargs="+", required=True, help="the gateways")
    add("--weights", type=Path, nargs="+", required=True, help="every model that will be loaded")
    add("--shard", type=bench_options.shard, default=(0, 1), metavar="I/N")
    add("--seed", type=int, required=True, help="the same on every machine")
    add("--processes", type=int)
    add("--flex", type=int, default=0, help="closed loops of flex work, of all machines together")
    add("--model", help="its name in requests (default: the oldest)")
    add("--api-key", nargs="+", default=[""], help="several make uneven tenants")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
