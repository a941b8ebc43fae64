"""What a node has fetched outlasts a loss of power."""

import asyncio
import os
from pathlib import Path

from ringserve.backends.folder import WEIGHTS
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.weights import Route, Share, Shares
from ringserve.weights.depot import Depot
from ringserve.weights.fetch import Fetch
from ringserve.weights.messages import Setup
from tests.weights import couriers

web = couriers.web


def test_a_share_is_synced_with_its_folders_before_it_is_reported_whole(tmp_path, web, monkeypatch):
    def state(file):
        found = os.stat(file)
        return found.st_ino, found.st_mtime_ns

    synced, reports = set(), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(state(descriptor)))
    share = Share(1, web.model, web.pin, frozenset(range(4)), dict.fromkeys(range(99), Route()))
    cluster, root = tmp_path / "cluster", tmp_path / "state" / "weights"
    depot = Depot(Setup(str(cluster), "agent", "a", str(root), None, 0))
    depot.assign(Shares((share,)))
    fetch = Fetch(1, share, Identity(Cluster(cluster), "agent", "a"), depot)
    asyncio.run(fetch.run(lambda report: reports.append((report.folder, set(synced)))))
    folder, by_then = reports[-1]
    file = Path(folder, WEIGHTS)
    assert {
        state(each) for each in (file, *file.parents) if each.is_relative_to(tmp_path)
    } <= by_then
