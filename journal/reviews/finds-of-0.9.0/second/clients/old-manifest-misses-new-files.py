"""A manifest that 0.8.0 made ($RINGSERVE_OLD) is published beside a one-file model. A sharded release is then synced over it,
which deletes nothing. `load` exits 0 with no warning, and serves the old weights. --control makes the manifest with $RINGSERVE."""
import os, shutil
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    old, new = sources.llama(rig, "old", 1), sources.llama(rig, "new", 2, shards=2)
    published, url = shutil.copytree(old, old.with_name("latest")), sources.server(rig).url + "/latest"

    def plan(model):
        (path := rig.root / "plan.toml").write_text(
            f'name = "m"\nmodel = "{model}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
            'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
        return path

    maker = R.RINGSERVE if R.CONTROL else os.environ["RINGSERVE_OLD"]
    (published / "ringserve-manifest.json").write_text(rig.run("plan", "manifest", plan(old), cluster=False, exe=maker).stdout)
    shutil.copytree(new, published, dirs_exist_ok=True)
    rig.boot()
    done = rig.run("load", plan(url), check=False)
    print(done.returncode, done.stdout, done.stderr)
    if done.returncode:
        assert "has changed since" in done.stderr
        return False, "the stale manifest was refused"
    served = rig.answer(max_tokens=30)[0]
    texts = {}
    for folder in (old, new):
        rig.run("load", plan(folder))
        texts[rig.answer(max_tokens=30)[0]] = folder.name
    return texts[served] == "old", f"load exited 0, and served the {texts[served]} release"


R.main(scenario)
