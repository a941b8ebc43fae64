"""Peer 2: torch.distributed with gloo. Stage i is rank i, and the driver is the last rank."""

import multiprocessing
import os
import uuid
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from hosts import Hosts
from stand_in import HEAD, Lanes, Plan, Stage, new_buffer

os.environ.update(TORCH_GLOO_LAZY_INIT="1")
BUFFERS = 4  # two arriving, one being computed, one leaving


class Link:
    """A rank's place in the ring. gloo lets a short message land in a longer buffer, so that a
    frame needs no separate message for its size and its receive can be posted ahead of time."""

    def __init__(self, store: Path, rank: int, size: int) -> None:
        dist.init_process_group("gloo", store.as_uri(), timedelta(minutes=15), size, rank)
        self.group: Any = dist.group.WORLD
        self.before, self.after = (rank - 1) % size, (rank + 1) % size

    def send(self, frame: Lanes) -> dist.Work:
        work: dist.Work = self.group.send([torch.from_numpy(frame.view(np.int32))], self.after, 0)
        return work

    def receive(self, buffer: Lanes) -> tuple[Lanes, dist.Work]:
        return buffer, self.group.recv([torch.from_numpy(buffer.view(np.int32))], self.before, 0)


def serve(plan: Plan, index: int, store: Path) -> None:
    torch.set_num_threads(1)
    stage, link = Stage(plan, index), Link(store, index, plan.stages + 1)
    arriving = deque(link.receive(new_buffer(plan.budget)) for _ in range(BUFFERS))
    leaving: deque[tuple[Lanes, Future[dist.Work] | dist.Work]] = deque()
    # gloo copies into the socket in the calling thread. A second thread keeps that from holding up
    # the next batch, but with no compute delay its wake-ups cost a tenth of the speed.
    sender = ThreadPoolExecutor(1)
    while True:
        buffer, arrival = arriving.popleft()
        arrival.wait()
        frame = stage.run(buffer)
        leaving.append(
            (buffer, sender.submit(link.send, frame) if plan.batch_ms else link.send(frame))
        )
        if len(leaving) > 1:
            buffer, departure = leaving.popleft()
            (departure.result() if isinstance(departure, Future) else departure).wait()
            arriving.append(link.receive(buffer))


class GlooRing:
    def __init__(self, plan: Plan, hosts: Hosts) -> None:
        os.environ["GLOO_SOCKET_IFNAME"] = hosts.interface
        self.plan = plan
        self.hosts = hosts
        self._start()

    def _start(self) -> None:
        plan, store = self.plan, self.plan.folder / f"store-{uuid.uuid4().hex}"
        fork = multiprocessing.get_context("fork")
        self.processes = [
            fork.Process(target=serve, args=(plan, i, store), daemon=True)
            for i in range(plan.stages)
        ]
        for index, process in enumerate(self.processes):
            with self.hosts.on(self.hosts.of_stage(index)):
                process.start()
        self.hosts.move_to(0)
        self.link = Link(store, plan.stages, plan.stages + 1)
        self.in_flight: deque[tuple[dist.Work, Lanes, dist.Work]] = deque()

    def submit(self, frame: Lanes) -> None:
        departure = self.link.send(frame)
        self.in_flight.append(
            (departure, *self.link.receive(np.empty(HEAD + 2 * int(frame[0]), np.uint32)))
        )

    def collect(self) -> list[int]:
        departure, buffer, arrival = self.in_flight.popleft()
        arrival.wait()
        departure.wait()
        frame: list[int] = buffer[: HEAD + 2 * int(buffer[0])].tolist()
        return frame

    def pids(self) -> list[int]:
        return [process.pid for process in self.processes if process.pid]

    def recover(self) -> None:
        """A gloo group cannot replace a member, so every rank starts again."""
        self._stop()
        self._start()

    def _stop(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.join()
        del self.in_flight, self.link
        dist.destroy_process_group()
