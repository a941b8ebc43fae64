"""Both Python SDKs and the shipped transport, under reloads, kills, pauses and cuts.

Compares each text with `ringserve reference`, and each bill with what its client was told.
SECONDS and SEED set the run. --control has no faults. --wrong checks the checker.
"""

import asyncio
import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
import uuid

import rig as rigs
import sdk

rng = random.Random(int(os.environ.get("SEED", "1")))
GATEWAYS, HOSTS = ("gw1", "gw2", "gw3"), ("h1", "h2", "h3", "h4", "h5")
KEYS = 'a = "a"\nb = {key = "b", sessions = 4}\nc = {key = "c", cache_rows = 900}\n'
counts = collections.Counter()


def plan(rig, seed):
    path = rig.plan(f"p{seed}", seed, standby=["h5"], settings="batch_ms = 3")
    first, last = ("h3", "h4") if seed % 2 else ("h4", "h3")
    with path.open("a") as file:
        file.write(
            '[[rings]]\nname = "west"\nstages = ['
            f'{{host = "{first}", layers = "0-3"}}, '
            f'{{host = "{last}", layers = "4-7"}}]\n'
        )
    return path


async def cutter(rig, name):
    async def pipe(reader, writer, risk):
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                if rng.random() < risk * (8 if b"usage" in data else 1):
                    counts["cuts"] += 1
                    writer.write(data[: rng.randrange(len(data))])
                    break
                writer.write(data)
        writer.close()

    async def serve(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            up = await asyncio.open_connection(*rig.address(name).split(":"))
            risk = 0 if rigs.CONTROL or "--no-cuts" in sys.argv else 0.01
            await asyncio.gather(pipe(reader, up[1], 0), pipe(up[0], writer, risk))
        writer.close()

    return await asyncio.start_server(serve, *rig.address(f"to-{name}").split(":"))


def request():
    api = rng.choice(["chat", "completions", "responses", "messages"])
    text = f"topic{rng.randrange(40)} " * rng.choice([1, 10, 40]) + uuid.uuid4().hex
    body = {"model": "m", "seed": rng.randrange(99), "ignore_eos": True}
    limit = "max_output_tokens" if api == "responses" else "max_tokens"
    body[limit] = rng.choice([1, 2, 20, 60, 150])
    if api in ("chat", "completions") and rng.random() < 0.3:
        body["n"] = 3
    if api == "completions":
        body |= {"prompt": text, "echo": rng.random() < 0.3}
    elif api == "responses":
        body["input"] = text
    else:
        body["messages"] = [{"role": "user", "content": text}]
    if rng.random() < 0.3:
        body["stop_sequences" if api == "messages" else "stop"] = ["a b", "o k", "e m"]
    return api, body


def summary(api, whole):
    """The texts, and the counts of prompt, cached and completion tokens."""
    use = whole["usage"]
    if api == "messages":
        cached = use["cache_read_input_tokens"]
        texts = [block["text"] for block in whole["content"]]
        return texts, [use["input_tokens"] + cached, cached, use["output_tokens"]]
    if api == "responses":
        cached = use["input_tokens_details"]["cached_tokens"]
        texts = [item["content"][0]["text"] for item in whole["output"]]
        return texts, [use["input_tokens"], cached, use["output_tokens"]]
    cached = use["prompt_tokens_details"]["cached_tokens"]
    texts = [
        each["text"] if "text" in each else each["message"]["content"] or ""
        for each in whole["choices"]
    ]
    return texts, [use["prompt_tokens"], cached, use["completion_tokens"]]


async def send(clients, api, body, headers, stream):
    openai, anthropic = clients
    how = {"model": "m", "extra_body": body, "extra_headers": headers}
    if api == "messages":
        how |= {"max_tokens": 1, "messages": []}
        if not stream:
            return (await anthropic.messages.create(**how)).to_dict()
        async with anthropic.messages.stream(**how) as events:
            return (await events.get_final_message()).to_dict()
    how["stream"] = stream
    if api == "responses":
        got = await openai.responses.create(**how)
    else:
        how |= {"stream_options": {"include_usage": True}} if stream else {}
        if api == "chat":
            got = await openai.chat.completions.create(messages=[], **how)
        else:
            got = await openai.completions.create(prompt="", **how)
    if not stream:
        return got.to_dict()
    events = [each.to_dict(warnings=False) async for each in got]
    if api == "responses":
        assert [e["sequence_number"] for e in events] == list(range(len(events)))
        text = "".join(each.get("delta", "") for each in events)
        assert events[-1]["response"]["output"][0]["content"][0]["text"] == text
        assert events[0]["response"]["id"] == events[-1]["response"]["id"]
        return events[-1]["response"]
    texts = [""] * body.get("n", 1)
    assert len({each["id"] for each in events}) == 1
    for choice in (choice for each in events for choice in each["choices"]):
        said = choice.get("text") or choice.get("delta", {}).get("content")
        texts[choice["index"]] += said or ""
    return events[-1] | {"choices": [{"text": text} for text in texts]}


async def user(rig, tenant, record, end):
    urls = [f"http://{rig.address(f'to-{name}')}" for name in GATEWAYS]
    clients = [
        make(
            base_url=urls[0] + path,
            api_key=tenant,
            max_retries=4,
            http_client=module.DefaultAsyncHttpxClient(
                transport=sdk.AsyncTransport(urls), trust_env=False
            ),
        )
        for module, make, path in [
            (sdk.openai, sdk.openai.AsyncOpenAI, "/v1"),
            (sdk.anthropic, sdk.anthropic.AsyncAnthropic, ""),
        ]
    ]
    mine = []
    while time.monotonic() < end:
        api, body = request()
        headers = {"Idempotency-Key": uuid.uuid4().hex} if tenant != "c" else {}
        first = None
        if mine and rng.random() < 0.15:
            first = rng.choice(mine[-4:])
            api, body = first["api"], first["body"]
            by_id = {"Idempotency-Key": first["whole"]["id"]}
            headers = rng.choice([by_id, first["headers"] or by_id])
        entry = {"api": api, "body": body, "tenant": tenant, "headers": headers}
        try:
            entry["whole"] = await send(clients, api, body, headers, rng.random() < 0.7)
            assert not first or first["whole"]["id"] == entry["whole"]["id"]
            mine.append(entry)
        except (AssertionError, KeyError) as error:
            entry["flag"] = f"{error!r} at line {error.__traceback__.tb_lineno}"
        except Exception as error:
            counts[f"{'resend' if first else 'new'} {tenant}: {str(error)[:120]}"] += 1
        record.append(entry)


async def faults(rig, plans, seeds, end):
    while time.monotonic() < end and not rigs.CONTROL:
        await asyncio.sleep(rng.uniform(1, 6))
        kind = rng.choice(["load", "load", "kill", "kill", "pause", "stop"])
        name = rng.choice(GATEWAYS if kind == "stop" else GATEWAYS * 2 + HOSTS)
        counts[kind] += 1
        print(time.strftime("%X"), kind, name, file=sys.stderr)
        if kind == "load":
            seed = rng.choice(list(plans))
            asked = "load", plans[seed], "--force", "--no-wait"
            seeds[(await asyncio.to_thread(rig.json, *asked))["generation"]] = seed
        elif kind == "pause":
            rig.processes[name].send_signal(signal.SIGSTOP)
            await asyncio.sleep(rng.choice([1, 4, 13]))
            rig.processes[name].send_signal(signal.SIGCONT)
        else:
            number = signal.SIGKILL if kind == "kill" else signal.SIGTERM
            await asyncio.to_thread(rig.stop, name, number, 90)
            rig.start(name)


def check(rig, record, seeds):
    flags = [each for each in record if "flag" in each]
    groups = collections.defaultdict(list)
    for each in (each for each in record if "whole" in each):
        generation = int(each["whole"]["system_fingerprint"].split("-")[1])
        groups[each["api"], seeds[generation]].append(each)
    report = rig.json("usage", "--by", "request")
    print("complete:", report["complete"], report["gaps"])
    bills = {line["id"]: line for line in report["requests"]}
    unclaimed = dict(bills)
    for (api, seed), entries in groups.items():
        model = rig.root / f"models/v{1 if '--wrong' in sys.argv else seed}"
        lines = subprocess.check_output(
            [rig.exe, "reference", model, "--api", api],
            input="\n".join(json.dumps(each["body"]) for each in entries).encode(),
        )
        for each, line in zip(entries, lines.splitlines(), strict=True):
            texts, told = summary(api, each["whole"])
            right, due = summary(api, json.loads(line))
            if texts != right or told[::2] != due[::2]:
                flags.append(("text", each, right))
            bill = bills.get(each["whole"]["id"], {})
            unclaimed.pop(each["whole"]["id"], None)
            n = each["body"].get("n", 1)
            names = "prompt_tokens", "cached_tokens", "completion_tokens", "rows"
            billed = [bill.get(name) for name in (*names, "tenant", "result")]
            rows = told[0] - told[1] + told[2] - n
            if billed != [*told, rows, each["tenant"], "completed"]:
                flags.append(("bill", each["whole"]["id"], n, told, rows, billed))
    extra = [line for line in unclaimed.values() if line["completion_tokens"]]
    print("unclaimed:", collections.Counter((e["tenant"], e["result"]) for e in extra))
    return flags


def scenario(rig):
    (keys := rig.root / "keys.toml").write_text(KEYS)
    rig.boot(HOSTS, GATEWAYS, gateway_options=("--api-keys", keys))
    plans = {seed: plan(rig, seed) for seed in (1, 2, 3)}
    rig.run("load", plans[1])
    record, seeds = [], {1: 1}

    async def run():
        servers = [await cutter(rig, name) for name in GATEWAYS]
        end = time.monotonic() + float(os.environ.get("SECONDS", "120"))
        users = [user(rig, tenant, record, end) for tenant in "aaaaaaaabbbbcccc"]
        await asyncio.gather(faults(rig, plans, seeds, end), *users)
        for server in servers:
            server.close()

    asyncio.run(run())
    time.sleep(8)
    flags = check(rig, record, seeds)
    print(*counts.most_common(), *flags[:20], sep="\n")
    answered = sum("whole" in each for each in record)
    return bool(flags), f"{len(flags)} flags; {answered} of {len(record)} answered"


rigs.main(scenario)
