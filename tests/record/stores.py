"""Directed faults of the store. A case is steps, such as `copy:loader0,5,old:loader0+holder1`.

A number is seconds to wait. A fault of `Cluster.failing` lasts until `heal` or the case's end, and
a cut may name its other side, as in `cut:loader0/holder`. Other steps are methods of `Case`.

Nodes go by their own names, or by what they are as the case begins: `loader0` leads, `etcd0` leads
etcd, `holder0` has a copy of the log, `spare0` has none, and `stage0` runs a stage of the first
model. `loader`, `etcd`, `holder` and `spare` are all of those, and `all` is every node.
"""

import os
import shutil
import threading
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from tests.record.cluster import until
from tests.record.operators import accept_gaps

STORE_PROBLEMS = {"copies_away", "awaiting_copies", "halted", "disk_full", "store_degraded"}
STORE_PROBLEMS |= {"store_down", "store_lost"}

FIRST_DISK = "save,export,power:all,old-disk:store,start:loader+store,5,try,export"
"""With no `copy` before it, the old disk is the one that `init` left."""
LONE = [
    FIRST_DISK,
    "copy:store,save,export,old:store",
    "wipe:store",
    "save,export,power:all,2",
    "power:holder0,power:loader,2,start:loader,save",
    "kill:holder0+holder1,3,try,unload,kill:loader,start:loader,4,unload",
    "copy:store,mute:holder2,save,export,kill:loader,old:store,pause:holder0,start:loader,6",
    "copy:holder0,cut:holder1,save,power:holder0,old-disk:holder0,kill:loader,2",
    "cut:loader/holder,try,export,wipe:store",
    "frozen:holder0+holder1,try,unload,export",
    "full:holder0+holder1,try,unload,export",
    "full:store,try,unload,export,kill:loader,start:loader,3",
    "frozen:store,try,export,4",
    "deaf:loader0/holder,try,export,power:loader0,2",
    "kill:holder0,1.2,power:loader,kill:spare0,1,start:loader+spare0,save",
    "copy:store+holder0,rotate,save,rotate,kill:loader,start:loader,rotate,save,old:store",
    "copy:holder0,save,old:holder0,save,wipe:store",
]
AWKWARD = [
    "save,export,kill:loader,damaged-disk:loader",
    "save,export,power:all,damaged-disk:holder0,empty-disk:store",
    "copy:store,SIGTERM:holder0,2,SIGTERM:holder1,2,SIGTERM:holder2,2,save,SIGTERM:spare0,2,"
    "power:all,old-disk:store,start:store+loader+holder+spare0+spare1,save",
    "SIGTERM:holder0,2,SIGTERM:holder1,2,SIGTERM:holder2,2,SIGTERM:spare0,2,SIGTERM:spare1,2,"
    "power:all,start:store+loader+holder+spare0+spare1,save",
    "copy:store,cut:holder0,4,cut:holder1,4,save,export,kill:loader,old:store,heal:cut,"
    "pause:holder2+spare,start:loader,4,try,export",
    "cut:gw1+h1+h2,8,forget:gw1,attempt,5",
]
UNLOADS = [
    "kill:holder0+holder1,3,unload,power:all",
    "full:loader,kill:holder0+holder1,3,unload,power:loader,start:loader,4",
    "kill:holder0+holder1,wipe:store,4,unload",
    "copy:store,save,kill:holder0+holder1,old:store,4,unload,power:all",
    "copy:store,kill:holder0+holder1,3,unload,old:store,4",
    "power:all,start:loader+store,4,unload",
    "power:all,empty-disk:store,start:loader+store,4,unload",
]
SMALL = [
    FIRST_DISK,
    "copy:store,save,export,old:store",
    "wipe:store",
    "save,export,power:all,2",
    "kill:holder,3,try,unload,kill:loader,start:loader,4,unload",
    "copy:holder0,save,export,power:all,old-disk:holder0",
    "copy:store,cut:holder0,try,export,power:loader,old-disk:store,start:loader,6",
    "save,export,power:all,empty-disk:store",
    "save,export,power:all,empty-disk:holder0",
    "full:holder,try,unload,export",
    "frozen:holder,try,unload,export",
    "copy:store,rotate,rotate,rotate,save,old:store",
]
ETCD = [
    "copy:etcd0,save,export,power:all,old-disk:etcd0",
    "pause:loader0+etcd0,save",
    "cut:loader0,save,unload",
    "mute:etcd0,save",
    "deaf:etcd0,save",
    "wipe:loader0+etcd0,save",
    "copy:e1+l1,cut:e2,save,export,power:e1,old-disk:e1+l1,pause:e3,heal:cut,start:e1+l1,8",
    "kill:etcd0+etcd1,3,try,unload,export",
    "kill:etcd0+etcd1,12,unload,power:all",
    "power:all,start:loader+spare,15,unload",
    "frozen:etcd0,save",
    "frozen:loader0,save",
    "full:etcd0+loader0,save,unload,export",
    "copy:etcd1,rotate,save,rotate,kill:loader0,rotate,save,heal,whole,old:etcd1",
    "save,export,power:all,empty-disk:e2+l2",
]
LOSSES = [
    "save,export,kill:holder0+holder1,empty-disk:holder0+holder1,forget:holder0+holder1,save",
    "backup,save,export,kill:loader,empty-disk:store,restore,heal,save",
    "backup,save,export,power:all,empty-disk:store+holder,restore,heal,recover",
]
ETCD_LOSSES = [
    "save,export,power:all,empty-disk:e3+l3,start:e1+e2+l1+l2+spare,5,without:e3,save",
    "save,export,kill:etcd,empty-disk:etcd,heal,recover",
    "copy:etcd,save,export,power:all,old-disk:etcd,heal,recover",
]
CASES = {"lone": LONE, "awkward": AWKWARD, "unloads": UNLOADS, "small": SMALL, "replicated": ETCD}
CASES |= {"losses": LOSSES, "replicated-losses": ETCD_LOSSES}
CASES["total-loss"] = ["kill:loader+holder+store,empty-disk:store+holder,heal,recover"]
CASES["takeover"] = [f"{how}:stage0+holder,takeover" for how in ("kill", "power", "cut", "pause")]


