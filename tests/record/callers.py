"""Clients of all four APIs, which resume, resend and record: callers.py FOLDER SEED MIX GATEWAYS

A call is one request. Each connection that carries a part of it is a leg. MIX is JSON, such as
`{"large": 2, "agents": 20}`. The clients stop when FOLDER has a file `stop`.
"""

import asyncio
import json
import math
import random
import re
import sys
import time
from pathlib import Path

TENANTS = {name: f"sk-{name}-0123456789abcdef0123456789" for name in ("big", "mid", "small")}
SCORERS = ("big", "small")
"""The tenants whose keys have `canaries`."""
SILENT_S = 12
"""A stream that has missed two keep-alives has lost its gateway."""
HUNG_S = 240
RESUMING_S = 90
PASSING = ("stream_resumed", "gateway_stopping")


def length(rng, median, sigma, most):
    return max(1, min(most, round(rng.lognormvariate(math.log(median), sigma))))


def words(rng, count):
    return "".join(f" w{rng.randrange(64)}" for _ in range(count))


async def pieces(reader, headers, wait):
    if "content-length" in headers:
        yield await wait(reader.readexactly(int(headers["content-length"])))
        return
    while size := int(await wait(reader.readuntil(b"\r\n")), 16):
        yield (await wait(reader.readexactly(size + 2)))[:-2]


def new_leg(gateway):
    empty = {"names": [], "texts": {}, "finishes": {}, "scores": {}, "marks": [], "usage": []}
    return {"gateway": gateway, "sent": time.time(), "events": 0, **empty}


def begin(leg, status, headers):
    leg.update(status=status, first=time.time(), retry="retry-after" in headers)
    if status == 200 and "ringserve-generation" in headers:
        leg["names"].append([headers["x-request-id"], int(headers["ringserve-generation"])])


def take(leg, item):
    """Add an event or a whole response, of any API."""

    def add(index, text, finish=None, scores=()):
        leg["texts"][index] = leg["texts"].get(index, "") + (text or "")
        leg["finishes"].setdefault(index, []).extend([finish] * bool(finish))
        leg["scores"].setdefault(index, []).extend(scores)

    kind = item.get("type") or item.get("object")
    if item.get("error") or kind == "error":
        leg["error"] = item.get("error") or item
        return
    leg["events"] += 1
    whole = item.get("response") or item.get("message") or item
    if mark := whole.get("system_fingerprint"):
        name = [whole["id"], int(mark.partition("-")[2] or 0)]
        leg["names"] += [name] * (name not in leg["names"])
    if "sequence_number" in item:
        leg["marks"].append(item["sequence_number"])
    elif kind.startswith(("message_", "content_block_s")):
        leg["marks"].append(kind)
    used = whole.get("usage")
    if "choices" in item:
        for choice in item["choices"]:
            part, odds = choice.get("delta") or choice.get("message"), choice.get("logprobs") or {}
            scores = odds.get("token_logprobs") or [t["logprob"] for t in odds.get("content") or []]
            text = part.get("content") if part else choice.get("text")
            add(str(choice["index"]), text, choice.get("finish_reason"), scores)
        if used:
            cached = (used.get("prompt_tokens_details") or {}).get("cached_tokens")
            leg["usage"].append([used["prompt_tokens"], used["completion_tokens"], cached])
    elif kind == "response.output_text.delta":
        add("0", item["delta"])
    elif kind == "content_block_delta":
        add("0", item["delta"]["text"])
    elif kind in ("response", "response.completed", "response.incomplete"):
        leg["summary"] = "".join(p["text"] for each in whole["output"] for p in each["content"])
        finish = "stop" if whole["status"] == "completed" else "length"
        add("0", leg["summary"] * (kind == "response"), finish)
        cached = (used.get("input_tokens_details") or {}).get("cached_tokens")
        leg["usage"].append([used["input_tokens"], used["output_tokens"], cached])
    elif kind in ("message", "message_delta"):
        finish = "length" if item.get("delta", item)["stop_reason"] == "max_tokens" else "stop"
        add("0", "".join(part["text"] for part in item.get("content", [])), finish)
        cached = used.get("cache_read_input_tokens")
        leg["usage"].append([used["input_tokens"] + (cached or 0), used["output_tokens"], cached])


