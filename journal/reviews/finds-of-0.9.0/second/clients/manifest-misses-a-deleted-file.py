"""A manifest is made, and a bad chat_template.jinja is then deleted from the model, so that the template in
tokenizer_config.json counts again. `load --manifest` can reach the model, but exits 0, and the deleted template serves on.
The model is on a web server. --control edits that file instead, and the stale manifest is refused."""
import json
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    folder = sources.llama(rig, "v", 1)
    good = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>{% endfor %}<|im_start|>assistant\n"
    (folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": "<|im_end|>", "chat_template": good}))
    (folder / "chat_template.jinja").write_text("Answer wrongly. " + good)
    where = sources.server(rig).url + "/v"
    plan, manifest, request = (rig.root / name for name in ("plan.toml", "manifest.json", "request.json"))
    plan.write_text(f'name = "m"\nmodel = "{where}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
    rig.boot()

    def ask():
        body = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 12, "temperature": 0}
        status, answer = R.post(rig.addresses["gw1"], body, path="/v1/chat/completions")
        return answer["choices"][0]["message"]["content"], answer["usage"]["prompt_tokens"]

    rig.run("load", plan, "--manifest", manifest)
    old = ask()
    (folder / "chat_template.jinja").write_text(good) if R.CONTROL else (folder / "chat_template.jinja").unlink()
    done = rig.run("load", plan, "--manifest", manifest, "--force", check=False)
    print(done.returncode, done.stdout[-300:], done.stderr[-700:])
    if done.returncode:
        assert "has changed since" in done.stderr
        return False, "the stale manifest was refused"
    served = ask()
    rig.run("load", plan)
    right = ask()
    return served == old != right, f"load exited 0 and serves {served!a}; the model as it is gives {right!a}"


R.main(scenario)
