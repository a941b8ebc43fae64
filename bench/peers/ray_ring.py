"""Peer 1: one Ray actor for each stage, joined by a Compiled Graph or by plain actor calls."""

import ctypes
import os
from collections import deque
from pathlib import Path
from typing import Any

# Ray reads these on import. The README says what each is for.
os.environ.update(
    RAY_USAGE_STATS_ENABLED="0",
    RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0",
    RAY_enable_metrics_collection="0",
    RAY_task_events_report_interval_ms="0",
    RAY_worker_num_grpc_internal_threads="1",
    PYTHONPATH=str(Path(__file__).resolve().parent),
)

import numpy as np
import ray
from hosts import Hosts
from ray.cluster_utils import Cluster
from ray.dag import InputNode
from ray.exceptions import RayActorError
from stand_in import Lanes, Plan, Stage, frame_lanes, new_buffer

TIMEOUT_S = 30
SMALL_FRAME_BYTES = 100_000


def pack(frame: Lanes) -> bytes | Lanes:
    """Ray passes bytes without pickling them, and arrays without a copy on the reader's side."""
    return frame.tobytes() if frame.nbytes < SMALL_FRAME_BYTES else frame


def unpack(message: bytes | Lanes) -> Lanes:
    return np.frombuffer(message, np.uint32) if isinstance(message, bytes) else message


class StageActor:
    def __init__(self, plan: Plan, index: int) -> None:
        self.stage, self.buffer = Stage(plan, index), new_buffer(plan.budget)

    def run(self, message: bytes | Lanes) -> bytes | Lanes:
        frame = unpack(message)
        if isinstance(message, bytes) or self.stage.is_first:
            self.buffer[: len(frame)] = frame
            return pack(self.stage.run(self.buffer))
        # Ray marks its shared memory read-only. This stage is the frame's only reader, so it
        # writes there all the same, which spares the peer a copy of every row.
        writable = (ctypes.c_uint32 * len(frame)).from_address(frame.ctypes.data)
        return pack(frame[: len(self.stage.run(np.frombuffer(writable, np.uint32)))])

    def pid(self) -> int:
        return os.getpid()


class RayRing:
    def __init__(self, plan: Plan, hosts: Hosts, compiled: bool) -> None:
        self.plan = plan
        self.hosts = hosts
        self.compiled = compiled
        # Without this file in the home folder Ray probes the clouds' metadata addresses,
        # even when usage statistics are off.
        os.environ["HOME"] = os.environ["RAY_TMPDIR"] = str(plan.folder)
        (plan.folder / "ray_bootstrap_config.yaml").write_text("{}")
        nodes = Cluster(shutdown_at_exit=False)
        for number, address in enumerate(hosts.addresses):
            with hosts.on(number):
                nodes.add_node(
                    wait=False,
                    node_ip_address=address,
                    num_cpus=plan.stages // len(hosts.addresses),
                    num_gpus=0,
                    resources={"TPU": 0, f"host{number}": plan.stages},
                    include_dashboard=False,
                    object_store_memory=8 * 2**30 // len(hosts.addresses),
                )
        hosts.move_to(0)
        ray.init(nodes.address, log_to_driver=False, _node_ip_address=hosts.addresses[0])
        self.nodes = nodes
        self.actors = [self._spawn(index) for index in range(plan.stages)]
        self._connect()

    def _spawn(self, index: int) -> Any:
        actor: Any = ray.remote(StageActor)
        place = {f"host{self.hosts.of_stage(index)}": 1}
        return actor.options(num_cpus=0, resources=place, enable_task_events=False).remote(
            self.plan, index
        )

    def _connect(self) -> None:
        self.in_flight: deque[Any] = deque()
        self.stage_pids: list[int] = ray.get(
            [actor.pid.remote() for actor in self.actors], timeout=4 * TIMEOUT_S
        )
        if self.compiled:
            with InputNode() as node:
                for actor in self.actors:
                    node = actor.run.bind(node)
            self.graph = node.experimental_compile(
                _buffer_size_bytes=4 * frame_lanes(self.plan.budget) + 4096,
                _max_inflight_executions=self.plan.in_flight,
            )

    def submit(self, frame: Lanes) -> None:
        message = pack(frame)
        if self.compiled:
            message = self.graph.execute(message)
        else:
            for actor in self.actors:
                message = actor.run.remote(message)
        self.in_flight.append(message)

    def collect(self) -> list[int]:
        frame: list[int] = unpack(ray.get(self.in_flight.popleft(), timeout=TIMEOUT_S)).tolist()
        return frame

    def pids(self) -> list[int]:
        return self.stage_pids

    def recover(self) -> None:
        """Replace the dead actor. A graph needs all replaced: its survivors hang in teardown."""
        if self.compiled:
            self._stop()
        for index, actor in enumerate(self.actors):
            try:
                ray.get(actor.pid.remote(), timeout=TIMEOUT_S)
            except RayActorError:
                self.actors[index] = self._spawn(index)
        self._connect()

    def _stop(self) -> None:
        for actor in self.actors:
            ray.kill(actor)
        if self.compiled:
            self.graph.teardown()