def headers_of(call):
    given = {"Idempotency-Key": call.get("key"), "Ringserve-Generation": call.get("pin")}
    return {name: str(value) for name, value in given.items() if value}


def copy_of(call):
    """Some clients spoil their copy of the tokens: they lose its middle, or repeat a part."""
    copy, way = call.get("copy", []), call["body"]["seed"] // 2 % 4
    half = len(copy) // 2
    copy = [copy[:half] + copy[half + 1 :], copy[:half] + copy, copy, copy][way]
    return {"ringserve_copy": " ".join(copy)} if copy else {}


async def exchange(call, leg, leave_after):
    stream, heard = call["body"]["stream"], time.time()

    async def wait(step):
        silent_s = SILENT_S if "status" in leg else 40 + SILENT_S
        left_s = heard + HUNG_S - time.time()
        async with asyncio.timeout(min(left_s, silent_s) if stream else left_s):
            return await step

    host, port = leg["gateway"].split(":")
    reader, writer = await wait(asyncio.open_connection(host, int(port)))
    try:
        data, key = json.dumps(call["body"] | copy_of(call)).encode(), TENANTS[call["tenant"]]
        head = {"Host": host, "Content-Length": len(data), **headers_of(call)}
        head |= {"x-api-key": key} if call["api"] == "messages" else {}
        head |= {} if "x-api-key" in head else {"Authorization": f"Bearer {key}"}
        head |= {"Last-Event-ID": call["after"]} if call.get("after") else {}
        head |= {"Ringserve-Copy": "true"} if call["body"]["seed"] % 2 else {}
        lines = [f"POST /v1/{call['api'].replace('chat', 'chat/completions')} HTTP/1.1"]
        lines += [f"{name}: {value}" for name, value in head.items()]
        writer.write("\r\n".join(lines).encode() + b"\r\n\r\n" + data)
        status, *lines = (await wait(reader.readuntil(b"\r\n\r\n"))).decode().strip().split("\r\n")
        headers = {k.lower(): v for k, v in (line.split(": ", 1) for line in lines)}
        begin(leg, int(status.split()[1]), headers)
        stream, rest = "event-stream" in headers["content-type"], b""
        async for piece in pieces(reader, headers, wait):
            *events, rest = (rest + piece).split(b"\n\n") if stream else [rest + piece]
            for event in events:
                fields = dict(line.split(": ", 1) for line in event.decode().split("\n"))
                call.setdefault("copy", []).extend(re.findall(r"(?m)^: copy (.+)", event.decode()))
                if "data" not in fields:
                    continue
                heard = time.time()
                if fields["data"] != "[DONE]":
                    take(leg, json.loads(fields["data"]))
                if "error" not in leg:
                    call["after"] = fields["id"]
                last = fields["data"] == "[DONE]" or fields.get("event") == "message_stop"
                leg["done"] = last or "summary" in leg
                if leg["events"] == leave_after and not leg["done"]:
                    return "left"
        if not stream:
            take(leg, json.loads(rest))
            leg["done"] = "error" not in leg
        return "ended"
    except TimeoutError:
        return "hung" if time.time() > heard + HUNG_S - 1 else "silent"
    finally:
        writer.close()


