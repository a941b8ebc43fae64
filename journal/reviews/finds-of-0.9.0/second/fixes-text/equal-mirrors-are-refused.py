"""Two mirrors behind one URL have the same whole release, with ETags that are hashes. One was synced an hour after the other.
`load` is refused as "only partly uploaded". --control gives both mirrors one time."""
import random
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    sources.llama(rig, "v", 1, shards=6)
    web = sources.server(rig)
    reply = web.RequestHandlerClass.reply

    def from_a_mirror(self, status, body=b"", headers={}):
        hour = 10 if R.CONTROL else random.choice([10, 11])
        reply(self, status, body, headers | {"Last-Modified": f"Mon, 06 Jan 2025 {hour}:00:00 GMT"})

    web.RequestHandlerClass.reply = from_a_mirror
    plan = rig.root / "plan.toml"
    plan.write_text(f'name = "m"\nmodel = "{web.url}/v"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
    rig.boot()
    errors = [done.stderr for _ in range(5) if (done := rig.run("load", plan, check=False)).returncode]
    assert all("partly uploaded" in each for each in errors), errors
    return bool(errors), f"{len(errors)} of 5 loads were refused {errors[:1]}"


R.main(scenario)
