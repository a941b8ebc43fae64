"""Faults of the log's disks and copy holders. `store` states which may happen together."""

import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from ringserve.log.holders import LOADER
from ringserve.proof.history import Fault
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.copies import EMPTY
from ringserve.proof.simulator.faults import LOST_HOST, LOST_LOG, Faults, Inject, Injected
from ringserve.proof.simulator.store import image_of

ALONE_S = 14
"""Long enough for a takeover, or for a new loader and an unload."""
BLACKOUT = "site's power lost"


class LogFaults(Faults):
    def __init__(self, cluster: Cluster, *, only_resets: bool) -> None:
        super().__init__(cluster, only_resets=only_resets)
        self._store = cluster.store
        kinds: dict[str, Inject] = {
            "old disk of the loader": partial(self._lose_loaders_disk, is_old=True),
            "empty disk of the loader": partial(self._lose_loaders_disk, is_old=False),
            "old disk of a holder": lambda: self._lose_copy(*self._holders(1), is_old=True),
            "empty disk of a holder": lambda: self._lose_copy(*self._holders(1)),
            "stalled disk of a holder": self._stall_copy,
            "full disk of a holder": self._fill_copy,
            "most holders away": partial(self._lose_holders, self._kill_node),
            "most holders destroyed": partial(self._lose_holders, self._lose_copy),
            "forget of a cut-off gateway": self._forget_gateway,
            BLACKOUT: self._cut_power,
        }
        self._all_kinds |= kinds | {
            LOST_LOG: self._lose_log,
            "takeover with no holders": self._take_over_alone,
            "unload with no holders": self._unload_alone,
            "commit with no holders": self._commit_alone,
            "load beside an island": self._load_beside_island,
        }
        if not only_resets:
            self._kinds += self._random.sample(list(kinds), self._random.randint(0, 6))
            self._kinds += [LOST_LOG] * self._may_lose_log * self._random.randint(1, 4)

    def _holders(self, count: int) -> list[str]:
        nodes = sorted(self._store.machines.keys() - {LOADER})
        self._random.shuffle(nodes)
        return sorted(nodes, key=lambda name: name not in self._store.holders.named)[:count]

    def _kill_node(self, holder: str) -> Injected:
        role, name = holder.split()
        return self._switch_off(name) if role == "agent" else self._kill_gateway(name, keeps=1)

    def _switch_off(self, host: str) -> Injected:
        agent = self._cluster.agents[host]
        if not agent.alive:
            return None
        agent.kill(silently=True)
        self._cluster.books.lose_records(agent.machine)
        return self._down(agent)

    def _lose_copy(self, holder: str, *, is_old: bool = False) -> Injected:
        if injected := self._kill_node(holder):
            self._hurt_copy(holder, is_old=is_old)
        return injected

    def _empty_copy(self, holder: str) -> Injected:
        """An empty copy has no vote, so it may come together with the loader's old disk."""
        if injected := self._kill_node(holder):
            self._world.reached["old disk of the loader beside an empty holder"] += 1
            self._store.hurt(holder, EMPTY)
        return injected

    def _stall_copy(self) -> Injected:
        return "stage", "", self._freeze([self._store.copy_of(*self._holders(1))])

    def _fill_copy(self) -> Injected:
        copy = self._store.copy_of(*self._holders(1))
        copy.is_full = True
        return "stage", "", partial(setattr, copy, "is_full", False)

    def _lose_holders(self, lose: Callable[[str], Injected]) -> None:
        """Lose two of the three holders. Often also restart the loader, or unload a generation."""
        for holder in self._holders(2):
            self._strike(LOST_HOST, partial(lose, holder))
        if self._world.chance(0.5):
            self._strike("kill of a loader", partial(self._kill_loader, self._store.turn.holder))
        if self._world.chance(0.5):
            self._cluster.operator.later(self._random.uniform(0, 5), self._cluster.operator.unload)

    def _take_over_alone(self) -> Injected:
        """Require a takeover while every holder stalls. The run must have no other fault."""
        cluster = self._cluster
        host = self._random.choice(list(self._site.stages)).host
        self._strike(LOST_HOST, partial(self._switch_off, host))
        wake = self._freeze([self._store.copy_of(holder) for holder in self._holders(3)])

        def judge() -> None:
            rings = status.rings if (status := cluster.status()) else ()
            is_whole = rings and all(ring.healthy for ring in rings)
            self._world.require(is_whole, f"the takeover from {host} has waited for holders")
            wake()

        self._world.after(ALONE_S, judge)
        return None

    def _unload_alone(self) -> Injected:
        operator = self._cluster.operator
        for holder in self._holders(2):
            self._strike(LOST_HOST, partial(self._kill_node, holder))
        if self._world.chance(0.5):
            self._cluster.loaders[leader := self._store.turn.holder].kill()
            self._start_loaders(leader)
        operator.unload()
        why = "an unload has waited for holders"
        self._world.after(ALONE_S, lambda: self._world.require(not operator.open, why))
        return None

    def _commit_alone(self) -> None:
        """Save a load on the loader's disk alone, and then put back an old copy of that disk."""
        for holder in self._holders(3):
            self._strike(LOST_HOST, partial(self._kill_node, holder))
        self._load()
        self._world.after(0.5, partial(self._strike, "old disk of the loader"))

    def _forget_gateway(self, hosts: tuple[str, ...] = ()) -> Injected:
        """Forget a gateway that is cut off with `hosts`, and so may still be serving."""
        cluster = self._cluster
        name = self._random.choice(list(cluster.gateways))
        island = [name, *(cluster.agents[host].machine for host in hosts)]
        others = [each for each in self._site.network.listeners if each not in island]
        heal = self._partition(island, others if hosts else self._site.loaders, hosts)
        cluster.operator.later(4, partial(cluster.forget, f"gateway {name}"))
        return "gateway", name, heal

    def _load_beside_island(self) -> None:
        """Only the end of the gateway's lease can make this load complete."""
        operator = self._cluster.operator
        old = operator.generations[max(operator.generations)]
        plan = operator.plan(old.name)
        ring = replace(plan.rings[0], standby=())
        rings = (ring.placed_on(operator.spares[:1] * len(ring.stages)),)
        hosts = tuple(host for host in self._cluster.agents if host not in operator.spares)
        for holder in sorted(self._store.holders.named - {LOADER}):
            operator.later(4.5, partial(self._cluster.forget, holder))
        self._strike(LOST_HOST, partial(self._forget_gateway, hosts))
        reload = replace(plan.reload, drain_s=0.2, dead_rings=0)
        operator.later(6, partial(operator.load, replace(plan, rings=rings, reload=reload)))

    def _cut_power(self) -> None:
        cluster = self._cluster
        self._world.reached["site without power"] += 1
        for kill in (
            *(partial(self._switch_off, name) for name in cluster.agents),
            *(partial(self._kill_gateway, name) for name in cluster.gateways),
            *(partial(self._kill_loader, name) for name in cluster.loaders),
        ):
            self._strike("node of a site without power", kill)
        self._store.memos.clear()

    def _lose_loaders_disk(self, *, is_old: bool) -> Injected:
        """Empty the loader's disk, or put back an old copy. Loaders that share it keep running."""
        cluster, store = self._cluster, self._store
        old = self._old_log[1][LOADER] if self._world.chance(0.8) else store.first_image
        machines = (each for each in self._site.limits.machines if each.gone_at == math.inf)
        has_former = any(each.address not in store.machines.values() for each in machines)
        if has_former or store.unsound() or store.forgets:
            return None
        store.hurt(LOADER, old if is_old else EMPTY)
        self._site.limits.loaders_disk_lost(is_blank=not is_old or old is store.first_image)
        if len(cluster.loaders) == 1:
            store.pending.clear()
        cluster.note_lost_retirements()
        is_on_nodes = LOADER not in store.holders.named  # Or no other disk need have a commit.
        if is_old and is_on_nodes and old is not store.first_image and self._world.seed % 2:
            self._strike(LOST_HOST, partial(self._empty_copy, *self._holders(1)))
        killed = self._kill_loader() if len(cluster.loaders) == 1 else None
        return killed or ("store", "store", lambda: None)

    def _lose_log(self) -> Injected:
        """Lose every copy of the log. Leave nothing, a backup, or an old snapshot of every disk."""
        cluster, store = self._cluster, self._store
        if not all(loader.alive for loader in cluster.loaders.values()):
            return None
        for loader in cluster.loaders.values():
            loader.kill()
        what = self._random.choices(["nothing", "a backup", "a snapshot"], [30, 35, 35])[0]
        self._world.reached[f"log lost, and {what} left"] += 1
        log, images = ((), {}) if what == "nothing" else self._old_log
        now, copied_at = self._world.now, self._copied_at * bool(log)
        store.is_backup = what == "a backup"
        store.pending.clear()
        store.lose(log, {LOADER: image_of(log)} if store.is_backup else images)
        store.key_losses.append(Fault(now, now, "lost-keys", "store", "store", copied_at))
        cluster.note_lost_retirements()
        self._old_log, self._copied_at = store.snapshot(), copied_at
        return "store", "store", partial(self._start_loaders, *cluster.loaders)
