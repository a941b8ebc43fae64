"""What `ringserve status` says during a run. Older installations lack some of its fields."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from ringserve.proof.history import now
from ringserve.proof.local import LocalCluster

EAGER_S = 15
"""After a fault, `status` is polled without a pause for this long, or until it names the host."""
PERIOD_S = 2
RELOAD_PERIOD_S = 5
"""Each poll starts a process, which competes with the ring under test."""


class Watcher:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._lock = threading.Lock()
        self._latest: dict[str, Any] = {}
        self._problems: dict[tuple[str, str], dict[str, Any]] = {}
        self._most_bytes: dict[str, int] = {}
        self.preparing_at = 0.0
        """When a load was last seen to fetch or stage its weights."""

    def look(self) -> dict[str, Any]:
        asked_at = now()
        status = self._cluster.status()
        with self._lock:
            self._latest = status or self._latest
            phases = {(each.get("progress") or {}).get("phase") for each in status.get("loads", ())}
            if phases & {"fetching", "staging"}:
                self.preparing_at = asked_at
            for node in status.get("nodes", ()):
                for name in {"device_bytes", "host_bytes"} & node.keys():
                    self._most_bytes[name] = max(self._most_bytes.get(name, 0), node[name])
        return status

    def standbys_staged(self) -> bool:
        staged = (ring.get("staged", {}).values() for ring in self.look().get("rings", ()))
        return all(ready == total for standbys in staged for ready, total in standbys)

    @contextmanager
    def following(self, victim: str) -> Iterator[None]:
        """Note when each problem first shows, from now on."""
        stop = threading.Event()
        thread = threading.Thread(target=self._follow, args=(victim, now(), stop), daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def _follow(self, victim: str, since: float, stop: threading.Event) -> None:
        while not stop.is_set():
            for problem in self.look().get("problems", ()):
                seen = problem | {"after_s": now() - since}
                self._problems.setdefault((problem["kind"], problem["subject"]), seen)
            if now() > since + EAGER_S or self.named_after_s(victim):
                stop.wait(PERIOD_S)

    def named_after_s(self, host: str) -> float | None:
        times = (each["after_s"] for each in self._problems.values() if each["subject"] == host)
        return min(times, default=None)

    def figures(self) -> dict[str, Any]:
        self.look()
        return {
            "problems": list(self._problems.values()),
            "moves": sum(ring.get("placement", 0) for ring in self._latest.get("rings", ())),
            "counted_gb": {
                name.removesuffix("_bytes"): most / 1e9
                for name, most in sorted(self._most_bytes.items())
            },
        }
