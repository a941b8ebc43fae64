"""A throw-away cluster of real processes, driven only through the public interface."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import IO, Any, Literal, TypeVar

import psutil

from ringserve.proof.history import (
    Event,
    Fault,
    LoadCommand,
    ReplaceCommand,
    StageProcess,
    UnloadCommand,
    now,
)
from ringserve.proof.machines import BRIDGE_ADDRESS, Network
from ringserve.proof.plans import PlanFile, write_plan
from ringserve.proof.processes import Family, alive, send_signal, title
from ringserve.proof.relay import Relay
from ringserve.protocol.plan.schema import Ring
from ringserve.system.errors import RingserveError

HANG_S = 120.0
"""The timeout after which any step counts as hung. It is not a performance target."""
RINGSERVE = (sys.executable, "-m", "ringserve")
Role = Literal["loader", "agent", "gateway", "etcd"]
T = TypeVar("T")


def wait_for(condition: Callable[[], T | None], what: str, within_s: float = HANG_S) -> T:
    """Poll until `condition` gives something true, and return that."""
    started = now()
    while not (result := condition()):
        if now() - started > within_s:
            raise RingserveError(f"waited {within_s:g} s in vain for {what}")
        time.sleep(min(0.01 + (now() - started) / 20, 0.5))
    return result


@dataclass(eq=False)
class Node:
    role: Role
    name: str
    address: str
    state_dir: Path
    argv: list[str]
    process: psutil.Process
    faults: dict[str, float] = field(default_factory=dict)
    """The kinds of fault that are not yet healed, and when each began."""
    relay: Relay | None = None
    copied_at: float = 0
    """When the copy that last replaced its disk was taken."""
    inherited: list[psutil.Process] = field(default_factory=list)
    """Processes that the node's earlier incarnations started, and that the next one may adopt."""

    def family(self) -> list[psutil.Process]:
        """The node's process and all its descendants. For an agent, that is the whole host."""
        found = []
        for process in filter(alive, [self.process, *self.inherited]):
            with suppress(psutil.NoSuchProcess):
                found += [process, *process.children(recursive=True)]
        return list(dict.fromkeys(found))


