"""Directed scenes beside the store's: the main failures, amendments, rotations and upgrades."""

import shutil
import time

from tests.record.cluster import until
from tests.record.stores import rotate


def paused(cluster, owner, rng):
    """A host sleeps for 20 s while both generations run. No stream may be lost."""
    new = str(owner.load("save", "--no-wait")["generation"])
    until(lambda: sum(each[0] == new for each in cluster.titled("stage")) == 12, 120)
    time.sleep(rng.uniform(0, 12))
    with cluster.failing("pause", cluster.nodes[rng.choice(owner.rings["large"])]):
        time.sleep(20)
    owner.wait()


def stale(cluster, owner, rng):
    """The new plan leaves the sleeping host out, and it wakes once its generation is retired."""
    old, victim = cluster.titled("stage")[0][0], rng.choice(owner.rings["large"])
    [spare] = {node.name for node in cluster.role("agent")} - set(owner.rings["large"])
    owner.rings["large"] = [spare if host == victim else host for host in owner.rings["large"]]
    new = owner.load("save", "--no-wait")["generation"]

    def serving():
        loads = cluster.run("status")["loads"]
        return any((each["generation"], each["state"]) == (new, "serving") for each in loads)

    with cluster.failing("pause", cluster.nodes[victim]):
        time.sleep(20)
        until(serving, 30)
        owner.run("unload", old, kind="unload")
    cluster.note("woke", generation=old)
    owner.wait()


def slow(cluster, owner, rng):
    words = ["slow", "--ring", "large", "--stage", rng.randrange(12), "--factor"]
    assert "error" not in cluster.run(*words, 5)
    (flood := cluster.folder / "flood").touch()
    began = time.time()
    time.sleep(120)
    flood.unlink()
    cluster.note("fault", how="slow", nodes=["h"], began=began)
    cluster.run(*words, 1)


def crash(cluster, owner, rng):
    """The loader dies once the load is saved, at its first stage, and then with a host."""
    new = str(owner.load("save", "--no-wait")["generation"])

    def placed():
        return sum(each[0] == new for each in cluster.titled("stage"))

    for count, others in [(0, []), (1, []), (7, [cluster.nodes[rng.choice(owner.rings["large"])]])]:
        end = time.time() + 120
        while placed() < count and time.time() < end:
            time.sleep(0.005)
        with cluster.failing("kill", *cluster.role("loader"), *others):
            cluster.note("crash", placed=placed())
            time.sleep(rng.uniform(0.5, 3))
        time.sleep(2 * bool(count))
    owner.wait()


def overload(cluster, owner, rng):
    """A reload that begins after two minutes of overload."""
    (flood := cluster.folder / "flood").touch()
    time.sleep(120)
    owner.load("load")
    flood.unlink()


def rotation(cluster, owner, rng):
    shutil.copytree("c", "stale", dirs_exist_ok=True)
    for _ in range(3):
        rotate(cluster, rng)
    cluster.expect("a new operator is answered", "error" not in cluster.run("status"))
    refused = "error" in cluster.run("status", "--cluster", "stale")
    cluster.expect("an old operator gets no answer", refused)


def amendments(cluster, owner, rng):
    """A ring is added, and one is drained across a restart and a reload, and then removed."""

    def amend():
        result = owner.run("load", owner.plan(owner.weights), "--amend", "--beside", kind="amend")
        cluster.expect("an amendment keeps its generation", result.get("generation") == live)

    [first], live = owner.rings, owner.stages()[0]["generation"]
    owner.rings["added"], owner.standby = ["h4", "h4"], []
    amend()
    with owner.draining(host := owner.rings[first][0]):
        with cluster.failing("kill", cluster.nodes[host]):
            time.sleep(1)
        live = owner.load("load")["generation"]
        with cluster.failing("kill", *cluster.role("loader")):
            time.sleep(1)
        until(lambda: {each["state"] for each in owner.stages()} == {"ready"}, 60)
    del owner.rings[first]
    amend()


def upgrade(cluster, owner, rng):
    """Every node stops, and starts again as the new release on what the old one stored."""
    owner.load("load")
    time.sleep(15)
    nodes = cluster.role("loader", "agent", "gateway")
    with cluster.failing("SIGTERM", *nodes):
        until(lambda: not any(node.alive() for node in nodes), 120)
        cluster.program = cluster.new_program
        for node in nodes:
            node.argv[0] = cluster.program
    until(lambda: {each["state"] for each in owner.stages()} == {"ready"}, 90)
    time.sleep(10)
    owner.load("load")


BRIEF = {each.__name__: each for each in (paused, stale, slow, crash, overload)}
SCENES = BRIEF | {each.__name__: each for each in (rotation, amendments, upgrade)}
