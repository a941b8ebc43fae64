"""Publishes tiny Llama models as the guide to weights says, and compares answers with `ringserve reference`."""
import json, subprocess
import sources
from rig import Broken, healthy, wait_for

ASKED = {"prompt": "Hello", "max_tokens": 8, "temperature": 0, "logprobs": 0}


def plan(rig, model, rings=(("h1", "h2"),), extra="", standby=(), name="plan"):
    text = f'name = "m"\nmodel = "{model}"\n[llama]\nthreads = 1\n{extra}\n'
    for at, (one, two) in enumerate(rings):
        text += f'[[rings]]\nname = "r{at}"\nstandby = {json.dumps(list(standby))}\n'
        text += f'stages = [{{host = "{one}", layers = "0-1"}}, {{host = "{two}", layers = "2-3"}}]\n'
    (path := rig.root / f"{name}.toml").write_text(text)
    return path


def release(rig, name, seed, base=None, **shape):
    """A folder with its manifest."""
    folder = sources.llama(rig, name, seed, **shape)
    (folder / "ringserve-manifest.json").unlink(missing_ok=True)
    made = rig.run("plan", "manifest", plan(rig, folder, name="local"), *(["--base", base] if base else []), cluster=False)
    (folder / "ringserve-manifest.json").write_text(made.stdout)
    return folder


def upload(store, folder, prefix=None, **options):
    for path in sorted(folder.iterdir(), key=lambda path: "manifest" in path.name):
        store.put(f"{prefix or folder.name}/{path.name}", path.read_bytes(), **{"use_multipart": False} | options)


def scores(body):
    return body["choices"][0]["logprobs"]["token_logprobs"]


def reference(rig, folder):
    done = subprocess.run([rig.exe, "reference", folder], input=json.dumps(ASKED), text=True, capture_output=True, check=True, env=rig.env)
    return scores(json.loads(done.stdout))


def served(rig, gateway="gw1", seconds=60):
    wait_for("a healthy gateway", lambda: healthy(rig.address(gateway)), seconds)
    status, body = rig.ask(gateway, **ASKED)
    if status != 200:
        raise Broken(body)
    return scores(body)