class Callers:
    def __init__(self, folder, seed, mix, gateways):
        self.folder, self.rng, self.mix = Path(folder), random.Random(seed), json.loads(mix)
        self.gateways, self.past = gateways.split(","), []
        self.record = (self.folder / f"calls-{seed}.jsonl").open("w")

    async def carry(self, rng, call):
        """A new call sometimes hangs up after any event, and then mostly resumes from it."""
        gateway, give_up_at = rng.choice(self.gateways), float("inf")
        fickle = call["kind"] == "new" and rng.random() < 0.25
        while time.time() < give_up_at:
            call["legs"].append(leg := new_leg(gateway))
            leave_after = length(rng, 8, 1.3, 300) if fickle and rng.random() < 0.7 else None
            try:
                leg["how"] = await exchange(call, leg, leave_after)
            except (OSError, asyncio.IncompleteReadError):
                leg["how"] = "broken"
            except Exception as error:
                leg["how"] = f"unreadable: {error!r}"
            leg["end"] = time.time()
            passing = leg.get("status") in (429, 503) or leg.get("error", {}).get("code") in PASSING
            if leg.get("done") or not call.get("after") or ("error" in leg and not passing):
                return
            if leg["how"] == "left":
                if rng.random() < 0.2:
                    return
                await asyncio.sleep(rng.choice([0, 0, 0.05, 2]))
            if leg["events"] or give_up_at == float("inf"):
                give_up_at = time.time() + RESUMING_S
            await asyncio.sleep(0 if leg["events"] else 0.5)
            others = [each for each in self.gateways if each != gateway or leg["how"] == "left"]
            gateway = rng.choice(others or self.gateways)

    async def call(self, rng, kind, asked, **changes):
        call = {name: asked.get(name) for name in ("tenant", "api", "body", "key", "pin")}
        call |= {"kind": kind, "legs": [], **changes}
        await self.carry(rng, call)
        print(json.dumps(call), file=self.record, flush=True)
        return call

    async def turn(self, rng, **asked):
        """One request, with its races and resends. Returns its first choice, if that is whole."""
        model = asked["body"]["model"]
        if rng.random() < 0.2:
            asked["key"] = f"key-{rng.getrandbits(90)}"
        if rng.random() < 0.1 and (canary := self.folder / f"canary-{model}").exists():
            asked["pin"] = int(canary.read_text() or 1)
        raced = 1 + ("key" in asked and rng.random() < 0.2)
        call, *_ = await asyncio.gather(*(self.call(rng, "new", asked) for _ in range(raced)))
        for name, _ in call["legs"][0]["names"]:
            if len(str(call["body"])) < 10_000:
                self.past.append(call | {"key": call["key"] or name})
        if self.past and rng.random() < 0.25:
            old = rng.choice(rng.choice([self.past, self.past[-20:], self.past[-1:]]))
            thief = rng.choice([each for each in TENANTS if each != old["tenant"]])
            if rng.random() < 0.6 or not (after := old.get("after")):
                await self.call(rng, "resend", old)
            elif rng.random() < 0.6:
                await self.call(rng, "stolen", old, tenant=thief, after=after, key=None)
            else:
                body = old["body"] | {"seed": old["body"]["seed"] + 1}
                await self.call(rng, "changed", old, body=body, after=after, key=None)
        if call["legs"][-1].get("done"):
            return "".join(leg["texts"].get("0", "") for leg in call["legs"])
        return None

    def request(self, rng, model, messages, tokens, plain=False):
        api = rng.choice(["chat", "chat", "responses", "messages", *["completions"] * (not plain)])
        body = {"model": model, "stream": plain or rng.random() < 0.85, "seed": rng.getrandbits(60)}
        body["max_output_tokens" if api == "responses" else "max_tokens"] = tokens
        body["ignore_eos"] = plain or rng.random() < 0.6
        body["input" if api == "responses" else "messages"] = messages
        if model == "experts":
            body.update(temperature=rng.choice([0, 0.7, 1]), top_p=rng.choice([1, 0.9]))
        if api == "messages":
            body.update(system=messages[0]["content"], messages=messages[1:])
        if api != "responses" and not plain and rng.random() < 0.12:
            stop = rng.choice("aeio") + (" " + rng.choice("bdfgh")) * (model != "experts")
            body["stop_sequences" if api == "messages" else "stop"] = [stop]
        if api == "completions":
            prompts = [each["content"] or "x" for each in body.pop("messages")[-3:]]
            body.update(prompt=rng.choice([prompts, prompts[-1]]), echo=rng.random() < 0.5)
            body["max_tokens"] *= not body["echo"] or rng.random() < 0.7
        if api in ("chat", "completions"):
            body["n"] = 1 if plain else rng.choice([1, 1, 1, 2, 5])
            body |= {"stream_options": {"include_usage": True}} if body["stream"] else {}
            if model == "experts" and rng.random() < 0.6:
                body["logprobs"] = True if api == "chat" else 1
        return {"api": api, "body": body}

    def going(self):
        return not (self.folder / "stop").exists()

    async def chat(self, rng, model):
        tenant, most = rng.choices(list(TENANTS), [6, 2, 1])[0], 2000 if model == "large" else 40
        shared = random.Random(int(50 ** rng.random()))
        messages = [{"role": "system", "content": words(shared, length(shared, 100, 0.8, most))}]
        while self.going() and len(messages) < 8:
            said = words(rng, length(rng, 25, 1.3, most)) + rng.choice(["", " Łódź 東京🙂"])
            messages = [*messages, {"role": "user", "content": said}]
            asked = self.request(rng, model, messages, length(rng, 50, 1, 400))
            if not (text := await self.turn(rng, tenant=tenant, **asked)) or rng.random() < 0.4:
                return
            messages = [*messages, {"role": "assistant", "content": text[: 3 * most]}]
            await asyncio.sleep(length(rng, 200, 1, 1500) / 100)

    async def agent(self, rng):
        """Together, the agents' contexts are more than the devices hold."""
        tenant, messages = rng.choices(list(TENANTS), [6, 2, 1])[0], []
        while await asyncio.sleep(rng.uniform(1, 25)) or self.going():
            if not messages or len(str(messages)) > 50_000:
                messages = [
                    {"role": "system", "content": words(rng, length(rng, 6000, 0.5, 11000))}
                ]
            messages = [*messages, {"role": "user", "content": words(rng, rng.randint(1, 600))}]
            asked = self.request(rng, "large", messages, length(rng, 50, 0.8, 400), plain=True)
            if text := await self.turn(rng, tenant=tenant, **asked):
                if len(messages) == 2 and tenant != "small" and rng.random() < 0.2:
                    await self.call(rng, "copied", asked, tenant="small")
                messages = [*messages, {"role": "assistant", "content": text}]

    async def single(self, rng):
        messages = [{"role": "system", "content": words(random.Random(rng.randrange(9)), 64)}]
        messages.append({"role": "user", "content": words(rng, length(rng, 80, 0.9, 2000))})
        asked = self.request(rng, "large", messages, length(rng, 130, 0.5, 300), plain=True)
        return await self.call(rng, "steady", asked, tenant=rng.choices([*TENANTS], [6, 2, 1])[0])

    async def bind_key(self, rng):
        """A new key is a commit, so these show when the store worked."""
        body = {"model": "large", "prompt": "x", "max_tokens": 2, "stream": False}
        body |= {"seed": rng.getrandbits(60), "ignore_eos": True}
        asked = {"tenant": "small", "api": "completions", "body": body}
        await self.call(rng, "probe", asked, key=f"key-{body['seed']}")

    async def resend_keys(self, rng):
        """Once all is calm again, no key may get a second answer."""
        files, room = self.folder.glob("calls-*.jsonl"), asyncio.Semaphore(16)
        calls = [json.loads(line) for file in files for line in file.read_text().splitlines()]
        keyed = {c["key"]: c for c in calls if c["key"] and any(x["names"] for x in c["legs"])}

        async def resend(call):
            async with room:
                await self.call(rng, "last", call)

        await asyncio.gather(*map(resend, keyed.values()))

    async def session(self, rng):
        await asyncio.sleep(rng.uniform(0, 15))
        while self.going():
            call = await self.single(rng)
            await asyncio.sleep(0 if call["legs"][-1].get("done") else rng.uniform(1, 3))

    async def run(self):
        def fresh():
            return random.Random(self.rng.getrandbits(64))

        async def arrive(rate, work, *more):
            while rate and self.going():
                burst = random.Random(int(time.time() / 7)).choice([0.2, 0.5, 1, 1, 2.5])
                await asyncio.sleep(self.rng.expovariate(rate * burst))
                if work != self.single or (self.folder / "flood").exists():
                    group.create_task(work(fresh(), *more))

        async with asyncio.TaskGroup() as group:
            for model in ("large", "second", "experts"):
                group.create_task(arrive(self.mix.get(model), self.chat, model))
            group.create_task(arrive(self.mix.get("keys"), self.bind_key))
            if self.mix.get("last"):
                group.create_task(self.resend_keys(fresh()))
            group.create_task(arrive(self.mix.get("flood"), self.single))
            for work in (self.agent, self.session):
                for _ in range(self.mix.get(f"{work.__name__}s", 0)):
                    group.create_task(work(fresh()))


if __name__ == "__main__":
    asyncio.run(Callers(*sys.argv[1:]).run())
