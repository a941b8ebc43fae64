"""Runs this release on the cluster folders that earlier ones wrote. See `write.py`."""

import json
import os
import subprocess
import tarfile
import time
from contextlib import ExitStack
from pathlib import Path

from ringserve.backends.stand_in import write_model
from ringserve.cli.local.ports import HOST, reserve
from ringserve.proof.local import wait_for
from ringserve.protocol.cluster import Cluster, Settings
from tests.migrate.write import API_KEYS

RELEASES = ["0.5.0", "0.6.0", "325b3d3", "0.7.0", "c23142a", "0.8.0", "0.10.0"]
NODES = "h1", "h2", "h3", "h4", "h5", "gw1", "gw2"
IN_POSTGRES = ["0.7.0-postgres", "0.8.0-patroni", "0.10.0-patroni"]
CLOCK_SHIFT = "TEST_CLOCK_SHIFT_S"


def now():
    """The Unix time by the clock of the test's processes."""
    return time.time() + float(os.environ.get(CLOCK_SHIFT, 0))


def _packed(release):
    return tarfile.open(Path(__file__).with_name("written") / f"{release}.tar.xz")


def stopped_at(release):
    with _packed(release) as packed:
        [seen] = (each for each in packed if Path(each.name) == Path("seen.json"))
        return json.load(packed.extractfile(seen))["at"]


def unpack(release, root):
    """Return what the release's clients and operators were told."""
    with _packed(release) as packed:
        packed.extractall(root, filter="data")
    return json.loads((root / "seen.json").read_text())


def restore(root, server):
    """Put the unpacked dump into a new database, and return its URL."""
    url = server.database()
    words = ["psql", "-q", "-v", "ON_ERROR_STOP=1", "-f", root / "store.sql", url]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    return url


def start(cluster, *loader_options, absent=(), wait=True):
    """Start every node on its old state, at a new address, and give no command."""
    models = cluster.root / "models"
    for seed in (1, 2, 3):
        write_model(models / f"seed-{seed}-layers-4", 4, seed)
    keys = cluster.write_api_keys(API_KEYS)
    options = {
        "loader": loader_options,
        "agent": ("--model-root", models),
        "gateway": ("--model-root", models, "--api-keys", keys),
    }
    loaders = []
    with ExitStack() as ports:
        for role in options:
            for folder in sorted(cluster.folder.glob(f"{role}-*")):
                if folder.name.partition("-")[2] in absent:
                    continue
                address = f"{HOST}:{ports.enter_context(reserve(0)).getsockname()[1]}"
                if role == "loader":
                    loaders.append(address)
                    Settings(Cluster(cluster.folder).id, tuple(loaders)).write(cluster.folder)
                if role == "gateway":
                    cluster.gateways.append(f"http://{address}")
                cluster.start(role, folder.name.partition("-")[2], address, *options[role])
        wait_for(cluster.all_joined if wait else cluster.problems, "the nodes to join")


def wait_for_logs(cluster, *nodes):
    sent = [f"{node} has sent its log" for node in nodes]
    wait_for(lambda: all(each in cluster.logs(lines=1000) for each in sent), "the logs of keys")


def wait_until_sound(cluster):
    wait_for(lambda: _is_sound(cluster.json("status")), "every ring to serve")


def _is_sound(status):
    return status["rings"] and all(ring["healthy"] for ring in status["rings"])


def history_of(seen):
    """What that release printed, with the key that `history --json` has gained since."""
    loads = [load | {"label": ""} for load in seen["history"]["loads"]]
    return seen["history"] | {"loads": loads}
