"""v1 and then v2 are loaded from one URL, and v2 is rolled back. One shard of v3 arrives.

--control leaves the rollback out. --unload unloads in its place.
"""

import shutil
import sys
import time

import rig as rigs
import serving
import sources


def scenario(rig):
    releases = [sources.llama(rig, f"v{seed}", seed, shards=2) for seed in (1, 2, 3)]
    answers = [serving.reference(rig, each) for each in releases]
    folder = rig.root / "models/chat"
    plan = serving.plan(rig, f"{sources.server(rig).url}/chat")
    rig.boot()
    for release in releases[:2]:
        shutil.copytree(release, folder, dirs_exist_ok=True, copy_function=shutil.copy)
        rig.run("load", plan)
    if not rigs.CONTROL:
        rig.run(*(("unload", rig.answer()[1]) if "--unload" in sys.argv else ("rollback",)))
    time.sleep(1)
    shutil.copy(releases[2] / "model-00001-of-00002.safetensors", folder)
    done = rig.run("load", plan, check=False)
    if done.returncode:
        assert "partly uploaded" in done.stderr, done.stderr
        return False, done.stderr.strip()
    return serving.served(rig) not in answers, "load exited 0, and the answers are no release's"


rigs.main(scenario)
