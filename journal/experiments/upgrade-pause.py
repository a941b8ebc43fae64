"""One ring's pause in an upgrade from the last release, under `bench chat`.

PYTHONPATH=. python journal/experiments/upgrade-pause.py FOLDER RATE
"""

import json
import sys
import time
from pathlib import Path

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring
from tests.upgrade.machines import SSH, THIS, Deployed, last_release

cluster = LocalCluster(Path(sys.argv[1]))
east = ring("east", "h1 h1 h2 h2 h3 h3 h4 h4 h5 h5 h6 h6", 96, standby="h7")
plan = cluster.plan(east, stand_in={"batch_ms": 1.0, "row_us": 5.0, "load_s": 10, "device_gb": 73})
hosts = [f"h{n}" for n in range(1, 8)]
run = Deployed(cluster, last_release(), plan, loader=["ctl"], agent=hosts, gateway=["gw1", "gw2"])
try:
    # The hosts' installers wait, so that the benchmark meets only their restart.
    (programs := cluster.root / "bin" / THIS.version).mkdir(parents=True)
    wait = f'[ "$8" != agent ] || until [ -e {cluster.root}/go ]; do sleep 0.05; done\nset -e'
    (programs / "ssh").write_text(SSH.format(root=cluster.root, steady_s=0).replace("set -e", wait))
    (programs / "ssh").chmod(0o755)
    command = run.upgrade(THIS)
    while "installing agents" not in command.stderr.readline():
        pass
    target = "--url", *cluster.gateways, "--api-key", run.api_keys["first-tenant"], "--model", "m"
    load = "--rate", sys.argv[2], "--warm", 130, "--window", 45, "--tail", 40
    words = "bench", "chat", *target, "--weights", plan.model, *load, "--json"
    bench = cluster.spawn(cluster.argv(*words))
    time.sleep(150)
    print("streams", cluster.json("status")["rings"][0]["running"])
    (cluster.root / "go").touch()
    print(command.communicate()[0])
    found = json.loads(bench.communicate()[0])
    keys = "checked wrong failed_by_code offered_tokens_per_s longest_gap_ms first_token_ms machine"
    print({key: found[key] for key in keys.split()}, "seed", found["traffic"]["seed"])
finally:
    run.close()
    cluster.down()