def is_sound(cluster):
    status = cluster.run("status")
    kinds = {problem["kind"] for problem in status.get("problems", [])}
    return "error" not in status and not kinds & STORE_PROBLEMS and cluster.is_whole()


def cast(cluster, operator):
    """The nodes that each name of a case stands for."""
    status, nodes = cluster.run("status"), cluster.nodes
    holders = [nodes.get(each.split()[-1]) for each in status.get("holders", [])]
    first = until(cluster.etcd_leaders, 60) if cluster.role("etcd") else []
    groups = {
        "loader": sorted(cluster.role("loader"), key=lambda n: n.name != status.get("loader")),
        "etcd": sorted(cluster.role("etcd"), key=lambda node: node not in first),
        "holder": operator.rng.sample(holders := list(filter(None, holders)), len(holders)),
        "spare": [node for node in cluster.role("agent", "gateway") if node not in holders],
        "stage": [nodes[each["host"]] for each in operator.stages()],
    }
    named = {name: [node] for name, node in nodes.items()}
    named |= {f"{k}{n}": [node] for k, group in groups.items() for n, node in enumerate(group)}
    store = cluster.role("postgres") or groups["loader"]
    return named | groups | {"store": store, "all": list(nodes.values())}


class Case:
    def __init__(self, cluster, operator, text):
        self.cluster, self.operator, self.text = cluster, operator, text
        self.named, self.faults, self.exports = cast(cluster, operator), [], []
        self.backup_at = 0
        self.live = {each["generation"] for each in operator.stages()}

    def _nodes(self, names):
        nodes = [node for name in names.split("+") if name for node in self.named[name]]
        return list({node.name: node for node in nodes}.values())

    def play(self):
        """Afterwards a load must be saved and the store become sound, with no operator's help."""
        self.cluster.note("case", case=self.text)
        for how, names in (step.partition(":")[::2] for step in self.text.split(",")):
            if how[0].isdigit():
                time.sleep(float(how))
            elif how == "heal":
                self.heal(names)
            elif step := getattr(self, f"{how.replace('-', '_')}_step", None):
                step(*self._nodes(names))
            else:
                nodes, others = map(self._nodes, names.partition("/")[::2])
                self.faults.append((how, stack := ExitStack()))
                stack.enter_context(self.cluster.failing(how, *nodes, others=others))
        self.heal()
        began = time.time()
        if "unload" in self.text:  # The next load would hide a generation that had come back.
            self.whole_step()
        is_back = self.save_step() and self.whole_step()
        print(self.text, f"{time.time() - began:.1f} s" if is_back else "FAILED", flush=True)
        for thread in self.exports:
            thread.join()
        if is_back and "error" not in self.operator.wait():
            accept_gaps(self.cluster, self.cluster.run("usage"), "lost power")
        return is_back

    def heal(self, only=""):
        for how, stack in reversed(self.faults):
            if only in ("", how):
                stack.close()

    def _expect(self, that, held):
        return self.cluster.expect(that, held, case=self.text)

    def whole_step(self):
        return self._expect("the store came back", until(lambda: is_sound(self.cluster), 120))

    def save_step(self):
        def saves():
            return "error" not in self.operator.load("save", "--no-wait", timeout=90)

        return self._expect("a load is saved with no operator's help", until(saves, 60))

    def try_step(self):
        """A load that the store may be unable to confirm."""
        self.operator.load("try", "--no-wait", timeout=4)

    def attempt_step(self):
        """A load that may be unable to complete."""
        self.operator.load("attempt", "--keep-hosts", timeout=25)

    def unload_step(self):
        """Also of what was live as the case began, which a loader with no log may not show."""
        self.operator.unload(*self.live)

    def export_step(self):
        period = ["--since", int(time.time()) - 3600, "--until", int(time.time())]
        words = ["usage", "--by", "tenant,generation", *period]
        # A report waits for a minute for a node whose disk is frozen, and the case does not.
        run = partial(self.cluster.run, *words, kind="extra export")
        self.exports.append(thread := threading.Thread(target=run))
        thread.start()
        thread.join(10)

    def takeover_step(self):
        gone = self.named["stage0"][0].name

        def has_moved():
            stages = self.operator.stages()
            return stages and all(s["state"] == "ready" and s["host"] != gone for s in stages)

        began, moved = time.time(), until(has_moved, 40)
        print(f"a takeover took {time.time() - began:.1f} s", flush=True)
        self._expect("a takeover waits for no holder", moved)

    def copy_step(self, *nodes):
        for node in nodes:
            self.cluster.copy_disk(node)

    def old_disk_step(self, *nodes):
        for node in nodes:
            self.cluster.change_disk(node, "old")

    def empty_disk_step(self, *nodes):
        for node in nodes:
            self.cluster.change_disk(node, "wipe")

    def damaged_disk_step(self, *nodes):
        for path in [path for node in nodes for path in Path(node.state_dir).rglob("*.sqlite*")]:
            with path.open("r+b") as file:
                for offset in range(self.operator.rng.randrange(9000), path.stat().st_size, 9000):
                    os.pwrite(file.fileno(), b"?", offset)

    def without_step(self, node):
        other = next(each for each in self.cluster.role("etcd") if each is not node)
        folder, lost = f"c/store/{other.address.partition(':')[0]}", node.address.partition(":")[0]
        with self.cluster.network.on(other.machine):
            result = self.cluster.run("store", "start", folder, "--without", lost)
        self._expect("two members start without the third", "error" not in result)

    def start_step(self, *nodes):
        """Ahead of the other nodes that are down."""
        for node in nodes:
            self.cluster.start(node)

    def rotate_step(self):
        rotate(self.cluster, self.operator.rng)

    def forget_step(self, *nodes):
        for node in nodes:
            result = self.cluster.run("forget", node.role, node.name, "--timeout", 30)
            self._expect("a destroyed node is forgotten", "error" not in result)

    def backup_step(self):
        shutil.rmtree("backup", ignore_errors=True)
        self.backup_at = time.time()
        self._expect("a backup is made", "error" not in self.cluster.run("backup", "backup"))

    def restore_step(self):
        folder = Path(self.named["loader0"][0].state_dir)
        for file in folder.glob("*.sqlite*"):
            file.unlink()
        shutil.copytree("backup", folder, dirs_exist_ok=True)

    def recover_step(self):
        cluster, operator = self.cluster, self.operator
        count = len(cluster.role("agent", "gateway"))
        until(lambda: len(cluster.run("status").get("nodes", [])) >= count, 30)
        time.sleep(5)
        # A backup has all that came before it, and the loaders on etcd have everything.
        cluster.note("gave up", kept=time.time() + 1 if cluster.role("etcd") else self.backup_at)
        if "error" in (result := cluster.run("recover", "--yes", "--timeout", 90)):
            plan = operator.plan(operator.weights)
            result = operator.run("recover", "--plan", plan, weights=operator.weights, kind="save")
        self._expect("the cluster is recovered", "error" not in result)
        cluster.run("history")
        time.sleep(10)
        accept_gaps(cluster, cluster.run("usage"), "lost power")
        accept_gaps(cluster, cluster.run("usage"), "the store was lost")

    def stop_step(self, how="stop"):
        """Interrupts `ringserve up`. `crash` kills it, and `blackout` kills its nodes too."""
        self.down_at = time.time()
        self.cluster.down(how)

    def crash_step(self):
        self.stop_step("crash")

    def blackout_step(self):
        self.stop_step("blackout")

    def up_step(self):
        assert self._expect("the cluster is resumed", self.cluster.up(*self.cluster.options))
        self.cluster.note("fault", how="kill", nodes=list(self.cluster.nodes), began=self.down_at)


