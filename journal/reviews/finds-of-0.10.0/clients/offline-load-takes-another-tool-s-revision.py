"""A hub's model is loaded, the hub gets a new commit, and another tool fetches most of it.

`load` then runs with HF_HUB_OFFLINE=1. --control leaves the other tool out. --whole lets
it fetch generation_config.json too.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import rig as rigs
import serving
import sources

TOOL = """
import sys, huggingface_hub
for name in sys.argv[1:]:
    huggingface_hub.hf_hub_download("acme/chat", name)
"""


def scenario(rig):
    folder = sources.llama(rig, "chat", 1)
    ends = {"eos_token_id": [257, *range(128, 256)]}
    (folder / "generation_config.json").write_text(json.dumps(ends))
    old = serving.reference(rig, folder)
    sources.server(rig)
    rig.env["HF_HUB_CACHE"] = str(rig.root / "hf/hub")
    plan = serving.plan(rig, "acme/chat")
    rig.boot()
    rig.run("load", plan)
    new = serving.reference(rig, sources.llama(rig, "chat", 2))
    names = {path.name for path in folder.iterdir()}
    if "--whole" not in sys.argv:
        names.remove("generation_config.json")
    if not rigs.CONTROL:
        python = Path(shutil.which(rig.exe)).with_name("python")
        subprocess.run([python, "-c", TOOL, *names], env=rig.env, check=True)
    rig.env["HF_HUB_OFFLINE"] = "1"
    done = rig.run("load", plan, check=False)
    print(done.stdout, done.stderr)
    if done.returncode:
        return False, "the load was refused"
    ours = serving.served(rig)
    brief = [f"{len(each)} tokens from {each[0]:.3f}" for each in (ours, old, new)]
    return ours != old, "served {}; old commit {}; new commit {}".format(*brief)


rigs.main(scenario)
