"""Plans for tiny Llama folders, and their answers with and without a cluster."""

import json
import subprocess

import rig as rigs

ASKED = {"prompt": "Hello", "max_tokens": 8, "temperature": 0, "logprobs": 0}


def plan(rig, model, name="plan"):
    path = rig.root / f"{name}.toml"
    path.write_text(
        f'name = "m"\nmodel = "{model}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
        'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n'
    )
    return path


def _scores(body):
    return body["choices"][0]["logprobs"]["token_logprobs"]


def reference(rig, folder):
    done = subprocess.run(
        [rig.exe, "reference", folder],
        input=json.dumps(ASKED),
        text=True,
        capture_output=True,
        check=True,
    )
    return _scores(json.loads(done.stdout))


def served(rig):
    status, body = rig.ask(**ASKED)
    if status != 200:
        raise rigs.Broken(body)
    return _scores(body)
