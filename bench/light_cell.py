"""The scenes of `ringserve bench cell` on light rings, in simulated time.

    python -m bench.light_cell --rings 10 sick slow lose-host+starved overload

Gateways, agents and heads are the real cores. Stages and links are the model of
`tests/schedule/model_ring.py`, and the loader is a script. A ring costs about a fifth of a core.
`--shards` divides that among processes. The cell warms up once, and each case is then played
in a fork of it. A case is a scene, and any of:

    starved            from 20 s before it, rings lose a median of 3% of their time, some far more
    length_s=40        another value for a field of the scene
    module.NAME=0.5    another value for a constant, as in gateway.core.TICK_S

Gateways and the loader are never lost here, and an old generation is never retired.
"""

import argparse
import dataclasses
import gc
import heapq
import importlib
import itertools
import math
import multiprocessing
import queue
import sys
import time
from collections import Counter
from contextlib import suppress
from random import Random
from statistics import NormalDist

import psutil

from bench.simulated_reload import ANSWER_WORD, HOPS, HexTokenizer
from ringserve.gateway import instructions as do
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import Ask
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.core import TICK_S, Gateway
from ringserve.gateway.requests import Arrival
from ringserve.head.schedule.mixes import MIXES
from ringserve.host.agent.instructions import ToGateway
from ringserve.proof.bench import scenes
from ringserve.proof.bench.faults import SLOWDOWN
from ringserve.proof.bench.record import UNFINISHED, Request
from ringserve.proof.bench.report import scene_lines
from ringserve.proof.bench.score import of_scene
from ringserve.proof.bench.shape import place
from ringserve.proof.bench.traffic import ChatTraffic, crowded
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol import control
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.plan.schema import Plan
from tests.schedule.model_ring import ModelRing, Shape

SLICE_S = 0.004
"""Rings and gateways take turns to run for this long. A message to a head waits for the next."""
STAGED_S, TRIED_S = 2, 8
"""From a reload's start until its stages start, and until it serves."""
STARVED_LEAD_S = 20
STOLEN = NormalDist(math.log(0.03), 1.1)
"""The logarithm of the share of time that a starved ring loses, as measured on 84 rings."""
TAIL_S = 8
FORK = multiprocessing.get_context("fork")
inboxes = []
"""For each case and for the warm-up, two lists of every shard's inbox. Forks inherit them."""


class LightRing(ModelRing):
    """Its hosts call themselves h0 to h5, whatever the gateways call them."""

    piece = ANSWER_WORD.encode()

    def __init__(self, cell, ring, shape, seed):
        self.cell, self.name, self.head_host = cell, ring.name, ring.hosts[0]
        self.origin = None
        super().__init__(shape, seed)
        self.origin = self.now
        self.cores["h0"].gateway_left(0)

    def _carry_out(self, host):
        out = self.cores[host].out
        if host == "h0" and out and self.origin is not None:
            for order in (each for each in out if type(each) is ToGateway):
                self._tell(order.gateway, "tell", "from_head", self.head_host, order.message)
            out[:] = [each for each in out if type(each) is not ToGateway]
        super()._carry_out(host)

    def _tell(self, gateway, *call):
        self.cell.post(gateway, self.now - self.origin, call)

    def hear(self, event, *arguments):
        self._call("h0", event, *arguments)

    def link(self, gateway):
        """A head that is stopped answers no dial."""
        if self.now < (awake_at := self._paused.get("h0", 0)):
            self.after(awake_at - self.now, self.link, gateway)
        else:
            self._call("h0", "gateway_joined", gateway)
            self._tell(gateway, "link", self.head_host)

    def unlink(self, gateway):
        self.cores["h0"].gateway_left(gateway)

    def pause(self, host, seconds):
        super().pause(host, max(seconds, self._paused.get(host, 0) - self.now))


