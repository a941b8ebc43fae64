"""Kills `batch` again and again, and continues with either release. Each line must have one right result, or 0.14.0 must refuse the run."""
import json, os, random, subprocess, time
from rig import RINGSERVE, main
OLD = os.environ["RINGSERVE_OLD"]
def scenario(rig):
    rig.boot(); rig.run("load", rig.plan("a", 1, layers=2, settings="load_s = 0\nbatch_ms = 5")); rig.answer(); rng, bad, kills, refusals = random.Random(1), [], 0, 0
    for run in range(6):
        source, out = rig.root / f"in{run}", rig.root / f"out{run}"
        source.write_text("".join(json.dumps({"custom_id": f"c-{i}", "method": "POST", "url": "/v1/completions", "body": {"prompt": f"p{run} {i}", "max_tokens": rng.randrange(5, 300)} | ({"model": "m"} if run % 3 == 2 or i % 2 else {})}) + "\n" for i in range(40)))
        for turn in range(12):
            exe = [RINGSERVE, OLD][(run + turn) % 2] if turn < 5 else RINGSERVE
            p = subprocess.Popen([exe, "batch", source, out, "--url", "http://" + rig.addresses["gw1"]], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            try:
                said = p.communicate(timeout=rng.uniform(.8, 2.2) if turn < 5 else 40)[1]
                if not p.returncode: break
                refusals += 1
                if exe != OLD: bad.append((run, said[-200:])); break
            except subprocess.TimeoutExpired: p.kill(); p.wait(); kills += 1
        rows = [json.loads(line) for line in out.read_text().splitlines()]
        if len(rows) != 40 or len({r["custom_id"] for r in rows}) != 40 or any(r["error"] for r in rows): bad.append((run, len(rows), [r["error"] for r in rows if r["error"]][:2]))
    return bool(bad), f"{kills} kills, {refusals} refusals, {bad}"
main(scenario)
