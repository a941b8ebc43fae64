"""Changes what runs at random, and records each change. Then it collects the usage.

operate.py FOLDER MODELS SEED SECONDS changes|usage
MODELS holds the 12-layer stand-ins v1 to v4, of seeds 1 to 4. The hosts are h1 to h4.
"""

import json
import random
import subprocess
import sys
import time
from pathlib import Path

folder, models, rng = Path(sys.argv[1]), Path(sys.argv[2]), random.Random(sys.argv[3])


def run(*words):
    """The command's JSON, or None if it failed."""
    command = ["ringserve", *map(str, words), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=400)
    if done.returncode:
        print(time.time(), command, done.stderr[-400:], flush=True)
        return None
    return json.loads(done.stdout)


def note(**what):
    with open(folder / "operator.jsonl", "a") as file:
        print(json.dumps({**what, "end": time.time()}), file=file)


def draw(strategy):
    weights, hosts, places = rng.randint(1, 4), rng.sample(["h1", "h2", "h3", "h4"], 4), {}
    text = f'name = "m"\nmodel = "{models}/v{weights}"\n'
    text += "[stand_in]\nbatch_ms = 1.0\nrow_us = 5.0\nload_s = 1\n"
    text += f'[reload]\nstrategy = "{strategy}"\ndrain_s = 20\nplace_s = 30\n'
    text += f"[limits]\ncache_rows = {rng.choice([30_000, 1_500_000])}\n"
    for ring, own in rng.choice([{"a": hosts}, *[{"a": hosts[:2], "b": hosts[2:]}] * 3]).items():
        cuts = [0, *sorted(rng.sample(range(1, 12), rng.randint(1, 4))), 12]
        text += f'[[rings]]\nname = "{ring}"\nstages = [\n'
        for index in range(len(cuts) - 1):
            host = places[f"{ring} {index}"] = own[index % len(own)]
            text += f'{{ host = "{host}", layers = "{cuts[index]}-{cuts[index + 1] - 1}" }},\n'
        text += "]\n"
    (folder / "plan.toml").write_text(text)
    return {"weights": weights, "places": places}


def change(kind, completed):
    began, plan = time.time(), folder / "plan.toml"
    if kind == "replace":
        old, new = rng.sample(["h1", "h2", "h3", "h4"], 2)
        note(do="replace", began=began, new=new, result=run("replace", old, "--with", new))
        return
    if kind == "unload":
        generation = completed[-1][0]
        note(do="unload", generation=generation, result=run("unload", generation))
    if kind == "rollback":
        target, known = rng.choice(completed)
        saved = run("rollback", target, "--old-hosts", "--no-wait")
    else:
        known = draw("swap" if kind == "swap" else "overlap")
        saved = run("load", plan, "--force", "--no-wait", *["--hold", "30%"] * (kind == "hold"))
    if not saved:
        return
    note(do="load", kind=kind, began=began, complete=False, **saved, **known)
    if kind in ("hold", "rollback"):
        time.sleep(rng.uniform(2, 8))
        done = run(end := rng.choice(["promote", "abort"])) if kind == "hold" else None
        done = done if done and end == "promote" else None
    else:
        done = run("load", plan)
    if done:
        note(do="complete", began=began, complete=True, **done, **known)
        completed.append((done["generation"], known))


def rows_of(used):
    return used["total_tokens"] - used["prompt_tokens_details"]["cached_tokens"] - 1


def usage():
    """Call once the faults and the traffic have ended."""
    change("overlap", completed := [])
    time.sleep(3)
    note(do="settled", generation=completed[-1][0], status=run("status"))
    lines = run("usage", "--by", "request")
    with open(folder / "clients.jsonl") as file:
        used = {each["id"]: each["usage"] for each in map(json.loads, file) if each.get("done")}
    ids, named = sorted(used), {line["id"]: line["rows"] for line in lines["requests"]}
    hashed = [each for each in ids if each not in named]
    short = [each for each in ids if each in named and named[each] < rows_of(used[each])]
    sample = [
        each for part in (ids, hashed, short) for each in rng.sample(part, min(20, len(part)))
    ]
    report = {"requests": lines, "stages": run("usage"), "tenants": run("usage", "--by", "tenant")}
    report["sample"] = {each: run("usage", "--request", each) for each in sample}
    numbers = {int(each.split("-")[1]) for each in ids}
    report["generations"] = {each: run("usage", "--generation", each) for each in numbers}
    (folder / "usage.json").write_text(json.dumps(report))
    note(do="unload", generation=completed[-1][0], result=run("unload", completed[-1][0]))
    time.sleep(1)


def changes():
    until, completed = time.time() + float(sys.argv[4]), []
    while time.time() < until:
        kinds = ["overlap"] * 3 + ["swap", "replace"] * 2 + ["hold", "rollback", "unload"]
        change(rng.choice(kinds) if completed else "overlap", completed)
        time.sleep(rng.uniform(2, 14))


{"changes": changes, "usage": usage}[sys.argv[5]]()
