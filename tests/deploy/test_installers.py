"""What each machine gets, what a second run does, and what is refused."""

import re
import shutil
import subprocess
from argparse import Namespace

import pytest

from ringserve.cli import deploy
from ringserve.deploy.machine import File, Service
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.deploy.site import WHEEL, Site, files_in

NAMES = ("ctl", "h1", "h2", "gw1", "lb")
RELOAD = {"lb": ["reload balancer"]}
"""In every run, since a gateway's name may have a new address."""
STORE = {"machines": ["ctl", "db2", "db3"]}


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.fixture
def installed(site):
    change(site)
    return site


def change(site, **changes):
    site.write(**changes)
    return {name: done for name in NAMES if (done := site.install(name))}


def test_a_machine_gets_only_its_own_secrets_and_only_their_user_reads_them(site):
    (site.root / "s3.env").write_text("AWS_SECRET_ACCESS_KEY=sk-of-the-bucket")
    change(site, store=STORE, agent={"environment": "s3.env"})
    site.install("db2")
    token = (site.folder / "monitor.tokens").read_text().strip()
    secret = re.compile(f"PRIVATE KEY|sk-|{token}".encode())
    expected = {
        "ctl": dict.fromkeys(["loader.pem", "operator.pem", "https.pem"], "ringserve")
        | {"monitor.tokens": "ringserve", "loader.key": "ringserve", "member.key": "etcd"},
        "h1": {"agent.pem": "ringserve", "agent.env": "ringserve"},
        "gw1": {"gateway.pem": "ringserve", "api-keys.toml": "ringserve"},
        "lb": {"site.pem": "haproxy"},
        "db2": {"member.key": "etcd"},
    }
    for name, owners in expected.items():
        paths = [path for path, data in files_in(site.root / name).items() if secret.search(data)]
        assert {path.name: site.system(name).owners[path.name] for path in paths} == owners
        assert {path.stat().st_mode & 0o777 for path in (*paths, *files_in(site.folder))} == {0o600}
    assert credentials._bound_name(site.root / "h2/etc/ringserve/credentials/agent.pem") == "h2"


def test_a_service_restarts_only_for_what_it_does_not_read_again(installed):
    site, key = installed, installed.root / "h1/etc/ringserve/credentials/agent.pem"
    first_key = key.read_bytes()
    assert change(site) == RELOAD and key.read_bytes() == first_key
    with (site.folder / "api-keys.toml").open("a") as keys:
        keys.write('acme = "sk-acme"\n')
    for _ in range(3):
        credentials.rotate(Cluster(site.folder))
        assert change(site) == RELOAD
    assert key.read_bytes() != first_key
    assert "sk-acme" in (site.root / "gw1/etc/ringserve/api-keys.toml").read_text()

    more = change(site, gateway={"machines": ["gw1", "h2"]})
    assert more == {"h2": ["restart gateway"], "lb": ["reload balancer"]}
    site.system("ctl").active.clear()
    assert change(site) == {"ctl": ["restart loader"]} | RELOAD
    agents = {"h1": ["restart agent"], "h2": ["restart agent"]}
    assert change(site, agent={"options": ["--old-weights-gb", "5"]}) == agents | RELOAD
    (site.root / WHEEL).write_text("the next release")
    upgraded = change(site)
    assert set(upgraded) == set(NAMES) and upgraded["lb"] == RELOAD["lb"]


def test_the_next_run_finishes_one_that_was_cut_short(installed, monkeypatch):
    installed.write(gateway={"grace_s": 5})
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(installed.system("gw1"), "systemctl", lambda *_: 1 / 0)
        installed.install("gw1")
    assert installed.install("gw1") == ["restart gateway"]


def test_a_removed_machine_gives_up_its_credentials_and_keeps_its_data(installed):
    (installed.root / "h2/var/lib/ringserve/agent/usage").write_text("not yet booked")
    assert installed.write(agent={"machines": ["h1"]}) == ["h2"]
    assert installed.install("h2") == ["stop agent"]
    assert {path.name for path in files_in(installed.root / "h2")} == {"usage", "deployed.json"}


def refuses(site, name, machine, why):
    before = files_in(site.root / name)
    with pytest.raises(RingserveError, match=why):
        site.install(name, machine)
    assert files_in(site.root / name) == before and site.system(name).done == []


def test_an_installer_refuses_another_machine_or_cluster(installed, tmp_path_factory):
    other = Site(tmp_path_factory.mktemp("other"))
    other.write()
    refuses(installed, "h1", installed.machine("h2"), "this is h1 .* is for h2")
    refuses(installed, "h1", other.machine("h1"), f"for h1 of cluster {Cluster(other.folder).id}")


def test_an_old_installer_is_refused(installed):
    old = installed.machine("gw1")
    installed.install("gw1")
    refuses(installed, "gw1", old, "newer installer")


def test_a_file_that_was_edited_on_the_machine_is_not_replaced(installed):
    keys = installed.root / "gw1/etc/ringserve/api-keys.toml"
    keys.write_text('acme = "sk-only-here"')
    installed.write(gateway={"port": 8001})
    refuses(installed, "gw1", None, "edited /etc/ringserve/api-keys.toml")
    keys.unlink()
    assert installed.install("gw1") == ["restart gateway"]


