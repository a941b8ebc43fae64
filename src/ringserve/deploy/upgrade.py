"""Moves a cluster that serves to this command's release, which may be an earlier one.

- The order is loaders, gateways, and then hosts. Rings that share a host restart together.
- Unhealthy nodes go first, and each step must end healthy before the next begins. So a second run
  finishes the first, and a release that does not work can be taken back.
- A ring is drained first if another can answer. Otherwise its streams wait for it.
- An agent, gateway or balancer that a machine no longer has is stopped last.
- If this release has other rules for prompts, its loader retires every generation as it starts.
  So all rings are drained, and the loaders go last.
"""

import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ringserve import __version__
from ringserve.backends.features import RULES
from ringserve.client.control import Control
from ringserve.client.link import NoLoaderError, RefusedError
from ringserve.deploy import folder
from ringserve.deploy.install import TO_RESTART, TO_STOP
from ringserve.deploy.inventory import Inventory
from ringserve.loader.review import listed
from ringserve.protocol.operator import Fetched, GetLoad, RingRow, Status
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably

DRAINED = "upgrade-drained.txt"
"""In the cluster folder: the hosts that an upgrade has drained, and so must undrain."""
AT_ONCE = 64
POLL_S = 0.25
REASON = f"upgrade to {__version__}"
OF_LOADERS = "halted", "awaiting_copies", "copies_away", "ledger_down", "keys_down", "store_down"


class Upgrade:
    def __init__(
        self,
        inventory: Inventory,
        path: Path,
        control: Control,
        say: Callable[[str], None],
        patience_s: float,
    ) -> None:
        self._inventory, self._folder, self._control = inventory, path, control
        self._say, self._patience_s = say, patience_s
        self._machines = {name: role.machines for name, role in inventory.roles.items()}
        drained = path / DRAINED
        self._drained = set(drained.read_text().split() if drained.exists() else ())
        self._said: dict[str, str] = {}
        """The output of each machine's last installer, which names what that has left undone."""

    def run(self) -> None:
        if (release := self._inventory.files["wheel"].name.split("-")[1]) != __version__:
            raise RingserveError(
                f"the wheel is of {release} and this command of {__version__}; install it here"
            )
        folder.write(self._inventory, self._folder)
        has_other_rules = self._has_other_rules()
        self._say(f"copying ringserve {__version__} to every machine")
        self._install("none", list(self._inventory.hosts))
        self._check_removed_agents()
        # Nodes no longer dial these, so they must not take the lead.
        self._install("loader", self._left("loader", TO_STOP))
        if has_other_rules:
            self._say("this release's answers may differ, so the models will be loaded again")
            self._drain(self._machines["agent"], force=True)
            for role in ("agent", "gateway"):
                self._install(role, self._machines[role])
        else:  # The loader's log may be waiting for their copies of it.
            for role in ("agent", "gateway"):
                self._roll(role, only_ill=True)
        for role in ("store", "loader", "gateway", "agent"):
            self._roll(role, only_ill=False)
        self._install("balancer", self._machines["balancer"])
        self._await("a load under way", lambda: self._control.status().progress)
        self._check_removed_agents()  # A ring may have moved to one meanwhile.
        for name in [name for name, said in self._said.items() if TO_STOP in said]:
            self._say(f"stopping the roles that {name} no longer has")
            self._install("", [name])

    def _left(self, role: str, undone: str) -> list[str]:
        line = f"ringserve@{role}.service {undone}"
        return sorted(name for name, said in self._said.items() if line in said)

    def _check_removed_agents(self) -> None:
        removed = set(self._left("agent", TO_STOP))
        if removed and (used := removed & {each.host for each in self._control.status().stages}):
            raise RingserveError(
                f"stopped, since stages run on {listed('machine', sorted(used))}, which [agent] "
                "no longer lists. Move them with `ringserve replace`, or list those machines again"
            )

    def _has_other_rules(self) -> bool:
        numbers = {ring.generation for ring in self._control.status().rings}
        loads = (self._control.link.call(GetLoad(number), Fetched).load for number in numbers)
        return any(load and load.pin.rules and load.pin.rules != RULES for load in loads)

    def _roll(self, role: str, *, only_ill: bool) -> None:
        left = set(self._machines[role])
        while (ill := left.intersection(self._ills(role))) or (left and not only_ill):
            names = [min(ill or left)]
            if role == "agent":
                names = next_hosts(self._control.status(), left, ill or self._drained)
            self._step(role, names, is_ill=bool(ill))
            left.difference_update(names)

    def _step(self, role: str, names: Sequence[str], *, is_ill: bool) -> None:
        # A node that has this release restarts too if its settings or its build have changed.
        has_changed = set(names).intersection(self._left(role, TO_RESTART))
        if (has_changed or self._outdated(role, names)) and not is_ill:
            self._await("the others", lambda: "; ".join({*self._ills(role).values()}))
            if role == "agent":
                self._drain(names, force=False)
        # A node may run this release while an interrupted installer has given it another's unit.
        self._install(role, names)
        self._await(listed(role, names), partial(self._trouble, role, names))
        if drained := self._drained.intersection(names) if role == "agent" else None:
            self._control.undrain(sorted(drained), reason=REASON)
            self._note_drained(self._drained - drained)
        self._say(f"healthy on {__version__}: {listed(role, names)}")

    def _ills(self, role: str) -> dict[str, str]:
        return ills(self._control.status(), role, self._inventory)

    def _outdated(self, role: str, names: Sequence[str]) -> list[str]:
        """`status` lists no loaders, but an installer that has nothing to do does nothing."""
        rows = self._control.status().nodes
        done = {row.name for row in rows if (row.role, row.version) == (role, __version__)}
        return [name for name in names if name not in done]

    def _trouble(self, role: str, names: Sequence[str]) -> str:
        if role in ("agent", "gateway") and (late := self._outdated(role, names)):
            return f"no contact on {__version__} with {listed(role, late)}"
        found = self._ills(role)
        return next((found[name] for name in names if name in found), "")

    def _await(self, what: str, trouble: Callable[[], str]) -> None:
        give_up_at = time.monotonic() + self._patience_s
        while True:
            try:
                if not (why := trouble()):
                    return
            except NoLoaderError as error:
                why = str(error)
            if time.monotonic() > give_up_at:
                raise RingserveError(
                    f"stopped after {self._patience_s:g} s of waiting for {what}: {why}. "
                    "Mend that and run this again, or go back"
                )
            self._control.link.report(f"waiting for {what}: {why}")
            time.sleep(POLL_S)

    def _drain(self, hosts: Collection[str], *, force: bool) -> None:
        resting = {row.name for row in self._control.status().nodes if row.drained}
        self._note_drained(self._drained | (set(hosts) - resting))
        try:
            self._control.drain(sorted(hosts), force=force, reason=REASON)
        except RefusedError:
            if force:
                raise
            self._say(f"streams on {listed('host', sorted(hosts))} will pause")

    def _note_drained(self, hosts: set[str]) -> None:
        self._drained = hosts
        write_durably(self._folder / DRAINED, "\n".join(sorted(hosts)).encode())

    def _install(self, role: str, names: Sequence[str]) -> None:
        def run(name: str) -> None:
            ssh = "ssh", "-o", "BatchMode=yes", f"root@{self._inventory.hosts[name]}"
            with (self._folder / "machines" / f"{name}.sh").open() as script:
                words = *ssh, "sh", "-s", "--", *(("--only", role) if role else ())
                done = subprocess.run(words, stdin=script, capture_output=True, text=True)
            if done.returncode:
                raise RingserveError(f"stopped at {name}, whose installer failed:\n{done.stderr}")
            self._said[name] = done.stdout

        if names and role not in ("none", ""):
            self._say(f"installing {listed(role, names)}")
        with ThreadPoolExecutor(AT_ONCE) as threads:
            list(threads.map(run, names))


