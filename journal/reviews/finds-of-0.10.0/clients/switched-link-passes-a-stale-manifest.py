"""The plan says `models/current`, a link on the nodes' machine that is switched to v2.

`load --manifest --force` is then run from a copy of the plan with no weights beside it, and
with v1's manifest. --control writes the same link's absolute path, and is refused.
"""

import shutil

import rig as rigs
import serving
import sources


def scenario(rig):
    folders = [sources.llama(rig, f"v{seed}", seed) for seed in (1, 2)]
    old, new = (serving.reference(rig, each) for each in folders)
    (link := rig.root / "models/current").symlink_to("v1")
    plan = serving.plan(rig, link if rigs.CONTROL else "models/current")
    (laptop := rig.root / "laptop").mkdir()
    manifest = laptop / "manifest.json"
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
    load = "load", shutil.copy(plan, laptop), "--manifest", manifest, "--force"
    rig.boot()
    rig.run(*load)
    link.unlink()
    link.symlink_to("v2")
    done = rig.run(*load, check=False)
    print(done.stdout, done.stderr)
    if done.returncode or "not compared" in done.stderr:
        return False, "the load was refused, or warned"
    ours = serving.served(rig)
    return ours != new, f"load exited 0, and serves {'v1' if ours == old else 'v2'}"


rigs.main(scenario)
