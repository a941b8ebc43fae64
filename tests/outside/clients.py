"""Sends uneven traffic, and records each exchange as a JSON line. Imports nothing from ringserve.

clients.py RECORD --gateways H:P,H:P --seed S --seconds T --rate R [--mix MIX] [--stock]
"""

import argparse
import asyncio
import functools
import json
import math
import random
import resource
import socket
import time

TENANTS = {name: f"sk-{name}-0123456789abcdef0123456789" for name in ("big", "mid", "small")}
SILENCE_S = {True: 120, False: 400}
"""How long a streamed and a whole answer may be silent before that counts as a hang."""
EARLY_200_S = 40
"""A stream that has waited so long gets its 200, which may lack the id and the generation."""
# Median, sigma and maximum of a message and of an answer; mean turns; median pause.
MIXES = {
    "mixed": ((40, 1.3, 3000), (25, 0.9, 300), 2.0, 1),
    "chat": ((200, 1.1, 4000), (130, 0.8, 800), 1.7, 5),
    "talk": ((40, 0.8, 1000), (200, 0.7, 800), 5.0, 2),
    "brief": ((40, 0.8, 1000), (100, 0.8, 600), 2.0, 2),
}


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


def take(seen, item):
    if "error" in item:
        seen["error"] = item["error"]
        return
    name = [item["id"], item["system_fingerprint"]]
    if name not in seen["names"]:
        seen["names"].append(name)
    seen["usage"] = item.get("usage") or seen.get("usage")
    for choice in item["choices"]:
        part = choice.get("delta") or choice.get("message") or {}
        seen["text"] += part.get("content") or choice.get("text") or ""
        seen["finish"] = choice.get("finish_reason") or seen.get("finish")


async def exchange(seen, leave_after):
    body = seen["body"]
    heard = time.time()

    async def wait(step):
        # Only an event counts as news. A comment that keeps the stream alive does not.
        async with asyncio.timeout(heard + SILENCE_S[body["stream"]] - time.time()):
            return await step

    host, port = seen["gateway"].split(":")
    reader, writer = await wait(asyncio.open_connection(host, int(port)))
    try:
        raw = writer.get_extra_info("socket")
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
        data = json.dumps(body).encode()
        head = (
            f"POST /v1/{'chat/' * ('messages' in body)}completions HTTP/1.1\r\nHost: {host}\r\n"
            f"Authorization: Bearer {TENANTS[seen['tenant']]}\r\nContent-Length: {len(data)}\r\n"
            "Content-Type: application/json\r\n"
        )
        if seen["key"]:
            head += f"Idempotency-Key: {seen['key']}\r\n"
        writer.write(head.encode() + b"\r\n" + data)
        status, *lines = (await wait(reader.readuntil(b"\r\n\r\n"))).decode().strip().split("\r\n")
        headers = {k.lower(): v for k, v in (line.split(": ", 1) for line in lines)}
        seen.update(status=int(status.split()[1]), first=time.time(), silence=0)
        seen.update(id=headers.get("x-request-id"), retry="retry-after" in headers)
        seen["generation"] = int(headers.get("ringserve-generation", 0))
        stream, rest, last = "event-stream" in headers["content-type"], b"", time.time()
        async for piece in pieces(reader, headers, wait):
            seen["silence"], last = max(seen["silence"], time.time() - last), time.time()
            rest += piece
            while stream and b"\n\n" in rest:
                event, rest = rest.split(b"\n\n", 1)
                payload = event.partition(b"data: ")[2]
                if payload == b"[DONE]":
                    seen["done"] = True
                elif payload:
                    heard = time.time()
                    take(seen, json.loads(payload))
            if leave_after and len(seen["text"]) >= leave_after and not seen.get("done"):
                return "left"
        if not stream:
            take(seen, json.loads(rest))
            seen["done"] = "error" not in seen
        return "ended"
    finally:
        writer.close()


@functools.cache
def stock_client(gateway, tenant):
    import openai

    return openai.AsyncOpenAI(
        base_url=f"http://{gateway}/v1",
        api_key=TENANTS[tenant],
        max_retries=0,
        http_client=openai.DefaultAsyncHttpxClient(trust_env=False),
    )


async def stock_exchange(seen, leave_after):
    """Through the `openai` package. An answer is done whenever that raises nothing."""
    import openai

    def begin(response):
        headers = response.headers
        seen.update(status=response.status_code, first=time.time(), id=headers.get("x-request-id"))
        seen.update(generation=int(headers.get("ringserve-generation", 0)))
        seen.update(retry="retry-after" in headers)

    body, client = {**seen["body"], "model": "m"}, stock_client(seen["gateway"], seen["tenant"])
    endpoint = client.chat.completions if "messages" in body else client.completions
    try:
        response = await endpoint.with_raw_response.create(
            extra_body={"ignore_eos": body.pop("ignore_eos")},
            extra_headers={"Idempotency-Key": seen["key"]} if seen["key"] else {},
            timeout=SILENCE_S[body["stream"]],
            **body,
        )
        begin(response)
        if body["stream"]:
            async with response.parse() as chunks, asyncio.timeout(SILENCE_S[True]) as limit:
                async for chunk in chunks:
                    limit.reschedule(asyncio.get_running_loop().time() + SILENCE_S[True])
                    take(seen, chunk.model_dump())
                    if leave_after and len(seen["text"]) >= leave_after:
                        return "left"
        else:
            take(seen, response.parse().model_dump())
        seen["done"] = True
    except (openai.APITimeoutError, TimeoutError):
        return "hung"
    except openai.APIConnectionError:
        return "broken"
    except openai.APIError as error:
        if isinstance(error, openai.APIStatusError):
            begin(error.response)
        seen["error"] = error.body
    except Exception as error:
        # Some releases let their HTTP library's own errors through in mid-stream.
        kinds = {"ReadTimeout": "hung", "ReadError": "broken", "RemoteProtocolError": "broken"}
        return kinds.get(type(error).__name__, f"unreadable: {error!r}")
    return "ended"