def rotate(cluster, rng):
    """One step, which reaches the nodes one by one."""
    store = ["--store-folder", "c/store"] if cluster.role("etcd") else []
    cluster.must("credentials", "rotate", *store)
    nodes = cluster.role("agent", "gateway")
    for node in rng.sample(nodes, len(nodes)):
        cluster.give_credentials(node)
    time.sleep(20 if store else 2)


def draw_case(cluster, rng):
    """Faults that overlap at random moments, with at most one machine's disks old or empty."""
    names = ["loader0", "loader0", "store", "holder0", "holder1", "holder", "spare0"]
    if cluster.role("etcd"):
        names = ["loader0", "loader0", "loader1", "etcd0", "etcd0", "etcd1", "etcd2"]
    elif len(cluster.role("agent", "gateway")) < 4:
        names = ["loader0", "store", "holder0", "holder"]
    victim = rng.choice([name for name in names if name != "holder"])
    steps = [f"copy:{victim}", "save"]
    for name in rng.sample(sorted(set(names)), rng.randint(1, 2)):
        how = rng.choice(["pause", "cut", "mute", "deaf", "kill", "full"])
        steps += [f"{how}:{name}", rng.choice(["0.1", "1", "1.3", "3", "try", "try", "export"])]
    struck = rng.choice([victim, f"{victim}+loader0", "all"])
    steps += [f"power:{struck}", f"{rng.choice(['old', 'old', 'empty'])}-disk:{victim}"]
    steps += [f"start:{victim}+loader0", rng.choice(["0.5", "2", "5", "try"])]
    return ",".join(steps)