class Front:
    """A gateway's shell, which also times its clients' tokens."""

    def __init__(self, cell, number):
        self.cell, self.number, self.open, self.linked = cell, number, {}, set()
        self.core = Gateway(0, Random(cell.random.random()))
        cell.at(cell.random.uniform(0, TICK_S), self.tick)

    def tick(self):
        self.tell("tick")
        self.cell.at(self.cell.now + TICK_S, self.tick)

    def tell(self, event, *arguments):
        cell, now = self.cell, self.cell.now
        getattr(self.core, event)(now, *arguments)
        for order in self.core.out:
            match order:
                case do.Text(client, text, tokens, finish):
                    self._time(self.open[client][0], text, tokens)
                    if finish:
                        self._end(client, None)
                case do.ToHead(host, message) if host in self.linked:
                    cell.post(host, None, ("hear", "from_gateway", self.number, message))
                case do.Begin(client, heading):
                    self.open[client][0].cached_tokens = heading.cached_tokens
                case do.Placed(client) if self.open[client][0].tokens:
                    self.open[client][0].moved_at = now
                case do.Fail(client, error):
                    self._end(client, error)
                case do.Tokenize(client, load_id, ask, tokenizer, context, request):
                    prompt = prepare(ask, tokenizer, context, request)
                    cell.at(now, self.tell, "tokenized", client, load_id, prompt)
                case do.Drain(host):
                    cell.at(now + 0.001, self.tell, "head_drained", host)
                case do.Dial(host, address):
                    self._dial(host, address)
                case do.LoadTokenizer(load):
                    cell.at(now, self.tell, "tokenizer_loaded", load, HexTokenizer())
                case do.ToLoader(control.GatewayStatus()):
                    cell.at(now, self.tell, "from_loader", control.Current(now, lease_s=86_400))
        self.core.out.clear()
        cell.counts[event] += 1

    def link(self, host):
        self.linked.add(host)
        self.tell("head_linked", host)

    def _dial(self, host, address):
        if host in self.linked:
            self.linked.remove(host)
            self.cell.post(host, None, ("unlink", self.number))
        if address:
            self.cell.post(host, None, ("link", self.number))

    def _time(self, request, text, tokens):
        now = self.cell.now
        assert text == ANSWER_WORD * (tokens - request.tokens), "a token was repeated or skipped"
        if not request.tokens:
            request.first = now
        elif now - request.last > request.longest_gap_s:
            request.longest_gap_s, request.longest_gap_from = now - request.last, request.last
        request.tokens, request.last = tokens, now

    def _end(self, client, error):
        request, then = self.open.pop(client)
        request.end, request.error = self.cell.now, error and error.code
        assert error or request.tokens == request.asked_tokens, "an answer has the wrong length"
        self.cell.at(self.cell.now, then, error)