class LocalCluster:
    """Commands and faults are noted in `history`. A node is given as a `Node` or by name."""

    def __init__(self, root: Path, command: Sequence[str] = RINGSERVE) -> None:
        """`command` runs ringserve, and may name another installation."""
        self.root = root.resolve()
        self.command = command
        self.machines: Network | None = None
        """The hosts of a cluster from `deploy`."""
        self.folder = self.root / "cluster"
        self.history: list[Event] = []
        self.nodes: list[Node] = []
        self.gateways: list[str] = []
        """The gateways' URLs, in the order of `role("gateway")`."""
        self.family = Family(self.root / ".home")
        self.launcher: subprocess.Popen[str] | None = None
        self._started: set[subprocess.Popen[str]] = set()
        self._stopped_at: dict[StageProcess, float] = {}
        self._copied_at: dict[Path, float] = {}
        self._numbers = count(1)

    def model(self, seed: int = 1, layers: int = 12) -> Path:
        """A stand-in model folder."""
        folder = self.root / "models" / f"seed-{seed}-layers-{layers}"
        if not folder.exists():
            folder.parent.mkdir(exist_ok=True)
            self.run("stand-in", folder, "--layers", layers, "--seed", seed)
        return folder

    def plan(
        self,
        *rings: Ring,
        model: Path | str | None = None,
        name: str = "m",
        **tables: Mapping[str, Any],
    ) -> PlanFile:
        """Write a plan. `tables` are its TOML tables, such as `reload={"drain_s": 5}`."""
        model = model or self.model(layers=rings[0].stages[-1].last_layer + 1)
        path = self.root / f"plan-{next(self._numbers)}.toml"
        return write_plan(path, name, model, rings, tables)

    def write_api_keys(self, keys: Mapping[str, str]) -> Path:
        path = self.root / "api-keys.toml"
        path.write_text("".join(f"{tenant} = {json.dumps(key)}\n" for tenant, key in keys.items()))
        return path

    def spawn(self, argv: Sequence[object], log: IO[bytes] | None = None) -> subprocess.Popen[str]:
        """Start any program as a member of this cluster."""
        process = subprocess.Popen(
            [str(word) for word in argv],
            cwd=self.family.home,
            stdin=subprocess.DEVNULL,
            stdout=log or subprocess.PIPE,
            stderr=log or subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self._started.add(process)
        self._started -= {old for old in list(self._started) if old.poll() is not None}
        return process

    def argv(self, *words: object) -> list[object]:
        return ["env", f"RINGSERVE_CLUSTER={self.folder}", *self.command, *words]

    def run(
        self, *words: object, check: bool = True, within_s: float = HANG_S
    ) -> subprocess.CompletedProcess[str]:
        """Run a `ringserve` command against this cluster."""
        process = self.spawn(self.argv(*words))
        try:
            out, errors = process.communicate(timeout=within_s)
        except subprocess.TimeoutExpired:
            process.kill()
            out, errors = process.communicate()
            errors += f"\nhung for {within_s:g} s"
        if check and process.returncode:
            raise RingserveError(f"`{' '.join(map(str, words))}` failed: {errors}")
        return subprocess.CompletedProcess(process.args, process.returncode, out, errors)

    def json(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json").stdout)

    def status(self) -> dict[str, Any]:
        """The JSON of `ringserve status`, or an empty dict while no loader answers."""
        done = self.run("status", "--json", check=False)
        return {} if done.returncode else dict(json.loads(done.stdout))

    def up(self, plan: PlanFile, *options: object, within_s: float = HANG_S) -> None:
        """Run `ringserve up` with these further options, until the plan serves."""
        at = now()
        listing = self.folder / "nodes.json"
        listing.unlink(missing_ok=True)
        with (self.root / "up.log").open("ab") as log:
            launcher = self.launcher = self.spawn(self.argv("up", plan, "--port", 0, *options), log)
        wait_for(lambda: listing.exists() or launcher.poll() is not None, "`up`", within_s)
        if not listing.exists():
            raise RingserveError(f"`up` failed: {(self.root / 'up.log').read_text()}")
        self.adopt()
        generation = self.json("status")["loads"][-1]["generation"]
        self.history.append(
            LoadCommand(at, now(), str(plan.model), plan.rings, generation, True, name=plan.name)
        )

    def adopt(self) -> None:
        """Read the gateways and nodes from the `nodes.json` that `up` wrote."""
        described = json.loads((self.folder / "nodes.json").read_bytes())
        self.gateways = described["gateways"]
        self.nodes = []
        for node in described["nodes"]:
            place = node["role"], node["name"], node["address"], Path(node["state_dir"])
            self.nodes.append(Node(*place, node["argv"], psutil.Process(node["pid"])))

    def deploy(
        self, network: Network, hosts: Sequence[str], gateways: int, options: Sequence[object] = ()
    ) -> None:
        """Start each node by its own command, and each agent on a machine of its own.

        The gateways get `options`. They are on the bridge, with a loader if none runs yet.
        """
        self.machines = network
        if not self.role("loader"):
            loader = f"{BRIDGE_ADDRESS}:7400"
            self.run("init", "--loaders", loader)
            self.start("loader", "loader", loader)
        for host in hosts:
            self.start("agent", host, f"{network.add(host)}:7401")
        network.introduce()
        for number in range(gateways):
            gateway = self.start(
                "gateway", f"gw{number + 1}", f"127.0.0.1:{8000 + number}", *options
            )
            self.gateways.append(f"http://{gateway.address}")
        wait_for(self.all_joined, "every node to join")

    def start(self, role: Role, name: str, address: str, *options: object) -> Node:
        words = role, "--name", name, "--listen", address, *options, "--cluster", self.folder
        return self.start_command(role, name, address, *words)

    def start_command(self, role: Role, name: str, address: str, *words: object) -> Node:
        """Run any `ringserve` command that takes `--state-dir` as a node of this cluster."""
        state_dir = self.folder / f"{role}-{name}"
        argv = [*self.command, *map(str, words), "--state-dir", str(state_dir)]
        node = Node(role, name, address, state_dir, argv, self.run_node(role, name, argv))
        self.nodes.append(node)
        return node

    def run_node(self, role: str, name: str, argv: Sequence[str]) -> psutil.Process:
        machine = self.machines.on(name) if self.machines else nullcontext()
        with machine, (self.root / f"{role}-{name}.log").open("ab") as log:
            return psutil.Process(self.spawn(argv, log).pid)

    def all_joined(self) -> bool:
        if not all(alive(node.process) for node in self.nodes):
            raise RingserveError(f"a node did not start:\n{self.logs(5)}")
        joined = {node["name"] for node in self.status().get("nodes", ()) if node["connected"]}
        return all(node.name in joined for node in self.role("agent") + self.role("gateway"))

    def load(
        self, plan: PlanFile, *options: object, check: bool = True, within_s: float = HANG_S
    ) -> LoadCommand:
        at = now()
        done = self.run("load", plan, *options, "--json", check=False, within_s=within_s)
        said = json.loads(done.stdout or "{}")
        error = (done.stderr or "failed") if done.returncode else ""
        is_early = {"--no-wait", "--hold", "saved", "serving"} & set(options)
        complete = not (error or is_early or "superseded_by" in said)
        saved = [None, *map(int, re.findall(r"generation (\d+) is saved", done.stderr))]
        generation = said.get("generation", saved[-1])
        amends = "--amend" in options
        command = LoadCommand(
            at, now(), str(plan.model), plan.rings, generation, complete, error, amends, plan.name
        )
        self.history.append(command)
        if check and error:
            raise RingserveError(f"`load` failed: {error}")
        return command

    def unload(self, generation: int) -> UnloadCommand:
        at = now()
        done = self.run("unload", generation, "--json", check=False)
        error = (done.stderr or "failed") if done.returncode else ""
        hosts = () if error else tuple(json.loads(done.stdout)["unconfirmed_hosts"])
        command = UnloadCommand(at, now(), generation, error, hosts)
        self.history.append(command)
        return command

    def replace(self, old: str, new: str, *, within_s: float = HANG_S) -> ReplaceCommand:
        at = now()
        done = self.run("replace", old, "--with", new, check=False, within_s=within_s)
        error = (done.stderr or "failed") if done.returncode else ""
        command = ReplaceCommand(at, now(), old, new, error)
        self.history.append(command)
        return command

    def problems(self) -> list[str]:
        """The kinds of problem that `status` lists. Empty while no loader answers."""
        return [problem["kind"] for problem in self.status().get("problems", ())]

    def role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def node(self, which: Node | str) -> Node:
        return which if isinstance(which, Node) else {n.name: n for n in self.nodes}[which]

    def stages(self) -> list[StageProcess]:
        """This cluster's stages as the operating system shows them, orphans included."""
        hosts = {
            process.pid: node.name
            for node in self.role("agent")
            for process in (*filter(alive, node.inherited), node.process)
        }
        return self.family.stages(hosts)

    def signal_stage(self, stage: StageProcess, number: int = signal.SIGKILL) -> None:
        at = self._stopped_at.pop(stage, now())
        send_signal([each for each in self.family.members() if each.pid == stage.pid], number)
        if number == signal.SIGSTOP:
            self._stopped_at[stage] = at
        else:
            kind = "pause" if number == signal.SIGCONT else "kill"
            self.history.append(Fault(at, now(), kind, "stage", stage.host))

    def kill(self, which: Node | str, *, whole_host: bool = False) -> None:
        """SIGKILL a node, and with `whole_host` its stages at the same moment."""
        node = self.node(which)
        node.faults.setdefault("kill", now())
        node.inherited = node.family()
        send_signal(node.inherited if whole_host else [node.process], signal.SIGKILL)
        wait_for(lambda: not alive(node.process), f"{node.name} to die")

    def pause(self, which: Node | str) -> None:
        """SIGSTOP a node and all its descendants."""
        node = self.node(which)
        node.faults.setdefault("pause", now())
        for _ in range(2):  # Twice, for a stage that was being forked.
            send_signal(node.family(), signal.SIGSTOP)

    def resume(self, which: Node | str) -> None:
        """SIGCONT a node. Its stages resume first, so that they must fence themselves."""
        node = self.node(which)
        send_signal(node.family()[::-1], signal.SIGCONT)
        self._healed(node, "pause")

    def restart(self, which: Node | str) -> None:
        """Run a node's `argv` again, after killing it if it lives. This does not wait for it."""
        node = self.node(which)
        self.kill(node)
        node.process = self.run_node(node.role, node.name, node.argv)
        self._healed(node)

    def copy_disk(self, which: Node | str) -> Path:
        """Copy a node's state folder as a crash would have left it."""
        node = self.node(which)
        copy = self.root / f"disk-{next(self._numbers)}"
        self._copied_at[copy] = now()
        with nullcontext() if "kill" in node.faults else self.paused(node):
            shutil.copytree(node.state_dir, copy, ignore=_no_state, ignore_dangling_symlinks=True)
        return copy

    def wipe(self, which: Node | str, old_disk: Path | None = None) -> None:
        """Kill a whole host and empty its state folder, or put a `copy_disk` in its place."""
        node = self.node(which)
        doomed = node.family()
        self.kill(node, whole_host=True)
        wait_for(lambda: not any(map(alive, doomed)), f"the processes of {node.name} to die")
        node.faults.setdefault("old-disk" if old_disk else "wipe", now())
        node.copied_at = self._copied_at[old_disk] if old_disk else 0
        node.state_dir.rename(self.root / f"lost-{node.name}-{next(self._numbers)}")
        node.state_dir.mkdir(mode=0o700)
        if old_disk:
            shutil.copytree(old_disk, node.state_dir, dirs_exist_ok=True)

    @contextmanager
    def paused(self, which: Node | str) -> Iterator[None]:
        self.pause(which)
        try:
            yield
        finally:
            self.resume(which)

    def relay(self, which: Node | str) -> Relay:
        """The relay through which others reach an agent. The first call restarts the agent."""
        node = self.node(which)
        if node.relay is None:
            node.relay = Relay(node.address)
            node.argv += ["--advertise", node.relay.address]
            self.restart(node)
        return node.relay

    @contextmanager
    def cut(self, which: Node | str, *directions: str) -> Iterator[None]:
        """Stall the links into an agent that has a `relay`. The links that it dials stay up."""
        node = self.node(which)
        relay = self.relay(which)
        node.faults["cut"] = now()
        relay.stall(*directions)
        try:
            yield
        finally:
            relay.heal()
            self._healed(node, "cut")

    def _healed(self, node: Node, only: str | None = None) -> None:
        for fault in self._faults(node):
            if only in (None, fault.kind):
                self.history.append(fault)
                del node.faults[fault.kind]

    def _faults(self, node: Node) -> list[Fault]:
        name = node.name
        if node.role == "gateway":
            name = self.gateways[self.role("gateway").index(node)]
        return [
            Fault(at, now(), kind, node.role, name, node.copied_at * (kind == "old-disk"))
            for kind, at in node.faults.items()
        ]

    def events(self) -> list[Event]:
        """The history so far, with the faults that are still in force."""
        stopped = self._stopped_at.items()
        return [
            *self.history,
            *(fault for node in self.nodes for fault in self._faults(node)),
            *(Fault(at, now(), "pause", "stage", stage.host) for stage, at in stopped),
        ]

    def logs(self, lines: int = 40) -> str:
        """The end of every log."""
        return "\n".join(
            f"--- {path.relative_to(self.root)}\n"
            + "\n".join(path.read_text(errors="replace").splitlines()[-lines:])
            for path in sorted(self.root.rglob("*.log"))
        )

    def down(self) -> list[str]:
        """Stop the cluster. Kill the processes that outlive it, and return their titles."""
        send_signal(self.family.members(thorough=True), signal.SIGCONT)
        for node in self.nodes:
            self._healed(node)
        for node in self.role("agent"):
            if not alive(node.process):  # Its keeper would wait for another.
                send_signal(node.family(), signal.SIGKILL)
        for process in list(self._started):
            process.terminate()
        with suppress(RingserveError):
            wait_for(lambda: not self.family.members(thorough=True), "the cluster to stop", 60)
        left = self.family.members(thorough=True)
        leaked = [f"{process.pid} {title(process)}" for process in left]
        send_signal(left, signal.SIGKILL)
        self.family.close()
        for relay in filter(None, (node.relay for node in self.nodes)):
            relay.close()
        for process in list(self._started):
            process.wait()
        return leaked


def _no_state(folder: str, names: list[str]) -> list[str]:
    """Sockets and logs, which are no part of a disk's state."""
    return [name for name in names if name.endswith(".log") or Path(folder, name).is_socket()]
