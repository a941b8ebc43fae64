"""A real model on two rings, through failovers, against `ringserve reference`.

real.py FOLDER SEED PORT
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import huggingface_hub
import openai

SECONDS = 60
TOPICS = ["the tides", "a café in Łódź", "sorting", "東京", "bread", "why 🙂 is yellow"]
PLAN = """
name = "m"
model = "{model}"
[llama]
threads = 1
[[rings]]
name = "a"
stages = [
  {{ host = "h1", layers = "0-8" }},
  {{ host = "h2", layers = "9-24" }},
  {{ host = "h1", layers = "25-29" }},
]
[[rings]]
name = "b"
stages = [{{ host = "h3", layers = "0-17" }}, {{ host = "h4", layers = "18-29" }}]
"""


def ringserve(*words, **options):
    return subprocess.check_output(["ringserve", *words], text=True, **options)


def converse(rng):
    record, messages = [], []
    while time.time() < until:
        messages = messages if len(messages) < 4 and rng.random() < 0.6 else []
        messages = [*messages, {"role": "user", "content": f"Write on {rng.choice(TOPICS)}."}]
        body = {"messages": messages, "max_tokens": rng.randint(5, 90), "seed": rng.getrandbits(60)}
        body.update(temperature=rng.choice([0, 0.7, 1.2]), top_p=rng.choice([1, 0.9]))
        seen, options = {"body": body, "text": ""}, {"include_usage": True}
        create = client.chat.completions.create
        for chunk in create(model="m", stream=True, stream_options=options, **body):
            seen.update(id=chunk.id, usage=chunk.usage and chunk.usage.model_dump())
            for choice in chunk.choices:
                seen["text"] += choice.delta.content or ""
                seen["finish"] = choice.finish_reason
        record.append(seen)
        messages = [*messages, {"role": "assistant", "content": seen["text"]}]
    return record


def fail_over(rng):
    agents = {node["name"]: node for node in nodes["nodes"]}
    while time.time() < until - 8:
        time.sleep(rng.uniform(3, 6))
        stages = json.loads(ringserve("status", "--json"))["stages"]
        if any(each["state"] != "ready" for each in stages):
            continue
        stage, how = rng.choice(stages), rng.choice(["kill stage", "kill agent", "pause agent"])
        print(how, stage["host"], flush=True)
        agent = agents[stage["host"]]
        if how == "kill stage":
            os.kill(stage["pid"], signal.SIGKILL)
        elif how == "kill agent":
            os.kill(agent["pid"], signal.SIGKILL)
            time.sleep(1)
            children.append(subprocess.Popen(agent["argv"], stdout=log, stderr=log))
            agent["pid"] = children[-1].pid
        else:
            os.kill(agent["pid"], signal.SIGSTOP)
            time.sleep(4)
            os.kill(agent["pid"], signal.SIGCONT)


def wrong(seen):
    want, used = seen["reference"], seen["usage"]
    choice, line = want["choices"][0], lines[seen["id"]]
    most = used["total_tokens"] - 1
    return (
        (seen["text"], seen["finish"]) != (choice["message"]["content"], choice["finish_reason"])
        or any(used[key] != want["usage"][key] for key in ("prompt_tokens", "completion_tokens"))
        or not most - used["prompt_tokens_details"]["cached_tokens"] <= line["rows"] <= most
    )


model = huggingface_hub.snapshot_download(
    "HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=["*.json", "*.safetensors"]
)
folder, seed, port = sys.argv[1:]
Path(folder).mkdir()
os.chdir(folder)
os.environ["RINGSERVE_CLUSTER"] = ".ringserve"
Path("plan.toml").write_text(PLAN.format(model=model))
with open("up.log", "w") as log:
    up = subprocess.Popen(["ringserve", "up", "plan.toml", "--port", port], stdout=log, stderr=log)
    children, listing = [up], Path(".ringserve/nodes.json")
    try:
        while not listing.exists() and up.poll() is None:
            time.sleep(0.5)
        nodes, until = json.loads(listing.read_text()), time.time() + SECONDS
        client = openai.OpenAI(
            base_url=f"{nodes['gateways'][0]}/v1",
            api_key="none",
            max_retries=0,
            timeout=120,
            http_client=openai.DefaultHttpxClient(trust_env=False),
        )
        with ThreadPoolExecutor(6) as pool:
            records = pool.map(converse, [random.Random(f"{seed}/{each}") for each in range(6)])
            fail_over(random.Random(seed))
            record = [seen for each in records for seen in each]
        time.sleep(6)
        report = json.loads(ringserve("usage", "--by", "request", "--json", "--require-complete"))
    finally:
        for child in children:
            child.terminate()
            child.wait()

bodies = "".join(json.dumps(seen["body"]) + "\n" for seen in record)
for seen, line in zip(
    record, ringserve("reference", model, input=bodies).splitlines(), strict=True
):
    seen["reference"] = json.loads(line)
Path("record.json").write_text(json.dumps({"answers": record, "usage": report}))
lines = {line["id"]: line for line in report["requests"]}
replayed = sum(line["repeated_rows"] > 0 for line in lines.values())
faulty = [seen for seen in record if wrong(seen)]
print(len(record), "answers,", replayed, "replayed,", len(faulty), "wrong", *faulty[:3])
sys.exit(bool(faulty) or not replayed)
