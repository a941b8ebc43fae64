"""Brings a running cluster's loader to a halt."""

import shutil

from ringserve.proof.local import wait_for


def halt(cluster):
    """Only a backup is left, and the operator declares every holder's copy destroyed."""
    backup, loader = cluster.backup(), cluster.node("loader")
    tokens = loader.state_dir / "monitor.tokens"
    shutil.copy(tokens, backup)
    cluster.lose_log(backup)

    def has_halted():
        for node in cluster.role("agent") + cluster.role("gateway"):
            if "awaiting_copies" in cluster.problems() and cluster.all_joined():
                cluster.run("forget", node.role, node.name, check=False)
        return "halted" in cluster.problems()

    wait_for(has_halted, "the loader to halt")
