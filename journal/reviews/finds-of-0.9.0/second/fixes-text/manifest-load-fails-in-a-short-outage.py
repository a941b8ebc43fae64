"""The source answers 503 for 7 s. `load --manifest` with a fresh manifest is refused each time, though a plain `load` waits
that out. --control has no 503."""
import time
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    sources.llama(rig, "v", 1, layers=8)
    web = sources.server(rig)
    reply = web.RequestHandlerClass.reply  # As nginx does, it gives ETags that are no hashes.
    web.RequestHandlerClass.reply = lambda self, status, body=b"", headers={}: reply(self, status, body, headers | {"ETag": '"5f3a-1c"'})
    plan, manifest = rig.root / "plan.toml", rig.root / "manifest.json"
    plan.write_text(f'name = "m"\nmodel = "{web.url}/v"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-3"}, {host = "h2", layers = "4-7"}]\n')
    manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
    rig.boot()
    began = []

    def outage(_):
        began.append(time.monotonic())
        return 503 * (began[-1] - began[0] < 7)

    if not R.CONTROL:
        web.hook = outage
    for _ in range(3):
        began.clear()
        at = time.monotonic()
        done = rig.run("load", plan, "--manifest", manifest, check=False)
        print(f"exit {done.returncode} after {time.monotonic() - at:.1f} s", done.stderr[-300:])
        if not done.returncode:
            return False, f"it loaded, and answers {rig.answer()!a}"
    began.clear()
    rig.run("load", plan)
    return True, "3 of 3 loads by a fresh manifest were refused; one with no manifest then succeeded under the same fault"


R.main(scenario)
