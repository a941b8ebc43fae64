"""What the fault tests share. The models are slow but light, so the tests mostly sleep."""

import os
import re
import socket
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from random import Random

from msgspec.structs import replace as replace_field

from ringserve.proof import history
from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.client import Request
from ringserve.proof.local import wait_for
from ringserve.proof.mix import Mix, text
from ringserve.proof.plans import ring
from ringserve.proof.trial import Trial
from ringserve.proof.watch import usage

BRISK = {"batch_ms": 3}
"""On 12 layers, a token takes 36 ms."""
LEISURELY = {"batch_ms": 16}
"""On 12 layers, a token takes 0.2 s, so hundreds of streams cost little."""

UNEVEN = Mix(answer=16, sigma=0.6)
KEYLESS = replace(UNEVEN, keyed=0)
"""For while the loader is down: a new key needs the store."""
COUNTABLE = replace(UNEVEN, shared_prefix=0, next_turn=0, hung_up=0, keyed=0)
"""Nothing is cached or left unfinished, so the clients know exactly which rows must have run."""
ONCE = replace(COUNTABLE, resent=0)
"""So that any repeated row is the cluster's own doing."""
STREAMS = replace(UNEVEN, unstreamed=0, hung_up=0, pause_s=0, may_stop=0.1, answer=30, sigma=0.15)

EAST = ring("east", "h1 h1 h2 h3", 12)
WEST = ring("west", "h4 h5 h5", [5, 1, 6])
TWELVE = ring("east", "h1 h1 h2 h2 h3 h3 h4 h4 h5 h5 h6 h6", 12)


def completion(prompt=20, answer=20, *, seed=0, stream=True, **options):
    """A request body whose prompt shares nothing with that of another seed."""
    body = {"model": "m", "prompt": text(Random(f"prompt {seed}"), prompt), "max_tokens": answer}
    if stream:
        body |= {"stream": True, "stream_options": {"include_usage": True}}
    return body | {"ignore_eos": True} | options


def never_whole(cluster):
    """A plan of other weights. Ring east is placed, and then waits for a host that never joins.

    Its stages take 3 s to start, like those of `slow_to_start`.
    """
    rings = ring("east", " ".join(EAST.stage_hosts), 96), ring("west", "absent", 96)
    tables = {"stand_in": {"load_s": 3}, "reload": {"place_s": 600}}
    return cluster.plan(*rings, model=cluster.model(2, 96), **tables)


def slow_to_start(cluster, like, load_s):
    """A plan of other weights on the ring `like`, whose stages take about `load_s` to start.

    Staged weights need only be copied to the device, so these are large. A token takes 36 ms.
    """
    layers = 24 * len(like.stages)
    deep = ring(like.name, " ".join(like.stage_hosts), layers)
    delays = {"batch_ms": 36 / layers, "load_s": load_s}
    return cluster.plan(deep, model=cluster.model(2, layers), stand_in=delays)


def in_background(work, *arguments, **keywords):
    pool = ThreadPoolExecutor(1)
    future = pool.submit(work, *arguments, **keywords)
    pool.shutdown(wait=False)
    return future


def kill_stage(run, index, generation=1):
    """Return once another process has its place."""
    [old] = [stage for stage in run.stages(generation) if stage.index == index]
    run.cluster.signal_stage(old)
    wait_for(
        lambda: any(s.index == index and s.pid != old.pid for s in run.stages(generation)),
        "the stage to start again",
    )


def memory_files(process, name):
    files = Path(f"/proc/{process.pid}/fd").iterdir()
    return list({f.stat().st_ino: f for f in files if name in os.readlink(f)}.values())


def http_status(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            url, None, 60
        ) as got:
            return got.status
    except urllib.error.HTTPError as error:
        return error.code
    except urllib.error.URLError:
        return None


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Scenario(Trial):
    def send(self, body, *, gateway=0, key=None, tenant="", hang_up_s=None):
        url, api_key = self.cluster.gateways[gateway], self.api_keys.get(tenant, "")
        return self.traffic.send(Request(url, body, tenant, api_key, key), hang_up_s)

    def ask(self, body, **keywords):
        return self.send(body, **keywords).result()

    def load_up(self, clients=30, mix=UNEVEN):
        self.traffic.start_clients(clients, mix)
        self.streams(clients // 3)

    def streams(self, count):
        wait_for(lambda: self.traffic.streaming() >= count, f"{count} streams under way")

    def across(self, at):
        """The streams that had delivered some of their answer at that time, but not all."""
        return [e for e in self.traffic.exchanges if e.chunks and e.chunks[0].at < at < e.ended_at]

    def longest_gap(self, at):
        gaps = (b.at - a.at for each in self.across(at) for a, b in pairwise(each.chunks))
        return max(gaps, default=0)

    def process_lists(self):
        return [event for event in self.cluster.history if isinstance(event, history.Processes)]

    def stages(self, generation=None, host=None):
        return [
            stage
            for stage in self.cluster.stages()
            if generation in (None, stage.generation) and host in (None, stage.host)
        ]

    def catch_starting(self, count, host=None):
        """Wait for so many stages of generation 2. The logs must show that some still start."""
        wait_for(lambda: len(self.stages(2, host)) >= count, "the new stages to start loading")
        logs = self.cluster.logs(lines=10**6)
        node = f'"node": "{host}"' if host else '"role": "agent"'
        begun, ready = (
            len(re.findall(f'{node}.*"{event}.*"generation": 2,', logs))
            for event in ("starting a stage", "a stage is ready")
        )
        assert ready < max(begun, count), "the fault would come too late"

    def kill_with_memory(self, stage):
        """Kill a stage and then its successor, so that the third process must read its weights."""
        self.cluster.signal_stage(stage)
        [successor] = wait_for(
            lambda: [
                s for s in self.stages() if s != stage and replace_field(s, pid=stage.pid) == stage
            ],
            "the stage to start again",
        )
        self.cluster.signal_stage(successor)

    def state(self, generation):
        loads = self.cluster.json("status")["loads"]
        return next((load["state"] for load in loads if load["generation"] == generation), None)

    def health(self, gateway=0):
        return http_status(f"{self.cluster.gateways[gateway]}/health")

    def failures(self):
        """How requests failed. A resend that is told that its generation has gone is no failure."""
        answered = {
            name for e in self.traffic.exchanges if e.chunks for name in (e.key, e.completion)
        }
        return Counter(
            (each.outcome, each.error)
            for each in self.traffic.exchanges
            if each.outcome not in ("complete", "hung_up")
            and not (each.status == 410 and each.key and each.key in answered)
        )

    def judge(self, *, may_fail=()):
        """Every promise held, and no request failed but with these error codes or outcomes."""
        verdict = self.conclude()
        assert not verdict.violations, str(verdict)
        assert not self.crashes()
        assert verdict.word(1) == "held"
        unexcused = {how: n for how, n in self.failures().items() if not set(how) & set(may_fail)}
        assert not unexcused

    def rows_needed(self, generation):
        """Under `COUNTABLE` traffic, the rows that every layer must show."""
        answers = {
            each.completion: each.tokens
            for each in self.traffic.exchanges
            if each.generation == generation and each.outcome == "complete"
        }
        return sum(prompt + answer - 1 for prompt, _, answer in answers.values())

    def assert_exact_usage(self, generation=1, layers=12):
        report = usage(self.cluster)
        assert rows_by_layer(report, generation) == dict.fromkeys(
            range(layers), self.rows_needed(generation)
        )
        return report

    def close(self):
        super().close()
        history.save(self.cluster.events(), self.cluster.root / "history.jsonl")
