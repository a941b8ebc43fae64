"""The guide's training loop really trains SmolLM2, and ships it under live chat."""

import json
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

import httpx
import pytest

from ringserve.loader.monitor.api import TOKENS_FILE
from ringserve.proof.local import HANG_S, RINGSERVE
from ringserve.proof.plans import ring
from tests.backends.models import real_model

EXAMPLE = Path(__file__).parents[2] / "examples" / "train.py"
TOKEN = "a-trainer-s-token"
STEPS = 10
ASKED = {"model": "m", "max_tokens": 12, "logprobs": True, "return_token_ids": True, "seed": 1}
CHATS = [
    ASKED | {"messages": [{"role": "user", "content": text}]} for text in ("Hi!", "Name a fish.")
]


def chat_while(job, url):
    """Return each answer's label, request and choices."""
    answers = []
    with httpx.Client(timeout=HANG_S, trust_env=False) as client:
        for number in cycle(range(len(CHATS))):
            if job.poll() is not None:
                return answers
            reply = client.post(f"{url}/v1/chat/completions", json=CHATS[number]).raise_for_status()
            answers.append((reply.headers.get("Ringserve-Label"), number, reply.json()["choices"]))
    return answers


def reference(folder):
    lines = "\n".join(map(json.dumps, CHATS)).encode()
    printed = subprocess.check_output([*RINGSERVE, "reference", folder], input=lines)
    return [json.loads(line)["choices"] for line in printed.splitlines()]


@pytest.mark.timeout(1200)
def test_ten_checkpoints_and_a_rollback_serve_their_label_s_answers(cluster):
    pytest.importorskip("transformers")
    model, checkpoints = real_model(), cluster.root / "checkpoints"
    cluster.up(cluster.plan(ring("r", "h1 h2", 30), model=model, llama={"threads": 1}))
    grant = f'trainer = {{ token = "{TOKEN}", may = "release", model = "m" }}'
    (cluster.folder / TOKENS_FILE).write_text(grant)
    nodes = json.loads((cluster.folder / "nodes.json").read_text())["nodes"]
    [loader], [gateway] = [node["monitor"] for node in nodes if "monitor" in node], cluster.gateways
    settings = f"RINGSERVE_TOKEN={TOKEN}", "OMP_NUM_THREADS=2", "TQDM_DISABLE=1"
    options = "--gateway", gateway, "--weights", model
    job = cluster.spawn(["env", *settings, sys.executable, EXAMPLE, loader, checkpoints, *options])
    answers = chat_while(job, gateway)
    printed, errors = job.communicate()
    assert job.returncode == 0, errors

    labels = [f"step-{step}" for step in range(1, STEPS + 1)]
    assert re.findall(r"(?:from|as) ([\w-]+)", printed) == ["none", *labels, labels[-2]]
    # Only at first has the trainer the sampler's weights. Later ones are rounded to BF16.
    assert float(re.findall(r"differ by (\S+)", printed)[0]) < 0.1
    folders = {None: model} | {label: checkpoints / label for label in labels}
    with ThreadPoolExecutor(2) as threads:
        expected = dict(zip(folders, threads.map(reference, folders.values()), strict=True))
    assert len({json.dumps(each) for each in expected.values()}) == len(folders)
    assert {label for label, _, _ in answers} == set(folders)
    for label, number, choices in answers:
        assert choices == expected[label][number]
    shutil.rmtree(checkpoints)