class Clients:
    def __init__(self, args, record):
        self.args, self.record, self.past = args, record, []
        self.gateways = args.gateways.split(",")
        self.until = time.time() + args.seconds

    async def send(self, rng, tenant, body, key, kind, leave_after=0):
        seen = {"tenant": tenant, "body": body, "key": key, "kind": kind, "text": "", "names": []}
        seen.update(gateway=rng.choice(self.gateways), sent=time.time())
        try:
            seen["how"] = await (stock_exchange if self.args.stock else exchange)(seen, leave_after)
        except (OSError, asyncio.IncompleteReadError) as error:
            ours = isinstance(error, TimeoutError) and error.errno is None
            seen["how"] = "hung" if ours else "broken"
        except Exception as error:
            seen["how"] = f"unreadable: {error!r}"
        seen["end"] = time.time()
        if seen["names"] and not seen["id"] and seen["first"] - seen["sent"] >= EARLY_200_S:
            seen["id"], fingerprint = seen["names"][0]
            seen["generation"] = int(fingerprint.removeprefix("generation-"))
        print(json.dumps(seen), file=self.record, flush=True)
        return seen

    async def turn(self, rng, tenant, body):
        """One request of the mixed traffic, with its races and resends."""
        body.update(stream=rng.random() < 0.75, seed=rng.getrandbits(70) - 2**69)
        body["ignore_eos"] = rng.random() < 0.5
        if not body["stream"]:
            del body["stream_options"]
        if rng.random() < 0.1:
            body["stop"] = [rng.choice("aeio") + " " + rng.choice("bdfgh")]
        key = f"key-{rng.getrandbits(90)}" if rng.random() < 0.3 else None
        leave_after = rng.randrange(1, 100) if rng.random() < 0.1 else 0
        sends = [self.send(rng, tenant, body, key, "new", leave_after)]
        if key and rng.random() < 0.2:
            sends.append(self.send(rng, tenant, body, key, "resend"))
        seen = (await asyncio.gather(*sends))[0]
        if seen.get("status") == 200:
            key = key or seen["id"]
            self.past.append((tenant, body, key))
        if key and not seen.get("done"):
            seen = await self.send(rng, tenant, body, key, "resend")
        if self.past and rng.random() < 0.25:
            tenant, body, key = rng.choice(rng.choice([self.past, self.past[-200:]]))
            if rng.random() < 0.1:
                await self.send(rng, tenant, {**body, "seed": body["seed"] + 1}, key, "changed")
            else:
                await self.send(rng, tenant, body, key, "resend")
        return seen

    async def conversation(self, rng):
        message, answer, turns, pause = MIXES[self.args.mix]
        mixed = self.args.mix == "mixed"
        tenant = rng.choices(list(TENANTS), [6, 2, 1])[0] if mixed else "big"
        shared = random.Random(int(200 ** rng.random()))
        messages = [{"role": "system", "content": words(shared, length(shared, 150, 0.6, 2000))}]
        if self.args.mix == "brief":
            messages = []
        while time.time() < self.until:
            messages = [*messages, {"role": "user", "content": words(rng, length(rng, *message))}]
            body = {"messages": messages, "max_tokens": length(rng, *answer), "ignore_eos": True}
            body.update(stream=True, stream_options={"include_usage": True})
            if mixed and rng.random() < 0.1:
                body["prompt"] = body.pop("messages")[-1]["content"]
            if mixed:
                seen = await self.turn(rng, tenant, body)
            else:
                seen = await self.send(rng, tenant, body, None, "new")
            if not seen.get("done") or rng.random() < 1 / turns:
                return
            messages = [*messages, {"role": "assistant", "content": seen["text"]}]
            await asyncio.sleep(length(rng, pause * 100, 0.8, 6000) / 100)

    async def run(self):
        rng, at, change_at, factor = random.Random(self.args.seed), time.time(), 0, 1
        async with asyncio.TaskGroup() as group:
            while at < self.until:
                if self.args.mix == "mixed" and at > change_at:
                    factor, change_at = rng.choice([0.2, 0.5, 1, 1, 3]), at + rng.uniform(2, 10)
                at += rng.expovariate(self.args.rate * factor)
                await asyncio.sleep(at - time.time())
                group.create_task(self.conversation(random.Random(rng.getrandbits(64))))


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("record", type=argparse.FileType("w"))
    parser.add_argument("--gateways", required=True)
    parser.add_argument("--mix", choices=MIXES, default="mixed")
    parser.add_argument("--stock", action="store_true")
    for option in ("--seed", "--seconds", "--rate"):
        parser.add_argument(option, type=float, required=True)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(Clients(args, args.record).run())
