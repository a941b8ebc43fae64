"""lm-evaluation-harness against a real model: beside its `hf` back end, a canary and a reload.

From the repository's root: python -m journal.experiments.lm_eval_canary PATH_TO_lm_eval NEW_FOLDER
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from random import Random

from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.plans import ring
from tests.backends.models import real_model
from tests.backends.test_llama_ring import changed_weights

LM_EVAL, ROOT = sys.argv[1], Path(sys.argv[2])
OFFLINE = ("HF_HUB_OFFLINE", "HF_DATASETS_OFFLINE", "HF_EVALUATE_OFFLINE")
QUIET = ("HF_HUB_DISABLE_TELEMETRY", "DO_NOT_TRACK", "WANDB_DISABLED")
ENVIRONMENT = os.environ | dict.fromkeys(OFFLINE + QUIET, "1")
ENVIRONMENT |= {"HF_HOME": str(ROOT / "hf"), "HF_UPDATE_DOWNLOAD_COUNTS": "0"}
ENVIRONMENT |= {"AWS_EC2_METADATA_DISABLED": "true"}
PAIRS = """France:Paris Japan:Tokyo Italy:Rome Spain:Madrid Egypt:Cairo Peru:Lima Kenya:Nairobi
Norway:Oslo Canada:Ottawa Chile:Santiago Iceland:Reykjavík Ghana:Accra Nepal:Kathmandu Cuba:Havana
Bhutan:Thimphu Moldova:Chișinău Eritrea:Asmara Tuvalu:Funafuti Belize:Belmopan Laos:Vientiane"""
CAPITALS = dict(pair.split(":") for pair in PAIRS.split())


def write_task():
    random, lines = Random(1), []
    for question in ("What is the capital of {}?", "Which city is the seat of government of {}?"):
        for country, capital in CAPITALS.items():
            choices = random.sample(sorted({*CAPITALS.values()} - {capital}), 3)
            choices.insert(label := random.randrange(4), capital)
            lines.append(
                json.dumps({"q": question.format(country), "choices": choices, "label": label})
            )
    (ROOT / "capitals.jsonl").write_text("\n".join(lines))
    task = {
        "task": "capitals",
        "dataset_path": "json",
        "dataset_kwargs": {"data_files": {"test": str(ROOT / "capitals.jsonl")}},
        "test_split": "test",
        "output_type": "multiple_choice",
        "doc_to_text": "Question: {{q}}\nAnswer:",
        "doc_to_choice": "choices",
        "doc_to_target": "label",
    }
    (ROOT / "task").mkdir()
    (ROOT / "task/capitals.yaml").write_text(json.dumps(task))


def start(name, backend, batch=8, **arguments):
    command = [LM_EVAL, "--model", backend, "--model_args", json.dumps(arguments)]
    command += ["--tasks", "capitals", "--include_path", ROOT / "task", "--log_samples"]
    command += ["--batch_size", str(batch), "--device", "cpu", "--output_path", ROOT / name]
    with (ROOT / f"{name}.log").open("w") as log:
        return name, subprocess.Popen(command, env=ENVIRONMENT, stdout=log, stderr=log)


def scores(name, process):
    assert process.wait() == 0, f"see {name}.log"
    samples = [json.loads(line) for line in next((ROOT / name).rglob("samples*")).open()]
    print(name, {m: sum(s[m] for s in samples) / len(samples) for m in ("acc", "acc_norm")})
    return [float(each[0]) for sample in samples for each in sample["filtered_resps"]]


def distance(one, other):
    return max(abs(a - b) for a, b in zip(one, other, strict=True))


def main(cluster):
    old, new = real_model(), changed_weights(ROOT / "changed")
    plans = [cluster.plan(ring("r", "h1 h2", 30), model=each) for each in (old, new)]
    cluster.up(plans[0])
    url = f"{cluster.gateways[0]}/v1/completions"
    served = {"model": "m", "base_url": url, "tokenizer": str(old), "max_retries": 1}
    canary = cluster.load(plans[1], "--hold").generation
    first = scores(*start("main", "local-completions", **served))
    header = {"Ringserve-Generation": str(canary)}
    second = scores(
        *start("canary", "local-completions", 32, header=header, num_concurrent=2, **served)
    )
    print(cluster.run("usage", "--by", "generation").stdout)

    def completed():
        return cluster.json("usage", "--by", "tenant")["tenants"][0]["completed"]

    before = completed()
    running = start("across a reload", "local-completions", 1, **served)
    wait_for(lambda: completed() > before, "the evaluation to begin")
    cluster.run("promote")
    sides = zip(scores(*running), first, second, strict=True)
    found = [("old" if it == a else "new" if it == b else "neither") for it, a, b in sides]
    print({side: found.count(side) for side in ("old", "new", "neither")})
    for name, folder, ours in ("hf main", old, first), ("hf canary", new, second):
        own = start(name, "hf", pretrained=str(folder), dtype="float32")
        print("greatest difference in a log likelihood:", distance(scores(*own), ours))


(ROOT / "cluster").mkdir(parents=True)
write_task()
local = LocalCluster(ROOT / "cluster")
try:
    main(local)
finally:
    local.down()
