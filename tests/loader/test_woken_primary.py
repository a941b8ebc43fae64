"""Patroni's own client, on a real etcd that ends every lease, as its leader does after a pause."""

import shutil
import subprocess
import sysconfig

import httpx
import pytest

pytest.importorskip("patroni")
from patroni.dcs.etcd3 import Etcd3, PatroniEtcd3Client
from patroni.postgresql.mpp import get_mpp

from ringserve.cli.local.ports import HOST, reserve
from ringserve.loader.replicated.patroni_main import guard_renewals
from ringserve.proof.local import wait_for
from tests.known.marks import given, known

ETCD = shutil.which("etcd") or shutil.which("etcd", path=sysconfig.get_path("scripts"))
pytestmark = [pytest.mark.slow, pytest.mark.skipif(not ETCD, reason="needs etcd")]


@pytest.fixture
def etcd(tmp_path):
    def is_up():
        try:
            return httpx.get(f"{clients}/health").json()["health"] == "true"
        except httpx.HTTPError:
            return False

    with reserve(0) as one, reserve(0) as other:
        clients, peers = (f"http://{HOST}:{each.getsockname()[1]}" for each in (one, other))
        argv = [ETCD, "--data-dir", tmp_path / "etcd", "--initial-cluster", f"default={peers}"]
        argv += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        argv += ["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]
        with subprocess.Popen(argv) as server:
            try:
                wait_for(is_up, "etcd to answer")
                yield clients
            finally:
                server.kill()


def renews(etcd, monkeypatch, heir):
    """Whether the first primary keeps the lead, by what it knew before its pause."""

    def member(name):
        settings = {"name": name, "scope": "s", "url": etcd, "ttl": 600, "retry_timeout": 60}
        return Etcd3(settings | {"loop_wait": 1, "patronictl": True}, get_mpp({}))

    def end_every_lease():
        for lease in httpx.post(f"{etcd}/v3/lease/leases", json={}).json()["leases"]:
            httpx.post(f"{etcd}/v3/lease/revoke", json=lease).raise_for_status()

    monkeypatch.setattr(PatroniEtcd3Client, "txn", PatroniEtcd3Client.txn)  # To put it back.
    guard_renewals()
    old, new = member("old"), member("new")
    old.refresh_lease()
    given(old.attempt_to_acquire_leader() and old.write_sync_state("old", ["new"], 0))
    before_the_pause = old.get_cluster()
    end_every_lease()
    if heir:
        new.refresh_lease()
        given(new.attempt_to_acquire_leader())
        given(heir != "noted" or new.write_sync_state("new", ["third"], 0))
        end_every_lease()
    return old.update_leader(before_the_pause, None)


def test_a_primary_that_wakes_to_a_free_lock_does_not_lead_if_another_has(etcd, monkeypatch):
    assert not renews(etcd, monkeypatch, "noted")


def test_a_primary_that_nobody_has_replaced_takes_its_lock_again(etcd, monkeypatch):
    assert renews(etcd, monkeypatch, None)


@known("a new primary notes itself in etcd only about 2 s after its promotion")
def test_a_primary_that_wakes_just_after_a_promotion_does_not_lead(etcd, monkeypatch):
    assert not renews(etcd, monkeypatch, "not yet noted")
