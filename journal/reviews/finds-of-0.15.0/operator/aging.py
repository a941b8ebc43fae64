"""Makes a ledger that has been trimmed, and leaves it stopped (KEEP=1) with its record in aged.pickle."""
import os, pickle, time, site_
from rig import main
def scenario(rig):
    print(rig.root, flush=True)
    site_.boot(rig, "sqlite", ["h1", "h2", "h3"], ["gw1"])
    rings = {"east": (["h1", "h2"], ["h3"])}
    rig.run("load", site_.plan(rig, 1, rings, settings="load_s = 0", extra="[limits]\nlost_s = 30"))
    rig.run("usage", "--keep", 1000)
    rec, n = [], 0
    while not os.path.exists(rig.root / "stop"):
        n += 1
        tr = site_.Traffic(rig, ["gw1"], 2 if n < 8 else 1, lengths=(2, 3)); time.sleep(55 if n < 12 else 5); rec += tr.stop()
        if n >= 12: time.sleep(40)
        if n == 4: rig.run("load", site_.plan(rig, 2, rings, settings="load_s = 0", extra="[limits]\nlost_s = 30"))
        if n % 3 == 0: rig.run("backup", rig.root / f"b{n}")
        if time.time() % 3600 < 1800 and not (rig.root / "hour.csv").exists():
            d = rig.run("usage", "--by", "tenant,generation", "--until", int(time.time() // 3600 * 3600), "--csv", "--require-complete"); (rig.root / "hour.csv").write_text(d.stdout)
        r = rig.usage("request")
        print(time.strftime("%X"), n, len(rec), len(r["requests"]), r["gaps"], rig.usage()["tenants"], sum(len(g["text"].split()) for g in rec), flush=True)
    pickle.dump((rec, rig.commands, rig.addresses), open(rig.root / "aged.pickle", "wb"))
    return False, ""
main(scenario)
