"""A gateway and its ring are cut off from the loader, whose store is lost. After `recover`, which names them as absent,
and `--accept`, a later period in which they serve is reported complete, with none of their tokens.

--control heals the cut before the recovery.
"""
import shutil, time

import sdk  # noqa: F401
import books, proxies
import rig as rigs


def scenario(rig):
    rig.boot(hosts=("h1", "h2"), gateways=("gw1",))
    proxies.tcp(rig, "link", rig.addresses["loader"])
    shutil.copytree(rig.cluster, far := rig.root / "far")
    settings = far / "cluster.json"
    settings.write_text(settings.read_text().replace(rig.addresses["loader"], rig.addresses["link"]))
    rig.node("agent", "h3", folder=far), rig.node("gateway", "gw2", folder=far)
    rig.joined(5)
    rig.run("load", books.plan(rig, "near", {"east": ["h1", "h2"]}))
    rig.run("load", books.plan(rig, "far", {"west": ["h3"]}, seed=2, model_name="far"))
    rig.answer("gw2", model="far")
    books.report(rig)
    rig.stop("link", 9)
    books.lose_store(rig)
    if rigs.CONTROL:
        proxies.again(rig, "link")
    rig.joined(5 if rigs.CONTROL else 3)
    print("absent at the recovery:", rig.json("recover", "--yes").get("absent"))
    time.sleep(3)
    for gap in rig.json("usage")["gap_details"]:
        print("accepting:", gap["cause"])
        rig.run("usage", "--accept", gap["id"])
    time.sleep(3)
    since = time.time()
    time.sleep(1)
    for _ in range(5):
        rig.answer("gw2", model="far", ignore_eos=True)
    time.sleep(2)
    report = rig.json("usage", "--by", "tenant", "--since", since, "--until", time.time())
    billed = sum(line["completion_tokens"] for line in report["tenants"])
    seen = f"clients got 40 tokens; the period has {billed}, complete {report['complete']}, gaps {report['gaps']}, accepted {report['accepted_gaps']}"
    if not rigs.CONTROL:
        proxies.again(rig, "link"), rig.joined(5), time.sleep(5)
        seen += f"; once the cut heals, the time since its start has {sum(line['completion_tokens'] for line in rig.json('usage', '--by', 'tenant', '--since', since)['tenants'])}"
    return report["complete"] and billed != 40 and not report["accepted_gaps"], seen


rigs.main(scenario)
