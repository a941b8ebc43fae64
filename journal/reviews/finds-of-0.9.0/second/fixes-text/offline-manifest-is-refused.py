"""A hub model is named by its commit, and is wholly in the cache. With HF_HUB_OFFLINE=1 a plain `load` works, but
`load --manifest` is refused since nobody can ask the hub. --control leaves HF_HUB_OFFLINE unset."""
import json, urllib.request
import rig as R, sources


def scenario(rig):
    sources.llama(rig, "v", 1)
    web = sources.server(rig)
    rig.env |= {"HF_HUB_DISABLE_TELEMETRY": "1", "RINGSERVE_CACHE": str(rig.root / "cache")}
    commit = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(web.url + "/api/models/acme/v"))["sha"]
    plan, manifest = rig.root / "plan.toml", rig.root / "manifest.json"
    plan.write_text(f'name = "m"\nmodel = "acme/v@{commit}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
    if not R.CONTROL:
        rig.env["HF_HUB_OFFLINE"] = "1"
    rig.boot()
    done = rig.run("load", plan, "--manifest", manifest, check=False)
    rig.run("load", plan)
    rig.answer()
    return bool(done.returncode), f"load --manifest exited {done.returncode}, and a plain load 0: {done.stderr[:400]}"


R.main(scenario)