def ills(status: Status, role: str, inventory: Inventory) -> dict[str, str]:
    """Why each of a role's machines is not healthy."""
    names = inventory.roles[role].machines
    if role == "loader":
        why = "; ".join(each.text for each in status.problems if each.kind in OF_LOADERS)
        return {status.loader: why} if why else {}
    if role == "store":
        texts = {it.subject: it.text for it in status.problems if it.kind == "store_degraded"}
        return {name: text for name in names if (text := texts.get(inventory.hosts[name]))}
    rows = {row.name: row for row in status.nodes if row.role == role and row.connected}
    found = {name: f"no contact with {role} {name}" for name in names if name not in rows}
    if role == "gateway":
        unready = (name for name, row in rows.items() if row.unready)
        return found | {name: f"{name} lacks a tokenizer, or misses a ring" for name in unready}
    why = "; ".join(each.text for each in status.problems if each.kind == "ring_broken")
    for ring, hosts in _rings(status):
        if ring.state in ("serving", "draining") and not ring.healthy:
            found |= dict.fromkeys(hosts, why or f"ring {ring.ring} cannot answer")
    return found


def next_hosts(status: Status, left: set[str], urgent: set[str]) -> list[str]:
    """Those of one ring, of the rings that share them, and so on, with any idle standbys."""
    rings = _rings(status)
    used = {host for _, hosts in rings for host in hosts}
    first = left & urgent or left
    if not first & used:
        return sorted(first)
    found, size = {min(first & used)}, 0
    while size < (size := len(found)):
        found.update(*(hosts for _, hosts in rings if hosts & found))
    found.update(*({*ring.standby} - used for ring, hosts in rings if hosts & found))
    return sorted(found & left)


def _rings(status: Status) -> list[tuple[RingRow, set[str]]]:
    hosts = defaultdict(set)
    for stage in status.stages:
        hosts[stage.generation, stage.ring].add(stage.host)
    return [(ring, hosts[ring.generation, ring.ring]) for ring in status.rings]
