"""Split replay: rebuild a lost host's 16 layers from kept rows, on three hosts' devices at once.

    python journal/experiments/split_replay.py GBIT [SEED]

This is the rebuild's data path alone, on real processes and shaped hosts, with the product's slices
and encrypted links. The lost host's predecessor has the rows that it had sent. It, the standby and
the successor each have two devices, and take the layers that `SPLITS` gives them. Sessions go
shortest first. Once a second, each device also runs a decode step for the sessions that are back.
Noticing the loss, copying weights and serving on the uneven ring afterwards are not here.
"""

import itertools
import mmap
import multiprocessing
import os
import socket
import sys
import tempfile
import threading
import time
from pathlib import Path
from random import Random

import numpy as np
from ringserve.answer import Options
from ringserve.bench.traffic import ChatTraffic, count_tokens
from ringserve.net.cipher import Decryptor, Encryptor
from ringserve.net.records import MAX_RECORD_BYTES, ROWS, Record
from ringserve.net.wire import Receiver, Writer
from xxhash import xxh3_64_intdigest

from ringserve.backends.reference import sequence_table
from ringserve.backends.stand_in.layers import run_layers
from ringserve.backends.stand_in.weights import ROW_BYTES, read_tensors, tensor_names, write_model
from ringserve.proof.machines import Network
from ringserve.rows import blocks_for

SPLITS = {"standby alone": (0, 0, 8, 8, 0, 0), "split 5/6/5": (3, 2, 3, 3, 2, 3)}
STEP_ROWS, BUFFERS, LAYER_S, ROW_S, GAP_S = 1024, 8, 1e-3, 5e-6, 0.125
STEP_BYTES = STEP_ROWS * ROW_BYTES
fork = multiprocessing.get_context("fork")


def live_lengths(seed, at=120):
    """The rows of the sessions that run at one instant, at 3,000 tokens/s."""
    traffic, lengths, systems = ChatTraffic(seed), [], {}
    for number, now in enumerate(itertools.takewhile(lambda t: t < at, traffic.arrivals(3000))):
        conversation, rows = traffic.conversation(number), 0
        for turn in conversation.turns:
            now, rows = now + turn.pause_s, rows + count_tokens([{"content": turn.user}])
            if now <= at < now + turn.answer_tokens * GAP_S:
                lengths.append(rows + round((at - now) / GAP_S))
                systems[conversation.topic] = count_tokens([{"content": conversation.system}])
            now, rows = now + turn.answer_tokens * GAP_S, rows + turn.answer_tokens
    return list(systems.values()), sorted(lengths)


