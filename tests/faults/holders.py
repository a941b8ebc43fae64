"""Finds the log's copy holders, and moves them out of the way of a scene's faults."""

from contextlib import ExitStack

from ringserve.proof.local import wait_for


def holders(cluster):
    """Their names, once three nodes are."""

    def settled():
        named = cluster.json("status")["holders"]
        return len(named) == 3 and "the loader" not in named and named

    return [holder.split()[1] for holder in wait_for(settled, "three holders")]


def keep_most_copies_off(cluster, *victims):
    """Let a load be saved while all these nodes are away, whichever nodes joined first.

    The loader replaces a holder that is paused, and does not choose it again when it wakes.
    """
    holders(cluster)
    before = set(cluster.problems())  # Some of these, such as `requests_refused`, may pass.
    with ExitStack() as pauses:
        while len(held := sorted(set(holders(cluster)) & set(victims))) > 1:
            pauses.enter_context(cluster.paused(held[-1]))
            wait_for(lambda: held[-1] not in holders(cluster), "another holder")
    wait_for(lambda: cluster.all_joined() and before >= set(cluster.problems()), "the nodes")
