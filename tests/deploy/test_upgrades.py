"""`deploy upgrade` stops or restarts no node that serves without a drain."""

import subprocess
from types import SimpleNamespace

import pytest

from ringserve import __version__
from ringserve.deploy import install, inventory, upgrade
from ringserve.protocol.operator import RingRow, StageRow, Status
from ringserve.system.errors import RingserveError
from tests.deploy.site import WHEEL, Site


class Upgraded(Site):
    """A cluster that runs this release, with a ring on each host. `done` has every act."""

    def __init__(self, root, monkeypatch, **roles):
        super().__init__(root)
        self.write(**roles)
        for name in inventory.read(self.file).hosts:
            self.install(name)
        self.done, self.busy = [], ["h1", "h2"]
        monkeypatch.setattr(upgrade, "__version__", WHEEL.split("-")[1])
        monkeypatch.setattr(upgrade, "subprocess", SimpleNamespace(run=self._ssh))
        monkeypatch.setattr(upgrade.Upgrade, "_has_other_rules", lambda _: False)

    def _ssh(self, words, **_):
        name, only = words[3].removeprefix("root@"), words[-1].strip("-")
        (system := self.system(name)).done = []
        said = "\n".join(install.install(self.machine(name), system, only))
        self.done += [f"{act} on {name}".replace("ringserve@", "") for act in system.done]
        return subprocess.CompletedProcess(words, 0, said, "")

    def status(self):
        fields = {"version": upgrade.__version__, "connected": True, "drained": False}
        nodes = tuple(
            SimpleNamespace(name=name, role=role, unready=False, **fields)
            for role in ("agent", "gateway")
            for name in self.tables[role]["machines"]
        )
        rings = tuple(RingRow(1, host, "serving", True, False) for host in self.busy)
        stages = tuple(StageRow(1, host, 0, host, "", "ready") for host in self.busy)
        return Status((), (), rings, stages, nodes, "ctl", __version__, 1, 1)

    def drain(self, hosts, **_):
        self.done.append(f"drain {' '.join(hosts)}")

    def undrain(self, hosts, **_):
        self.done.append(f"undrain {' '.join(hosts)}")

    def upgrade(self, **changes):
        upgrade.Upgrade(inventory.read(self.describe(**changes)), self.folder, self, print, 1).run()
        return [act.replace(".service", "") for act in self.done if "balancer" not in act]


def test_a_host_that_has_the_release_is_drained_only_if_its_settings_have_changed(
    tmp_path, monkeypatch
):
    site = Upgraded(tmp_path, monkeypatch)
    assert site.upgrade() == []
    assert site.upgrade(agent={"options": ["--old-weights-gb", "1"]}) == [
        *("drain h1", "restart agent on h1", "undrain h1"),
        *("drain h2", "restart agent on h2", "undrain h2"),
    ]


def test_an_agent_that_is_no_longer_listed_is_stopped_only_once_it_has_no_stages(
    tmp_path, monkeypatch
):
    site = Upgraded(tmp_path, monkeypatch, gateway={"machines": ["gw1", "h2"]})
    unit = tmp_path / "h2/etc/systemd/system/ringserve@agent.service"
    with pytest.raises(RingserveError, match="stages run on machine h2"):
        site.upgrade(agent={"machines": ["h1"]})
    assert site.done == [] and unit.exists()
    site.busy.remove("h2")
    assert site.upgrade() == ["stop agent on h2"] and not unit.exists()


def test_a_gateway_that_moves_is_stopped_only_once_the_balancer_has_the_new_one(
    tmp_path, monkeypatch
):
    site = Upgraded(tmp_path, monkeypatch, gateway={"machines": ["h1"]})
    site.upgrade(gateway={"machines": ["h2"]})
    acts = ["restart gateway.service on h2", "reload balancer.service on lb"]
    assert site.done == [*acts, "stop gateway.service on h1"]