def test_a_cluster_folder_that_has_lost_its_settings_keeps_its_credentials(site):
    site.write()
    (site.folder / "cluster.json").unlink()
    before = files_in(site.folder)
    with pytest.raises(RingserveError, match="is not empty"):
        site.write()
    assert files_in(site.folder) == before


@pytest.mark.parametrize(
    ("table", "key", "value", "error"),
    [
        ("agents", "machines", ["h3"], "did you mean 'agent'"),
        ("agent", "machines", "h1", "expected a list"),
        ("agent", "machines", [], "at least one"),
        ("agent", "machines", ["h1", "h1"], "twice"),
        ("agent", "machines", ["../h1"], "not a valid name"),
        ("agent", "model_root", "/data/../etc", "absolute path"),
        ("agent", "environment", "absent.env", "names no file"),
        ("agent", "options", ["--old-weights-gb", "many"], "expected 0 to"),
        ("agent", "options", ["--stat", "/x"], "unrecognized"),
        ("gateway", "options", ["--allow-origin", "a\nUser=root"], "printable"),
        ("gateway", "port", 70000, "from 1 to 65,535"),
        ("loader", "options", ["--store=postgresql://a:secret@db/x"], "--store follows from"),
        ("loader", "machines", ["ctl", "ctl2"], r"need a \[store\]"),
        ("loader", "machines", ["ctl2"], "would not move"),
        ("loader", "port", 7402, "both need port 7402"),
        ("store", "machines", ["db1"], "has three"),
        ("store", "machines", STORE["machines"], "would not move"),
        ("balancer", "certificate", WHEEL, "chain and its key"),
        ("addresses", "gw1", "gw1 backup", "a host name or an IPv4 address"),
        ("addresses", "h1", "h2", "both h2"),
        ("addresses", "h9", "h9.example", "unknown key"),
    ],
)
def test_a_bad_description_is_refused_and_changes_nothing(site, table, key, value, error):
    site.write()
    before, file = files_in(site.folder), site.describe(**{table: {key: value}})
    with pytest.raises(RingserveError, match=error):
        deploy.run(Namespace(action="write", file=file, folder=site.folder, json=False))
    assert files_in(site.folder) == before


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd's tools")
def test_systemd_reads_the_units_as_they_are_meant(site):
    everything = {role: {"machines": ["ctl"]} for role in ("agent", "gateway", "balancer")}
    everything["agent"]["model_root"] = "/data/my weights"
    everything["gateway"] |= {"grace_s": 50, "options": ["--access-log", "/a b/%h ; 'c'"]}
    site.write(store=STORE, **everything)
    assert len(site.install("ctl")) == 5
    units = site.root / "ctl/etc/systemd/system"
    for unit in units.iterdir():  # It looks for the programs, which are not on this machine.
        unit.write_text(re.sub(r"(?m)^(Exec\w+)=\S+", r"\1=/bin/true", unit.read_text()))

    def verify(*settings):
        argv = ["env", *settings, "systemd-analyze", "verify", "--man=no", *units.iterdir()]
        return subprocess.run(argv, capture_output=True, text=True, check=True)

    assert "ringserve" not in verify().stderr
    dump = verify("SYSTEMD_LOG_LEVEL=debug").stdout
    read = dict(re.findall(r"(?s)-> Unit ringserve@(\w+).service:(.*?)(?=-> Unit|$)", dump))
    assert "KillMode: process" in read["agent"] and "RestartKillSignal: SIGUSR1" in read["agent"]
    assert "RequiresMountsFor: /data/my weights" in read["agent"]
    assert "KillMode: mixed" in read["gateway"] and "TimeoutStopSec: 1min\n" in read["gateway"]
    assert "--access-log \"/a b/%h ; 'c'\"" in read["gateway"]


def test_an_upgrade_from_patroni_stops_postgresql_and_gives_the_keys_to_etcd(site):
    site.write(store=STORE)
    old = site.machine("db2")
    old.services["ringserve-store@postgres.service"] = Service("0.10.0")
    old.files["/etc/ringserve-store/patroni.yml"] = File(b"scope: ringserve")
    old.files.update({path: File(file.data, "postgres") for path, file in old.files.items()})
    site.install("db2", old)
    (site.folder / "store.txt").write_text(f"PostgreSQL on {', '.join(STORE['machines'])}")
    (site.folder / "store/db2/patroni.yml").touch()
    site.write()
    assert "stop postgres" in site.install("db2")
    assert site.system("db2").owners["member.key"] == "etcd"
    assert not (site.root / "db2/etc/ringserve-store/patroni.yml").exists()


def test_one_role_of_a_machine_is_upgraded_and_the_others_keep_their_units(site):
    change(site, agent={"machines": ["h1", "h2", "ctl"]})
    unit = site.root / "ctl/etc/systemd/system/ringserve@agent.service"
    before = unit.read_text()
    (site.root / WHEEL).write_text("the next release")
    site.write()
    assert site.install("ctl", only="none") == []
    assert site.install("ctl", only="loader") == ["restart loader"]
    assert unit.read_text() == before  # So a crash does not upgrade it.
    assert site.install("ctl") == ["restart agent"]
    assert f"ExecStart={site.machine('ctl').release}/bin/ringserve" in unit.read_text()
