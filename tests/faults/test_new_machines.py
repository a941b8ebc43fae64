"""A new machine that takes a cut-off host's name cannot speak for the old one."""

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring


def test_a_load_is_not_complete_on_the_word_of_a_forgotten_hosts_successor(cluster):
    reload = {"drain_s": 1, "place_s": 10}
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--gateways", 2, "--spare-hosts", "h2,h3")
    new = cluster.plan(ring("east", "h2", 12), model=cluster.model(2), reload=reload)
    for name in "gw2", "h1":
        cluster.pause(name)
        wait_for(lambda: name not in str(cluster.json("status")["holders"]), "a new holder")  # noqa: B023
    with cluster.paused("gw1"), cluster.paused("h2"):  # Only then can a host in use be forgotten.
        cluster.restart(cluster.role("loader")[0])
        wait_for(lambda: "awaiting_copies" in cluster.problems(), "the loader to wait for copies")
        cluster.run("forget", "agent", "h1")
    place = "--listen", "127.0.0.1:0", "--state-dir", cluster.root / "successor"
    with (cluster.root / "successor.log").open("ab") as log:
        successor = cluster.spawn(cluster.argv("agent", "--name", "h1", *place), log)
    error = cluster.load(new, check=False).error
    assert successor.poll() is None
    successor.terminate()
    successor.wait()
    cluster.resume("gw2")
    cluster.resume("h1")
    assert "needs word from gateway gw2" in error
