"""`deploy upgrade` from 0.13.0 and back, with recording clients: deploy.py FOLDER SEED RINGS"""

import asyncio
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from tests.record import callers, stand_in
from tests.record.record import joined, read
from tests.upgrade.machines import THIS, Deployed, last_release

folder, seed, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
cluster, hosts = LocalCluster(folder), ["h1", "h2", "h3", "h4"]
rings = [ring(f"r{n}", " ".join(hosts[n::count]), 12) for n in range(count)]
plan = cluster.plan(*rings, model=cluster.model(seed), name="large", stand_in={"batch_ms": 3})
run = Deployed(cluster, last_release(), plan, loader=["ctl"], agent=hosts, gateway=["gw1", "gw2"])
try:
    callers.TENANTS.update(dict.fromkeys(callers.TENANTS, run.api_keys["first-tenant"]))
    gateways = ",".join(node.address for node in cluster.role("gateway"))
    clients = callers.Callers(folder, seed, '{"sessions": 40}', gateways)
    with ThreadPoolExecutor() as pool:
        pool.submit(asyncio.run, clients.run())
        try:
            for release in (THIS, last_release(), THIS):
                time.sleep(15)
                said = (command := run.upgrade(release)).communicate()
                assert not command.returncode and {*run.versions().values()} == {release.version}, (
                    said
                )
            time.sleep(10)
        finally:
            (folder / "stop").touch()
    report = cluster.json("usage", "--by", "request")
finally:
    run.close()
    cluster.down()

bills, counts = {line["id"]: line for line in report["requests"]}, Counter()
for call in map(joined, read(folder / f"calls-{seed}.jsonl")):
    if not call["id"]:
        counts[f"no answer: {call['how']} {call['status']} {call['code']}"] += 1
        continue
    want, bill = stand_in.answer(seed, 12, call["body"]), bills.pop(call["id"])
    billed = [bill["prompt_tokens"], bill["completion_tokens"]]
    rows = sum(billed) - bill["cached_tokens"] - 1
    is_right = call["done"] and call["texts"] == want["texts"] and [billed] == want["usage"]
    counts["right" if is_right and bill["rows"] == rows else "WRONG"] += 1
    counts["replayed"] += bool(bill["repeated_rows"])
counts["WRONG"] += sum(bool(line["prompt_tokens"]) for line in bills.values())
print(dict(counts), "complete:", report["complete"])
sys.exit(bool(counts["WRONG"]) or not report["complete"])