class Cell:
    """Every `args.shards`-th ring, gateway and conversation. Each shard has a process."""

    def __init__(self, args, shape, traffic, shard=0):
        self.now, self.events, self.order = 0.0, [], itertools.count()
        self.args, self.shard, self.random = args, shard, Random(args.seed + 1000 * shard)
        self.requests, self.counts, self.retries = [], Counter(), 0
        rings = place([shape.layers] * args.rings, shape.stages_per_host)
        self.shape, self.plan = shape, Plan("model", "/model", rings, limits=shape.limits)
        numbers, own = range(args.gateways), slice(shard, None, args.shards)
        self.gateways = [Front(self, number) for number in numbers[own]]
        self.rings = [LightRing(self, ring, shape, self.random.random()) for ring in rings[own]]
        self.hosts = {
            host: (light, f"h{number}")
            for ring, light in zip(rings[own], self.rings, strict=True)
            for number, host in enumerate(ring.hosts)
        }
        self.nodes = {ring.head_host: ring for ring in self.rings}
        self.nodes |= {gateway.number: gateway for gateway in self.gateways}
        self.shard_of = {number: number % args.shards for number in numbers}
        self.shard_of |= {ring.hosts[0]: n % args.shards for n, ring in enumerate(rings)}
        self.mail = [[] for _ in range(args.shards)]
        self.assign({1: RingState.SERVING})
        self.traffic, self.crowds = traffic, [*scenes.crowds((), args.warm)]
        arrivals = enumerate(crowded(traffic.arrivals(args.rate * args.rings), self.crowds))
        self.at(1, self.start, itertools.islice(arrivals, shard, None, args.shards))

    def at(self, time, action, *arguments):
        heapq.heappush(self.events, (max(time, self.now), next(self.order), action, arguments))

    def post(self, to, time, call):
        """Call a method of a gateway at a time, or of a ring when it next runs."""
        if to not in self.nodes:
            self.mail[self.shard_of[to]].append((to, time, call))
        elif time is None:
            self.nodes[to].after(0, getattr(self.nodes[to], call[0]), *call[1:])
        else:
            self.at(time, getattr(self.nodes[to], call[0]), *call[1:])

    def run(self, until, inboxes=([None], [None])):
        """Shards swap mail after each slice. None is more than one ahead, so two inboxes do."""
        turns = itertools.cycle(inboxes)
        while (end := self.now + SLICE_S) <= until:
            for ring in self.rings:
                ring.run(ring.origin + end - ring.now)
            self._swap_mail(next(turns))
            while self.events[0][0] <= end:
                self.now, _, action, arguments = heapq.heappop(self.events)
                action(*arguments)
            self.now = end

    def _swap_mail(self, inboxes):
        others = [shard for shard in range(len(inboxes)) if shard != self.shard]
        for shard in others:
            inboxes[shard].put((self.shard, self.mail[shard]))
            self.mail[shard] = []
        for _, letters in sorted(inboxes[self.shard].get() for _ in others):
            for letter in letters:
                self.post(*letter)

    # The loader

    def assign(self, states):
        names = [ring.name for ring in self.plan.rings]
        loads = tuple(
            control.AssignedLoad(
                control.Load(number, number, self.plan, self.shape.pin(number)),
                dict.fromkeys(names, state),
                on_trial=frozenset(names if state == RingState.PLACING else ()),
            )
            for number, state in states.items()
        )
        addresses = {ring.hosts[0]: "host:1" for ring in self.plan.rings}
        news = control.Assignment(1, next(self.order), max(states), loads, Tombstones(), addresses)
        for gateway in self.gateways:
            gateway.tell("from_loader", control.Current(self.now, lease_s=86_400))
            gateway.tell("from_loader", SIGNER.sign(news))

    def strike(self, kind, node, for_s):
        if kind == "reload":
            for ring in self.rings:
                ring.after(STAGED_S, ring.load, 2)
            self.at(self.now + STAGED_S, self.assign, {1: RingState.SERVING, 2: RingState.PLACING})
            self.at(self.now + TRIED_S, self.assign, {1: RingState.DRAINING, 2: RingState.SERVING})
        elif node in self.hosts:
            ring, host = self.hosts[node]
            if kind == "slow":
                ring.slowdown[[stage.host for stage in ring.ring.stages].index(host)] = SLOWDOWN
            else:
                ring.pause(host, for_s + TAIL_S * (kind == "lose"))

    # Clients, which behave as the benchmark's own do

    def start(self, arrivals):
        number, at = next(arrivals)
        conversation = self.traffic.conversation(number)
        self.ask((("system", conversation.system),), conversation.turns, 0)
        self.at(at, self.start, arrivals)

    def ask(self, history, turns, previous_tokens, tries=0):
        turn, messages = turns[0], (*history, ("user", turns[0].user))
        rows = 1 + sum(1 + (len(text) + 1) // len(ANSWER_WORD) for _, text in messages)
        request = Request(self.now, 0, turn.pause_s, 0, rows, turn.answer_tokens, error=UNFINISHED)
        request.previous_tokens = previous_tokens
        self.requests.append(request)

        def then(error):
            if not request.tokens and tries < self.retries:
                at = self.now + (error.retry_after_s or 1)
                self.at(at, self.ask, history, turns, previous_tokens, tries + 1)
            elif turns[1:] and (request.tokens or not self.retries):
                said = (*messages, ("assistant", ANSWER_WORD * request.tokens))
                answer = answer_key("", messages, said[-1][1], "")
                for each in self.gateways:  # Real ones hear of it through a head.
                    each.core.router.canaries.note(answer, 1)
                self.at(self.now + turns[1].pause_s, self.ask, said, turns[1:], rows * (not error))

        gateway = self.random.choice(self.gateways)
        gateway.open[client := next(self.order)] = request, then
        ask = Ask(messages, max_tokens=turn.answer_tokens, stream=True, event_ids=True)
        gateway.tell("arrived", Arrival(client, "", ask, self.now))


def starvation(rings, until_s, random):
    """Every host stops for 15 ms at a time. Most rings lose little time, and a few lose much."""
    for number, ring in enumerate(rings):
        share = min(0.5, math.exp(STOLEN.inv_cdf((number + 0.5) / len(rings))))
        act = scenes.Act("stop", stop_s=0.015, every_s=0.015 / share)
        for host in ring.hosts:
            yield from scenes.repeated(act, host, 0, until_s, random)


def play(number):
    name, *words = cell.args.cases[number].split("+")
    for key, value in (word.split("=") for word in words if "=" in word):
        module, _, constant = key.rpartition(".")
        value = float(value) if "." in value else int(value)
        if module:
            module = importlib.import_module(f"ringserve.{module}")
            getattr(module, constant)  # A misspelt name must fail.
            setattr(module, constant, value)
        else:
            scenes.SCENES[name] = dataclasses.replace(scenes.SCENES[name], **{key: value})
    scene, rings, random = scenes.SCENES[name], cell.plan.rings, Random(cell.args.seed)
    at = cell.args.warm + STARVED_LEAD_S * ("starved" in words)
    end = at + scene.length_s + TAIL_S
    cell.retries, cell.crowds[:] = scene.retries, [*cell.crowds, [*scenes.crowds([name], at)][-1]]
    strikes = [*scenes.strikes([name], at, rings, cell.args.gateways, random)]
    strikes += starvation(rings, end, random) if "starved" in words else ()
    for strike in (each for each in strikes if each.at_s >= cell.args.warm):
        cell.at(strike.at_s, cell.strike, *strike[1:])
    began, cpu_s, counts = cell.now, time.process_time(), cell.counts.copy()
    cell.run(end, inboxes[number])
    for request in (each for each in cell.requests if each.error == UNFINISHED):
        request.end = cell.now
    heard = (cell.counts - counts)["from_head"] / (end - began) / cell.args.gateways
    return number, at, scene, cell.requests, heard, time.process_time() - cpu_s


def play_shard(args, shard, results):
    global cell
    shape = Shape(wire_us=13.7, check_order=False, **HOPS[args.hops])
    cell = Cell(args, shape, ChatTraffic(args.seed, MIXES[args.mix]), shard)
    cell.run(args.warm, inboxes[-1])
    with FORK.Pool(args.processes, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(play, range(len(args.cases))):
            results.put(result)


def show(case, parts, rings):
    _, (at, *_), (scene, *_), requests, heard, cpu_s = zip(*parts, strict=True)
    figures = of_scene([*itertools.chain(*requests)], at, scene, rings) | {"name": case}
    cost = f"{sum(heard):,.0f} messages/s to a gateway; {sum(cpu_s):.0f} s of CPU"
    for name, text in (*scene_lines(figures), ("  cost", cost)):
        print(f"{name:13} {text}", flush=True)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--rings", type=int, default=10)
    parser.add_argument("--gateways", type=int, help="default: one for each ring")
    parser.add_argument("--rate", type=float, default=3200, help="tokens/s a ring")
    parser.add_argument("--mix", choices=MIXES, default="chat")
    parser.add_argument("--hops", choices=HOPS, default="usual", help="see simulated_reload")
    parser.add_argument("--warm", type=float, default=scenes.WARM_S)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--shards", type=int, default=1, help="processes that share each case")
    args = parser.parse_args()
    args.gateways = args.gateways or args.rings
    gc.disable()  # A collection would copy every page that a fork shares.
    for _ in (*args.cases, "the warm-up"):
        inboxes.append([[FORK.Queue() for _ in range(args.shards)] for _ in range(2)])
    results, parts = FORK.Queue(), [[] for _ in args.cases]
    shards = [FORK.Process(target=play_shard, args=(args, n, results)) for n in range(args.shards)]
    for shard in shards:
        shard.start()
    while sum(map(len, parts)) < args.shards * len(args.cases):
        if any(shard.exitcode for shard in shards):
            for process in psutil.Process().children(recursive=True):
                process.kill()  # The others would wait for its mail for ever.
            sys.exit(1)
        with suppress(queue.Empty):
            part = results.get(timeout=1)
            parts[number := part[0]].append(part)
            if len(parts[number]) == args.shards:
                show(args.cases[number], parts[number], args.rings)


if __name__ == "__main__":
    main()
