"""Replaces mirrors-give-a-mixed-model.py, which demands that some load succeeds while the mirrors differ, though refusing all is
right. The same 60 loads: each must serve one whole release, or be refused for that cause and save nothing. Then the lagging mirror
catches up, and the same URL and cache must give the new release. --control: both mirrors have the new release, with different times,
and every load must serve it. Needs nginx, in $NGINX or on the PATH."""
import itertools, os, shutil, socket
import rig as R, sources


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    releases = {name: sources.llama(rig, name, seed, shards=2) for name, seed in (("old", 1), ("new", 2))}
    shards = sorted(path.name for path in releases["old"].glob("*.safetensors"))
    for mirror, release, time in (("a", "new", 1_790_000_000), ("b", "new" if R.CONTROL else "old", 1_780_000_000)):
        for path in shutil.copytree(releases[release], rig.root / mirror / "m").iterdir():
            os.utime(path, (time, time))
    a, b, front = map(rig.address, ("a", "b", "front"))
    temps = " ".join(f"{kind}_temp_path {rig.root}/t;" for kind in "client_body proxy fastcgi uwsgi scgi".split())
    (rig.root / "nginx.conf").write_text(f"""daemon off; master_process off; pid {rig.root}/pid; error_log stderr; events {{}}
        http {{ access_log off; log_not_found off; {temps} upstream mirrors {{ random; server {a}; server {b}; }}
        server {{ listen {a}; root {rig.root}/a; }} server {{ listen {b}; root {rig.root}/b; }}
        server {{ listen {front}; location / {{ proxy_pass http://mirrors; }} }} }}""")
    rig.spawn("nginx", [os.environ.get("NGINX", "nginx"), "-e", "stderr", "-p", rig.root, "-c", rig.root / "nginx.conf"])
    rig.boot()

    def load(model):
        (plan := rig.root / "plan.toml").write_text(
            f'name = "m"\nmodel = "{model}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
            'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
        done = rig.run("load", plan, check=False)
        return done.stderr.strip()[-300:] if done.returncode else rig.answer(max_tokens=30, ignore_eos=True)[0]

    known = {}
    for mix in itertools.product(releases, repeat=2):
        folder = shutil.copytree(releases["old"], rig.root / "-".join(mix))
        for shard, release in zip(shards, mix):
            shutil.copy(releases[release] / shard, folder)
        known[folder] = mix
    answers = [load(f"http://{front}/m") for _ in range(8 if R.CONTROL else 60)]
    saved = max((each["generation"] for each in rig.json("history")["loads"]), default=0)
    for path in shutil.copytree(releases["new"], rig.root / "b" / "m", dirs_exist_ok=True).iterdir():
        os.utime(path, (1_790_000_500, 1_790_000_500))
    caught_up = load(f"http://{front}/m")
    known = {load(folder): mix for folder, mix in known.items()}  # Only now, so that no node had these bytes before.
    assert len(known) == 4
    seen = [known.get(answer, answer) for answer in answers]
    for each in set(seen):
        print(seen.count(each), each)
    mixed = seen.count(("old", "new")) + seen.count(("new", "old"))
    refusals = [answer for answer in answers if answer not in known]
    wrong = {
        f"{mixed} of {len(seen)} loads served a shard of each release": mixed,
        "a load gave an unknown answer, or failed for another cause": any("changed while" not in each for each in refusals),
        "a refused load was saved": saved > len(answers) - len(refusals),
        "equal mirrors did not always give their release": R.CONTROL and set(seen) != {("new", "new")},
        f"after the mirror caught up: {known.get(caught_up, caught_up)}": known.get(caught_up) != ("new", "new"),
    }
    found = "; ".join(text for text, holds in wrong.items() if holds)
    return bool(found), found or f"{len(refusals)} of {len(seen)} loads were refused, and none was mixed"


R.main(scenario)
