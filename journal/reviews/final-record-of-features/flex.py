"""Flex work and `batch` beside chat, on etcd, through reloads and lost machines. Keys' limits."""

import json
import os
import subprocess
import time
import urllib.error

from common import PROGRAM, Rings, main

from tests.record import callers
from tests.record.record import read
from tests.record.stand_in import plain

LINES, RATE, SESSIONS = 1500, 12_000, 6
SETTINGS = {
    "big": 'tier = "flex"',
    "mid": f'sessions = {SESSIONS}, models = ["large"]',
    "small": f"tokens_per_minute = {RATE}",
    "batch": "weight = 1",
    "other": 'models = ["another"]',
}
KEYS = {name: f"sk-{name}-0123456789abcdef0123456789" for name in SETTINGS}
URLS = {"chat": "chat/completions", "completions": "completions", "responses": "responses"}


class Flex(Rings):
    standbys, store, row_us = 1, "etcd", 40
    mixes = (("callers", {"sessions": 45, "large": 1.5}), ("stock", {"large": 0.7}))

    def __init__(self, cluster, seed):
        lines = [f'{name} = {{ key = "{KEYS[name]}", {it} }}\n' for name, it in SETTINGS.items()]
        (cluster.folder / "keys.toml").write_text("".join(lines))
        super().__init__(cluster, seed)
        self.asked, rng = {}, self.rng
        while len(self.asked) < LINES:
            said = [{"role": "user", "content": callers.words(rng, rng.randint(1, 150))}] * 2
            one = callers.Callers.request(None, rng, "large", said, callers.length(rng, 60, 1, 400))
            if one["api"] in URLS:
                self.asked[f"q{len(self.asked)}"] = one
        with open("in.jsonl", "w") as file:
            for name, one in self.asked.items():
                line = {"custom_id": name, "url": f"/v1/{URLS[one['api']]}", "body": one["body"]}
                print(json.dumps(line), file=file)

    def batch(self):
        urls = [f"--url=http://{node.address}" for node in self.cluster.role("gateway")]
        env = os.environ | {"RINGSERVE_API_KEY": KEYS["batch"]}
        with open("batch.log", "a") as log:
            argv = [PROGRAM, "batch", "in.jsonl", "out.jsonl", *urls]
            return subprocess.Popen(argv, env=env, stdout=log, stderr=log)

    def play(self, pool):
        cluster, rng, self.began, batch = self.cluster, self.rng, time.time(), self.batch()

        def strike(how, seconds, *nodes):
            time.sleep(rng.uniform(4, 8))
            cluster.note("batch", running=batch.poll() is None)
            with cluster.failing(how, *nodes):
                time.sleep(seconds)

        time.sleep(10)
        cluster.expect("the reload ended", "error" not in self.owner.load("load"))
        strike("kill", 10, rng.choice(self.hosts_of("r0")))
        batch.kill()
        batch.wait()
        batch = self.batch()
        # The leader's machine and a host go together, in a reload.
        loading = pool.submit(self.owner.load, "load")
        leader = cluster.nodes[cluster.run("status")["loader"]]
        machine = [node for node in cluster.nodes.values() if node.machine == leader.machine]
        strike("kill", 12, *machine, rng.choice(self.hosts_of("r1")))
        strike("kill", 3, cluster.nodes["gw1"])
        strike("SIGTERM", 1, cluster.nodes["gw2"])
        cluster.expect("the reload ended", "error" not in loading.result())
        cluster.expect("the batch ended well", not batch.wait(400))
        self.ended = time.time()
        chat = {"messages": [{"role": "user", "content": "x"}], "max_tokens": 1}
        bodies = {"chat/completions": chat, "messages": chat, "responses": {"input": "x"}}
        for path, body in (bodies | {"completions": {"prompt": "x"}}).items():
            data, status = json.dumps(body | {"model": "large"}).encode(), 200
            try:
                self.get(cluster.nodes["gw1"], f"/v1/{path}", KEYS["other"], data)
            except urllib.error.HTTPError as error:
                status = error.code
            cluster.expect("a key is kept from a model", status == 403, status=status)
        pages = [self.get(cluster.nodes["gw1"], "/metrics", KEYS[n]) for n in ("mid", "other")]
        cluster.expect("a key sees only its models", ["large" in it for it in pages] == [1, 0])

    def _collect(self):
        """The batch's output joins the record as calls."""
        super()._collect()
        self.cluster.run("usage", "--by", "tenant,tier")
        lines = read(self.cluster.folder / "out.jsonl")
        names = sorted(line["custom_id"] for line in lines)
        self.cluster.expect("each line has one output", names == sorted(self.asked))
        with open("calls-batch.jsonl", "w") as file:
            for line in lines:
                leg, one = callers.new_leg("batch"), self.asked[line["custom_id"]]
                callers.take(leg, (response := line["response"])["body"])
                leg |= {"sent": self.began, "end": self.ended, "how": "ended", "retry": False}
                leg |= {"status": response["status_code"], "done": not line["error"]}
                facts = {
                    "tenant": "batch",
                    "kind": "batch",
                    "key": f"key-{line['id']}",
                    "pin": None,
                }
                print(json.dumps(one | facts | {"legs": [leg]}), file=file)


def excuse(r, rule, is_due):
    if cases := [case for case in r.broken.pop(rule, []) if not is_due(*case)]:
        r.broken[rule] = cases


def more(r):
    # The rig knows neither a tenant's limit on choices, nor a standby that two rings share.
    excuse(r, "4: a refusal with no cause", lambda call: f"runs {SESSIONS} of yours" in str(call))
    for call in [call for call in r.calls if call["status"] == 400]:
        choices = call["body"].get("n", 1) * len(plain(call["body"])["prompts"])
        r.check(call["tenant"] == "mid" and choices > SESSIONS, "a 400 with no cause", call)
    ring_hosts = {
        stage[3] for stage in r.noted("stages")[0]["stages"]
    }  # Both rings name the one standby.
    excuse(
        r,
        "3: a host not named",
        lambda at, _, ring, host: host in ring_hosts and r.met(0, at, host, hows=["kill"]),
    )
    for call in r.calls:
        if call["kind"] in ("new", "steady", "batch"):
            ending = "whole" if call["done"] else f"{call['how']} {call['status']} {call['code']}"
            r.counts[f"tenant {call['tenant']}: {ending}"] += 1
    r.counts["faults beside the batch"] = sum(each["running"] for each in r.noted("batch"))
    for line in r.last("usage", "--by", "tenant,tier")["lines"]:
        is_right = (line["tier"] == "flex") == (line["tenant"] in ("big", "batch"))
        r.require(is_right or not line["completion_tokens"], "a bill's tier", line)
    lines = r.last("usage", "--by", "request")["requests"]
    r.require(
        sum(x["tenant"] == "batch" and x["result"] == "completed" for x in lines) == LINES, "lines"
    )
    used = sum(x["prompt_tokens"] + x["completion_tokens"] for x in lines if x["tenant"] == "small")
    sent = [
        call["sent"] for call in r.answered if call["tenant"] == "small" and call["kind"] != "last"
    ]
    allowed = round(RATE * (1 + (sent[-1] - sent[0]) / 60))
    r.counts[f"tokens of the tenant with a rate: {used} of {allowed}"] = 1
    r.require(used < 1.1 * allowed, "a tenant passed its rate", used, allowed)


main(Flex, more)
