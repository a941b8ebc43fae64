"""Production and staging each have s3://models/chat, on endpoints of their own (one loopback mock, with test keys). While
`load` downloads production's, the same user starts `check` on staging's. `load` then serves staging's chat template, or with
--weights staging's weights. --control gives `check` another RINGSERVE_CACHE."""
import subprocess, sys, time
import rig as R, sources

TEMPLATE = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>{% endfor %}<|im_start|>assistant\n"


def scenario(rig):
    folders = {}
    for site, seed, lead in (("production", 1, ""), ("staging", 2, "") if "--weights" in sys.argv else ("staging", 1, "An experiment. ")):
        folders[site] = sources.llama(rig, f"{site}/models/chat", seed)
        (folders[site] / "chat_template.jinja").write_text(lead + TEMPLATE)
    web = sources.server(rig)
    rig.env = {name: value for name, value in rig.env.items() if not name.startswith("AWS_")} | {
        "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": f"{web.url}/production", "RINGSERVE_CACHE": str(rig.root / "cache")}
    staging = rig.env | {"AWS_ENDPOINT_URL": f"{web.url}/staging"} | ({"RINGSERVE_CACHE": str(rig.root / "other")} if R.CONTROL else {})
    # Production's weights take 5 s to download.
    web.hook = lambda r: time.sleep(5 * (r.command == "GET" and "Range" not in r.headers and r.path == "/production/models/chat/model.safetensors"))

    def plan(model):
        (path := rig.root / "plan.toml").write_text(
            f'name = "m"\nmodel = "{model}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
            'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
        return path

    def ask():
        body = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 20, "temperature": 0}
        return R.post(rig.addresses["gw1"], body, path="/v1/chat/completions")[1]["choices"][0]["message"]["content"]

    rig.boot()
    load = rig.spawn("load", [rig.exe, "load", path := plan("s3://models/chat"), "--cluster", rig.cluster])
    R.wait_for("the download", lambda: any("tokenizer.json" in each[1] for each in web.log))
    subprocess.run([rig.exe, "check", path, "--cluster", rig.cluster], env=staging, capture_output=True, check=True, timeout=90)
    code = load.wait(120)
    print(code, rig.log("load")[-400:])
    if code:
        assert "changed while" in rig.log("load")
        return False, "the load was refused"
    served, sites = ask(), {}
    for site, folder in folders.items():
        rig.run("load", plan(folder))
        sites[ask()] = site
    assert len(sites) == 2
    return sites[served] != "production", f"the load from production exited 0, and serves the model of {sites[served]}"


R.main(scenario)
