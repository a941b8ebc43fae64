"""Prometheus metrics for the loader, and for the agents and stages that report to it."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from ringserve import __version__
from ringserve.protocol.operator import LoadRow, NodeRow, RingRow, StageRow, Status
from ringserve.system.metrics import Gauges, Metric, family, page

T = TypeVar("T")
Labels = tuple[str, ...]
Readings = dict[str, tuple[str, Callable[[T], float]]]


def _failed(stage: StageRow) -> bool:
    """Also while it tries again, or each try would restart an alert's wait."""
    return stage.state in ("failed", "hung") or (stage.state == "starting" and bool(stage.error))


def _staged(ring: RingRow) -> int:
    return sum(ready == total for ready, total in ring.staged.values())


LOAD: Readings[LoadRow] = {
    "serving": ("1 while the generation serves.", lambda load: load.state == "serving"),
    "placing": ("1 while it is being placed.", lambda load: load.state == "placing"),
    "draining": ("1 while it finishes its answers.", lambda load: load.state == "draining"),
    "held": ("1 while it is held as a canary.", lambda load: load.share is not None),
    "saved_time_seconds": ("When it was journaled.", lambda load: load.saved_at),
}
RING: Readings[RingRow] = {
    "serving": ("1 from its first probe until it drains.", lambda ring: ring.state == "serving"),
    "healthy": ("1 while the ring can answer.", lambda ring: ring.healthy),
    "drained": ("1 while it is out for maintenance.", lambda ring: ring.drained),
    "sessions_running": ("Sessions that are running.", lambda ring: ring.running),
    "sessions_waiting": ("Sessions that have not started.", lambda ring: ring.waiting),
    "flex_running": ("Flex sessions that hold cache.", lambda ring: ring.flex_running),
    "flex_waiting": ("Flex sessions that hold none.", lambda ring: ring.flex_waiting),
    "wait_seconds": ("How long a new prompt would wait.", lambda ring: ring.wait_s),
    "token_gap_seconds": ("The recent gap between tokens.", lambda ring: ring.lap_s),
    "cache_used_ratio": ("The cache that is held or reserved.", lambda ring: ring.cache_used),
    "host_cache_rows": ("Cached rows in host memory.", lambda ring: ring.host_cache.rows),
    "host_cache_room_rows": ("The most for which there is room.", lambda r: r.host_cache.room_rows),
    "host_cache_spilled_rows": ("Copied there so far.", lambda ring: ring.host_cache.spilled_rows),
    "host_cache_fetched_rows": ("Copied back so far.", lambda ring: ring.host_cache.fetched_rows),
    "host_cache_failed_rows": ("Lost or damaged so far.", lambda ring: ring.host_cache.failed_rows),
    "tokens_per_second": ("The recent rate of answer tokens.", lambda ring: ring.tokens_per_s),
    "capacity_used_ratio": ("1 is where latency aims begin to fail.", lambda r: r.capacity_used),
    "placement": ("How many times its stages have moved.", lambda ring: ring.placement),
    "standbys": ("Standby hosts that are not in use.", lambda ring: len(ring.standby)),
    "standbys_staged": ("Those of them that hold all its weights.", _staged),
    "mirrored_ratio": ("The running cache that the standby holds.", lambda ring: ring.mirrored),
    "recovering": ("1 while it moves or replays.", lambda ring: ring.activity is not None),
}
STAGE: Readings[StageRow] = {
    "ready": ("1 while it has its weights and a lease.", lambda stage: stage.state == "ready"),
    "failed": ("1 if it hangs, or has not started since it failed.", _failed),
    "slow": ("1 while it is what slows its ring.", lambda stage: stage.slow),
    "busy_ratio": ("The recent share of time spent on batches.", lambda stage: stage.busy),
    "queued_rows": ("Rows that wait for the stage.", lambda stage: stage.queued_rows),
}
NODE: Readings[NodeRow] = {
    "connected": ("1 while the loader hears from the node.", lambda node: node.connected),
    "drained": ("1 while it is out for maintenance.", lambda node: node.drained or node.may_be_off),
    "device_bytes": ("What its fullest device holds.", lambda node: node.device_bytes),
    "host_bytes": ("Staged weights, mirrors and host caches.", lambda node: node.host_bytes),
}


def render(status: Status | None) -> bytes:
    """A loader that does not lead has no status, and reports only on itself."""
    leading = _gauge("loader_leading", "1 for the loader that leads.", (), {(): bool(status)})
    info = _gauge("loader_info", "The loader's version.", ("version",), {(__version__,): 1})
    return page([leading, info, *(_cluster(status) if status else ())])


def _cluster(status: Status) -> Iterator[Metric]:
    yield _gauge("loader_term", "Rises with each change of leader.", (), {(): status.term})
    kinds = Counter((problem.kind,) for problem in status.problems)
    yield _gauge("problems", "The problems that `status` lists.", ("kind",), kinds)
    notes = {(note.kind,): 1.0 for note in status.notes}
    yield _gauge("notes", "The notes that `status` shows.", ("kind",), notes)
    hosts = {(each.kind, each.subject): 1.0 for each in status.problems if each.subject}
    yield _gauge("problem_hosts", "The hosts that cause problems.", ("kind", "host"), hosts)
    live = [load for load in status.loads if load.state not in ("retired", "failed")]
    loads = {(load.generation, load.name): load for load in live}
    yield from _gauges("load", LOAD, ("generation", "model_name"), loads)
    rings = {(ring.generation, ring.ring): ring for ring in status.rings}
    yield from _gauges("ring", RING, ("generation", "ring"), rings)
    limits = {(*key, ring.bottleneck): 1.0 for key, ring in rings.items() if ring.bottleneck}
    names = "generation", "ring", "resource"
    yield _gauge("ring_bottleneck", "The resource that is most in use.", names, limits)
    stages = {(s.generation, s.ring, s.index, s.host): s for s in status.stages}
    yield from _gauges("stage", STAGE, ("generation", "ring", "stage", "host"), stages)
    nodes = {(node.role, node.name): node for node in status.nodes}
    yield from _gauges("node", NODE, ("role", "node"), nodes)
    versions = [(node.role, node.name, node.version) for node in status.nodes if node.connected]
    labels = "role", "node", "version"
    yield _gauge("node_info", "The node's version.", labels, dict.fromkeys(versions, 1))


def _gauges(name: str, gauges: Readings[T], by: Labels, rows: dict[Any, T]) -> Iterator[Metric]:
    for ending, (text, read) in gauges.items():
        yield _gauge(f"{name}_{ending}", text, by, {key: read(row) for key, row in rows.items()})


def _gauge(name: str, text: str, by: Labels, values: dict[Any, Any]) -> Metric:
    return family(Gauges, f"ringserve_{name}", text, by, values)
