"""A folder has a published manifest, and `load` runs while a release is copied in.

The new config.json has arrived, and the weights have not. With --shards, only the first
shard has. --control reads the same folder through a web server, and is refused.
"""

import json
import shutil
import sys

import rig as rigs
import serving
import sources


def scenario(rig):
    folder = sources.llama(rig, "chat", 1, shards=2)
    release = sources.llama(rig, "release", 2, shards=2)
    config = json.loads((release / "config.json").read_text())
    (release / "config.json").write_text(json.dumps(config | {"rope_theta": 500000.0}))
    old, new = (serving.reference(rig, each) for each in (folder, release))
    plan = serving.plan(rig, folder)
    manifest = rig.run("plan", "manifest", plan, cluster=False).stdout
    (folder / "ringserve-manifest.json").write_text(manifest)
    if rigs.CONTROL:
        plan = serving.plan(rig, f"{sources.server(rig).url}/chat")
    rig.boot()
    rig.run("load", plan)
    name = "config.json"
    if "--shards" in sys.argv:
        name = "model-00001-of-00002.safetensors"
    shutil.copy(release / name, folder)
    done = rig.run("load", plan, check=False)
    print(done.stdout, done.stderr)
    if done.returncode:
        return False, "the load was refused"
    ours = serving.served(rig)
    return ours not in (old, new), (
        f"load exited 0; served {ours[0]:.4f}, old {old[0]:.4f}, new {new[0]:.4f}"
    )


rigs.main(scenario)
