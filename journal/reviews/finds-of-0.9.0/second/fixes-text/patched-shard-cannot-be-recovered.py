"""One shard of a folder is an hour newer, so the model is loaded by a manifest, as the manual says. The store is then lost.
`recover --plan` refuses the folder and advises a manifest, but takes none. Nor does `up`. --control gives the shards one time."""
import os, shutil, signal, time
import rig as R, sources


def scenario(rig):
    folder = sources.llama(rig, "v", 1, shards=2)
    if not R.CONTROL:
        os.utime(folder / "model-00001-of-00002.safetensors", (time.time() - 3600,) * 2)
    plan, manifest = rig.root / "plan.toml", folder / "ringserve-manifest.json"
    plan.write_text(f'name = "m"\nmodel = "{folder}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
    rig.boot()
    rig.run("load", plan, "--manifest", manifest)
    rig.answer()
    time.sleep(3)
    rig.stop("loader", signal.SIGKILL)
    shutil.rmtree(rig.state("loader"))
    rig.run("recover", "--state-dir", rig.state("loader"))
    rig.start("loader")
    R.wait_for("the halt", lambda: "halted" in str((rig.status() or {}).get("problems")))
    rig.joined(3)
    done = rig.run("recover", "--plan", plan, check=False)
    if "partly uploaded" in done.stderr:
        print(done.stderr)
        done = rig.run("recover", "--plan", plan, "--manifest", manifest, check=False)
        return bool(done.returncode), f"recover is refused, and with --manifest: {done.stderr[-150:]}"
    assert not done.returncode, done.stderr
    return False, f"it recovered, and answers {rig.answer()!a}"


R.main(scenario)
