"""After the manual's steps for a leak, nothing that leaked opens anything."""

import shutil
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest
from cryptography import x509

from ringserve.loader.monitor import tokens
from ringserve.log.etcd import folders
from ringserve.proof.local import HANG_S
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.deploy.site import Site, files_in

MEMBERS = ["ctl", "db2", "db3"]
CLIENTS = ("loaders/loader", "db2/member")


@pytest.fixture
def site(tmp_path):
    (site := Site(tmp_path)).write(store={"machines": MEMBERS})
    return site


def step(site, copy):
    """Take one step of a rotation, and return a copy of what the store's machines then get."""
    credentials.rotate(Cluster(site.folder))
    site.write()
    return shutil.copytree(site.folder / "store", site.root / copy)


def lets_in(store, client):
    """Whether a member of `store` and this client accept each other, as etcd is set up."""
    ours, theirs = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    ours.verify_mode = ssl.CERT_REQUIRED
    ours.load_verify_locations(store / "ctl/clients.crt")
    ours.load_cert_chain(store / "ctl/member.crt", store / "ctl/member.key")
    theirs.load_verify_locations(client.parent / "authority.crt")
    theirs.load_cert_chain(client.with_suffix(".crt"), client.with_suffix(".key"))
    near, far = socket.socketpair()

    def greet(context, sock, **side):
        sock.settimeout(HANG_S)
        with context.wrap_socket(sock, **side) as link:
            link.sendall(b"!")
            link.recv(1)

    with ThreadPoolExecutor(2) as pool:
        server = pool.submit(greet, ours, near, server_side=True)
        dialler = pool.submit(greet, theirs, far, server_hostname="ctl")
        return not (server.exception() or dialler.exception())


@pytest.mark.parametrize("made_by", ["this release", "0.8.0"])
def test_a_rotation_locks_the_old_certificates_out_of_the_store_and_never_splits_it(site, made_by):
    store = site.folder / "store"
    if made_by == "0.8.0":
        for folder in (store, site.folder / "store-roots"):
            shutil.rmtree(folder, ignore_errors=True)
        folders.write(store, MEMBERS)
    before = files_in(store)
    site.write()
    assert files_in(store) == before
    old = leaked = shutil.copytree(store, site.root / "leaked")
    for name in ("prepare", "switch", "finish"):
        new = step(site, name)
        for client in CLIENTS:
            assert lets_in(old, new / client) and lets_in(new, old / client)
            assert lets_in(new, new / client)
        old = new
    for client in CLIENTS:
        shutil.copy(new / "ctl/authority.crt", (leaked / client).parent)  # A thief trusts anyone.
        assert not lets_in(new, leaked / client)


def monitor_s_secrets(site):
    return {*tokens.read(site.folder), *files_in(site.folder / "https").values()}


def test_a_deleted_token_and_https_authority_are_replaced_on_the_machines(site):
    site.install("ctl")
    [token], https = tokens.read(site.folder), files_in(site.folder / "https").values()
    (site.folder / tokens.FILE).unlink()
    shutil.rmtree(site.folder / "https")
    site.write()
    site.install("ctl")
    left = b"".join((files_in(site.root / "ctl") | files_in(site.folder / "monitoring")).values())
    assert tokens.read(site.folder)[0].encode() in left
    assert not any(old in left for old in (token.encode(), *https))


def test_a_rotation_replaces_the_monitor_s_token_and_the_https_authority(site):
    leaked = monitor_s_secrets(site)
    for number in range(3):
        step(site, f"step-{number}")
    assert not leaked & monitor_s_secrets(site)


def test_prometheus_and_a_loader_that_are_one_step_apart_trust_each_other(site):
    def scrapes(prometheus, loader):
        authorities = x509.load_pem_x509_certificates(prometheus["ringserve-authority.crt"])
        server = x509.load_pem_x509_certificate(loader["https.pem"])
        issuers = [each for each in authorities if each.subject == server.issuer]
        for issuer in issuers:
            server.verify_directly_issued_by(issuer)
        return bool(issuers), prometheus["ringserve-monitor.token"] in loader[tokens.FILE].split()

    steps = []
    for number in range(4):
        site.install("ctl")
        found = files_in(site.root / "ctl") | files_in(site.folder / "monitoring")
        steps.append({path.name: data for path, data in found.items()})
        step(site, f"step-{number}")
    for old, new in pairwise(steps):
        assert scrapes(old, new) == scrapes(new, old) == (True, True)
    assert scrapes(steps[0], steps[3]) == scrapes(steps[3], steps[0]) == (False, False)


def test_a_rotation_restarts_no_member_of_the_store(site):
    site.install("db2")
    for number in range(3):
        step(site, f"step-{number}")
        assert site.install("db2") == []


def test_a_rotation_includes_a_store_that_was_written_elsewhere_and_a_loader_s_token(cluster):
    store, state_dir = cluster.root / "store", cluster.folder / "loader-loader"
    cluster.run("store", "write", store, "--members", ",".join(MEMBERS))
    cluster.run("init")
    token, leaked = tokens.ensure(state_dir), shutil.copytree(store, cluster.root / "leaked")
    cluster.run("credentials", "rotate", "--store-folder", store)
    prepared = shutil.copytree(store, cluster.root / "prepared")
    folders.write(prepared, MEMBERS)
    cluster.run("credentials", "rotate")
    assert all(lets_in(prepared, store / client) for client in CLIENTS)
    cluster.run("credentials", "rotate")
    for client in CLIENTS:
        shutil.copy(store / "ctl/authority.crt", (leaked / client).parent)
        assert lets_in(store, store / client) and not lets_in(store, leaked / client)
    [new] = tokens.read(state_dir)
    assert new != token


def test_prometheus_gets_its_own_tenant_s_key_and_no_other_by_guess(tmp_path):
    (site := Site(tmp_path)).write()
    keys, given = site.folder / "api-keys.toml", site.folder / "monitoring/ringserve-api.key"
    own = given.read_text()
    keys.write_text(keys.read_text() + 'alice = { key = "sk-alice-0123456789", monitor = true }\n')
    site.write()
    assert given.read_text() == own
    keys.write_text(keys.read_text().replace("prometheus", "scraper"))
    with pytest.raises(RingserveError, match="for Prometheus"):
        site.write()
