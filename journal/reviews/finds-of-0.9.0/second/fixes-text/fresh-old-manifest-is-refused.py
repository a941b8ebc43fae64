"""A folder has both model.safetensors and an index with shards. Its fresh manifest from 0.8.0 ($RINGSERVE_OLD) is refused as
stale. --control has only the shards."""
import os
import rig as R, sources


def scenario(rig):
    if not R.CONTROL:
        sources.llama(rig, "v", 1)
    folder = sources.llama(rig, "v", 1, shards=2)
    plan, manifest = rig.root / "plan.toml", rig.root / "manifest.json"
    plan.write_text(f'name = "m"\nmodel = "{folder}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False, exe=os.environ["RINGSERVE_OLD"]).stdout)
    rig.boot()
    done = rig.run("load", plan, "--manifest", manifest, check=False)
    assert not done.returncode or "has changed since" in done.stderr, done.stderr
    return bool(done.returncode), f"load exited {done.returncode}: {done.stderr[-250:]}"


R.main(scenario)
