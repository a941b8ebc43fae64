"""A validated plan, as the journal and the wire carry it."""

import math
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from ringserve.rows import BLOCK_ROWS

HOST_CACHES = 4
"""The default size of the host tier, in times `cache_rows`."""
MAX_HOST_CACHE_ROWS = 1 << 26


class Stage(Struct, frozen=True):
    host: str
    first_layer: int
    last_layer: int
    device: str = ""

    @property
    def layers(self) -> range:
        return range(self.first_layer, self.last_layer + 1)

    @property
    def layers_text(self) -> str:
        return f"{self.first_layer}-{self.last_layer}"


class Ring(Struct, frozen=True, dict=True, cache_hash=True):
    name: str
    stages: tuple[Stage, ...]
    standby: tuple[str, ...] = ()
    """The hosts that may take a lost host's stages, in order. One that is in use is passed over."""

    @property
    def head(self) -> str:
        return self.stages[0].host

    @cached_property
    def hosts(self) -> tuple[str, ...]:
        """Each host once, in the order that a heartbeat visits them."""
        return tuple(dict.fromkeys(stage.host for stage in self.stages))

    @cached_property
    def stage_hosts(self) -> tuple[str, ...]:
        return tuple(stage.host for stage in self.stages)

    def placed_on(self, hosts: Sequence[str]) -> "Ring":
        """The same layers and devices, with one of these hosts for each stage."""
        pairs = zip(self.stages, hosts, strict=True)
        return replace(self, stages=tuple(replace(stage, host=host) for stage, host in pairs))

    def substitutions(self, hosts: Sequence[str]) -> dict[str, str]:
        """Each host that would give up a stage in `placed_on(hosts)`, and the host that gets it."""
        return {old: new for old, new in zip(self.stage_hosts, hosts, strict=True) if old != new}

    def same_slices(self, other: "Ring") -> bool:
        """Whether the two rings' stages differ at most in their hosts."""
        same_count = len(self.stages) == len(other.stages)
        return same_count and self.placed_on(other.stage_hosts).stages == other.stages

    @property
    def second_recorder(self) -> str | None:
        """The host that results pass first, which keeps a second record of the last stage's rows.

        That is the head, unless the ring ends there. A ring on one host has none.
        """
        return next((host for host in self.hosts if host != self.stages[-1].host), None)


class Reload(Struct, frozen=True):
    strategy: Literal["overlap", "swap"] = "overlap"
    drain_s: float | None = None
    """A hard limit on a drain. With none, every answer that makes progress finishes."""
    place_s: float = 60
    """How long a ring may take to serve, on top of twice the model's expected load time."""
    rings_at_a_time: int = 0
    """How many rings move at once. 0 means all for overlap, and one for swap."""
    dead_rings: int = 0
    """How many rings the rollout may go on without. They are placed when their hosts return."""

    @property
    def drain_limit_s(self) -> float:
        return math.inf if self.drain_s is None else self.drain_s


class Limits(Struct, frozen=True):
    context_tokens: int = 32_768
    cache_rows: int = 1_500_000
    sessions: int = 4096
    """Sessions that one ring holds at once, running and waiting."""
    queue_s: float = 10
    """How long a tenant's queue may take to read. One prompt can wait up to `longest_wait_s`."""
    stall_s: float = 60
    """A request whose ring makes no progress for this long ends in an error."""
    first_token_s: float = 2
    """The scheduler's target for the first token, plus `first_token_row_ms` a prompt token."""
    first_token_row_ms: float = 0.25
    token_gap_ms: float = 200
    """The scheduler's target for the mean gap between tokens."""
    lease_s: float = 2
    hung_s: float = 30
    """A stage whose batch stays overdue for this long is restarted."""
    lost_s: float = 1
    """A host is suspected for at least this long before a standby takes its stages."""
    spare_after_s: float = 60
    """A host that was replaced becomes a standby once it has been sound this long. 0 is never."""
    mirror_rows: int = 590_000
    """The most rows of the ring's cache that its standby holds in host memory. 0 is no mirror."""
    host_cache_rows: int | None = None
    """The most rows of which each stage keeps copies in host memory. 0 is no such tier."""

    @property
    def token_gap_s(self) -> float:
        return self.token_gap_ms / 1000

    @property
    def longest_wait_s(self) -> float:
        """For a prompt to start on a running ring, whatever holds it up."""
        return max(self.stall_s, 5 * self.queue_s)

    @property
    def silence_s(self) -> float:
        """A running ring gives each session that it has taken a token within this time."""
        return 2 * self.longest_wait_s

    @property
    def tier_blocks(self) -> int:
        usual = min(HOST_CACHES * self.cache_rows, MAX_HOST_CACHE_ROWS)
        return (usual if self.host_cache_rows is None else self.host_cache_rows) // BLOCK_ROWS

    @property
    def mirrored_rows(self) -> int:
        """A mirror is never larger than the cache."""
        return min(self.mirror_rows, self.cache_rows)


class Plan(Struct, frozen=True):
    name: str
    model: str
    """The model folder's absolute path, or its URL with no credentials."""
    rings: tuple[Ring, ...]
    reload: Reload = Reload()
    limits: Limits = Limits()
    settings: dict[str, Any] = {}
    """The plan's table for the model's back end, which alone interprets it."""
    version: int = 1

    def lease_s(self, ring: Ring) -> float:
        """A lease must outlast a heartbeat's trip, so it grows with the ring's hosts."""
        return self.limits.lease_s + 0.02 * len(ring.hosts)


def model_folder(model: str, root: Path | None) -> Path:
    """Where a node with this model root finds the model, if an operator has put it there."""
    return root / Path(model).name if root else Path(model)
