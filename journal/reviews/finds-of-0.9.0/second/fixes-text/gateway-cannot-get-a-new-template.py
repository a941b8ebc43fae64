"""Hosts have the weights under --model-root. The chat template is then mended at the model's public URL, and its manifest made
again. The gateway may no longer read that URL, and no host fetches the template, so the load fails.
--control gives the hosts no folder."""
import shutil
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    folder = sources.llama(rig, "v", 1)
    template = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>{% endfor %}<|im_start|>assistant\n"
    (folder / "chat_template.jinja").write_text(template)
    web = sources.server(rig)
    plan = rig.root / "plan.toml"
    plan.write_text(f'name = "m"\nmodel = "{web.url}/v"\n[llama]\nthreads = 1\n[reload]\nplace_s = 20\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')

    def publish():
        (folder / "ringserve-manifest.json").write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)

    publish()
    rig.boot(hosts=())
    for host in "h1", "h2":
        (root := rig.root / f"disk-{host}").mkdir()
        if not R.CONTROL:
            shutil.copytree(folder, root / "v")
        rig.node("agent", host, "--model-root", root)
    rig.joined(3)
    rig.run("load", plan)
    rig.answer()
    (folder / "chat_template.jinja").write_text("Be brief. " + template)
    publish()
    done = rig.run("load", plan, check=False, timeout=150)
    return bool(done.returncode), f"load exited {done.returncode}; generation {rig.answer()[1]} serves: {done.stderr[-450:]}"


R.main(scenario)