class Host:
    """Buffers that its processes share, and a queue of steps in front of each process."""

    def __init__(self):
        self.memory = memoryview(mmap.mmap(-1, BUFFERS * STEP_BYTES))
        np.frombuffer(self.memory, np.uint8)[:] = 0
        self.free = fork.Semaphore(BUFFERS)
        self.queues = [fork.SimpleQueue() for _ in range(3)]

    def buffer(self, step):
        return self.memory[step % BUFFERS * STEP_BYTES :][:STEP_BYTES]

    def rows(self, step):
        return np.frombuffer(self.buffer(step), np.uint8).reshape(STEP_ROWS, ROW_BYTES)

    def destination(self, kind, ticket, size):
        if not ticket % STEP_BYTES:
            self.free.acquire()
        return self.buffer(ticket // STEP_BYTES)[ticket % STEP_BYTES :][:size]

    def received(self, record):
        step, left = divmod(record.ticket + len(record.body), STEP_BYTES)
        if not left:
            self.queues[0].put(step - 1)

    def close(self):
        pass


def device(host, index, weights, own_layers, tables, ends):
    memory = np.zeros((blocks_for(int(tables["slot"].max()) + 1), len(weights)), np.uint32)
    decoded_at = time.monotonic()
    while True:
        step = host.queues[index].get()
        started = time.monotonic()
        cost_s = len(weights) * (LAYER_S + STEP_ROWS * ROW_S)
        if started > decoded_at + 1:
            decoded_at, back = started, np.searchsorted(ends, step * STEP_ROWS)
            cost_s += (own_layers + len(weights)) * (LAYER_S + back * ROW_S)
        if len(weights):
            run_layers(tables[step], host.rows(step), None, weights, memory)
        time.sleep(max(0, started + cost_s - time.monotonic()))
        host.queues[index + 1].put(step)


def send(host, sockets, secret):
    writer = Writer(sockets, Encryptor(secret, "dialler"))
    while True:
        step = host.queues[2].get()
        for at in range(0, STEP_BYTES, MAX_RECORD_BYTES):
            body = host.buffer(step)[at : at + MAX_RECORD_BYTES]
            writer.write(Record(ROWS, False, step * STEP_BYTES + at, body))
        host.free.release()


def receive(host, sockets, secret):
    Receiver(sockets, Decryptor(secret, "dialler"), host, print).start()
    threading.Event().wait()


def rebuild(network, addresses, split, weights, kept, tables, ends):
    """Return when each step was through, and a digest of its rows."""
    hosts, jobs, bounds = [Host() for _ in addresses], [], [0, *itertools.accumulate(split)]
    for at, (first, end) in enumerate(itertools.pairwise(bounds)):
        own_layers = 0 if at // 2 == 1 else 8
        jobs.append((device, hosts[at // 2], at % 2, weights[first:end], own_layers, tables, ends))
    for at in (0, 1):
        with network.on(str(at + 1)):
            listener = socket.create_server((addresses[at + 1], 0))
        with network.on(str(at)):
            ours = [socket.create_connection(listener.getsockname()) for _ in range(4)]
        theirs, secret = [listener.accept()[0] for _ in ours], os.urandom(32)
        jobs += (send, hosts[at], ours, secret), (receive, hosts[at + 1], theirs, secret)
    processes = [fork.Process(target=job[0], args=job[1:], daemon=True) for job in jobs]
    for process in processes:
        process.start()

    def feed():
        for step, rows in enumerate(kept):
            hosts[0].free.acquire()
            hosts[0].rows(step)[:] = rows
            hosts[0].queues[0].put(step)

    began, times, digests = time.monotonic(), [], []
    threading.Thread(target=feed).start()
    for _ in kept:
        digests.append(xxh3_64_intdigest(hosts[2].buffer(hosts[2].queues[2].get())))
        times.append(time.monotonic() - began)
        hosts[2].free.release()
    for process in processes:
        process.kill()
    return np.array(times), digests


def main(gbit, seed):
    systems, lengths = live_lengths(seed)
    lengths[-1] += -sum(systems + lengths) % STEP_ROWS
    blocks = itertools.count()
    tables = np.concatenate(
        [
            sequence_table([0] * rows, Options(1), [*itertools.islice(blocks, blocks_for(rows))])
            for rows in systems + lengths
        ]
    ).reshape(-1, STEP_ROWS)
    ends = np.cumsum(systems + lengths)[len(systems) :]
    with tempfile.TemporaryDirectory() as folder:
        write_model(Path(folder), 17, seed)
        weights = read_tensors(Path(folder), tensor_names(range(1, 17)))
    sent = np.frombuffer(Random(seed).randbytes(STEP_BYTES), np.uint8).reshape(STEP_ROWS, -1)
    kept = np.frombuffer(mmap.mmap(-1, tables.size * ROW_BYTES), np.uint8)
    kept = kept.reshape(len(tables), STEP_ROWS, ROW_BYTES)
    for what in ("into new pages", "into used pages"):
        began = time.monotonic()
        kept[:] = sent
        print(f"keeping a row {what}: {(time.monotonic() - began) / tables.size * 1e6:.1f} us")
    memory, expected = np.zeros((next(blocks), 16), np.uint32), []
    for table in tables:
        run_layers(table, rows := sent.copy(), None, weights, memory)
        expected.append(xxh3_64_intdigest(rows))
    network = Network()
    addresses = [network.add(str(at)) for at in range(3)]
    for at in range(3):
        network.shape(str(at), gbit * 1e9)
    for name, split in SPLITS.items():
        times, digests = rebuild(network, addresses, split, weights, kept, tables, ends)
        assert digests == expected, "the rebuilt rows are wrong"
        median, p99 = np.percentile(times[(ends - 1) // STEP_ROWS], [50, 99])
        print(
            f"{gbit:g} Gbit/s, {name}: {tables.size:,} rows ({kept.nbytes / 1e9:.1f} GB) of "
            f"{len(ends)} sessions are back after a median of {median:.1f} s, p99 {p99:.1f} s"
        )


main(float(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1)
