"""Times a `load` that is sent as the leading loader and etcd's leader die or hang together.

    python bench/store_failover.py [--runs N]

Each figure is the seconds from the fault until the command says that the load is saved.
"""

import argparse
import tempfile
import time
from pathlib import Path

from ringserve.proof.bench.control_plane import leaders
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.plans import ring


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--runs", type=int, default=5)
    runs = parser.parse_args().runs
    with tempfile.TemporaryDirectory() as root:
        cluster = LocalCluster(Path(root))
        faults = {
            "die": (lambda node: cluster.kill(node, whole_host=True), cluster.restart),
            "hang": (cluster.pause, cluster.resume),
        }
        try:
            cluster.up(plan := cluster.plan(ring("east", "h1 h2", 12)), "--replicated")
            for name, (strike, heal) in faults.items():
                seconds = []
                for _ in range(runs):
                    wait_for(lambda: not cluster.problems(), "a whole store")
                    victims, began = leaders(cluster), time.monotonic()
                    for node in victims:
                        strike(node)
                    cluster.load(plan, "--force", "--no-wait")
                    seconds.append(time.monotonic() - began)
                    for node in victims:
                        heal(node)
                    cluster.load(plan)
                    time.sleep(5)  # `status` looks at the members every 2 s.
                print(f"{name}: {', '.join(f'{each:.1f}' for each in seconds)} s", flush=True)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
