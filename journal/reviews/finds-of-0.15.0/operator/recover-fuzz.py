"""recover-fuzz.py SEED SECONDS: backups in mid-change; every copy is lost while nodes serve; restore one and recover."""
import collections, random, shutil, sys, threading, time, oracle, site_
from rig import main
rnd = random.Random(int(sys.argv[1])); T0 = time.time()
def say(*a): print(f"{time.time()-T0:6.1f}", *a, flush=True)
H = ["h1", "h2", "h3", "h4"]
def scenario(rig):
    site_.boot(rig, "sqlite", H, ["gw1"])
    R = {"east": (["h1", "h2"], ["h4"])}; R2 = R | {"west": (["h3"], ["h4"])}
    P = {(s, k): site_.plan(rig, s, r, file=f"p{s}{k}.toml", extra="[limits]\nlost_s=4\nspare_after_s=3") for s in (1, 2, 3) for k, r in (("a", R), ("b", R2))}
    rig.run("load", P[1, "a"], "--label", 1); tr = site_.Traffic(rig, ["gw1"], 2, keyed=0, lengths=(5, 60)); n = 0
    def cmd(*a):
        d = rig.run(*a, "--timeout", 25, check=False) if a[0] in ("load", "rollback", "promote", "recover") else rig.run(*a, check=False)
        say(*[str(x).replace(str(rig.root), "") for x in a], "->", d.returncode, d.stderr.strip().splitlines()[-1][:230] if d.returncode else ""); return d.returncode
    def view():
        s = rig.status(); return sorted({(x["generation"], x["ring"], x["index"], x["host"], x["pid"]) for x in s["stages"]})
    while time.time() < T0 + int(sys.argv[2]):
        B, over = [], []
        def backups():
            while not over:
                if not rig.run("backup", b := rig.root / f"b{n}-{len(B)}", check=False).returncode: B.append((b, round(time.time() - T0, 1)))
        n += 1; (t := threading.Thread(target=backups)).start(); time.sleep(1)
        for _ in range(rnd.choice((1, 1, 2))):
            s = rnd.choice((1, 2, 3)); used = sorted({x[3] for x in view()}); free = sorted(set(H) - set(used)) or H
            op = rnd.choice(("load", "replace", "replace", "replace", "rollback"))
            if op == "load": cmd("load", P[s, rnd.choice("ab")], "--label", s, "--force")
            elif op == "replace": cmd("replace", rnd.choice(used), "--with", rnd.choice(free))
            else: cmd("rollback")
        over.append(1); t.join(); before = view()
        rig.stop("ctl", 9)
        for x in [*H, "gw1"]: shutil.rmtree(rig.state(x) / "log-copy", ignore_errors=True)
        for f in rig.state("ctl").glob("*.sqlite*"): f.unlink()
        b, at = rnd.choice(B); shutil.copytree(b, rig.state("ctl"), dirs_exist_ok=True); rig.start("ctl"); say("restored backup of", at); rig.joined(5)
        planned = cmd("recover", "--yes")
        if planned: cmd("recover", "--plan", P[1, "a"])
        time.sleep(5); after = view()
        say("same" if after == before else f"CHANGED {before} {after}" if not planned else "replanned", {k: v for k, v in (rig.problems() or {}).items() if k not in ("usage_gap", "keys_awaited", "no_standby")}, rig.ask()[0])
    rec = tr.stop(); bad = [g for g in rec if g["text"] and not any(oracle.answer(s, 8, oracle.text_ids(g["body"]["prompt"]), len(g["text"].split()))[0] == g["text"] for s in ([int(g["label"])] if g["label"] else (1, 2, 3)))]
    say([(round(g["ended"] - T0), g["error"][20:90]) for g in rec if g["error"]][:40])
    say(rig.usage()["tenants"], sum(len(g["text"].split()) for g in rec), "Traceback" in "".join(map(rig.log, rig.roles)))
    return bool(bad), bad
main(scenario)
