"""Time one link between two shaped hosts: a decode batch alone, and beside endless prefill.

    python -m journal.experiments.link_priority GBIT [VARIANT ...] [--delay-ms MS] [--busy SHARE]

The real data planes run in two processes, with stand-ins for their cores. A variant changes one
thing: `bbr`, `cubic` or `reno`; `thread`; `no-window`; `no-hold`; `sockets=N`; `record=KIB`;
`queue=MS`. `--busy` keeps the sender's event loop in Python for that share of the time.
"""

import argparse
import logging
import multiprocessing
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil
from ringserve.agent.buffer import Buffer
from ringserve.net import joining, meter, records, tcp
from ringserve.stage import spawner

from ringserve.cli.agent import SWITCH_INTERVAL_S
from ringserve.proof.machines import Network
from ringserve.protocol.ring import LEAD_S, Batch, Lane
from tests.net.hop import RING, ROW_BYTES, Host, new_cluster

PERIOD_S = 0.2
SECONDS = 3


def vary(variant):
    name, _, value = variant.partition("=")
    if name in ("bbr", "cubic", "reno"):
        tcp.CONGESTION_CONTROLS = [name.encode()]
    elif name == "no-window":
        meter.QUEUE_S = 10
    elif name == "no-hold":
        records.PATIENCE_S = 0
    elif name == "sockets":
        joining.SOCKETS = int(value)
    elif name == "record":
        meter.MIN_RECORD_BYTES = meter.MAX_RECORD_BYTES = int(value) << 10
    elif name == "queue":
        meter.QUEUE_S = float(value) / 1000


def cpu_s():
    own = psutil.Process()
    return sum(sum(each.cpu_times()[:2]) for each in (own, *own.children(recursive=True)))


def receive(cluster, ip, pipe):
    """A decode batch's epoch carries the time at which its rows were released."""
    host, took, rows = Host(cluster, "h2", ip), [], [0]

    def whole(buffer, *_):
        rows[0] += buffer.batch.rows
        if buffer.batch.lane == Lane.DECODE:
            took.append(time.monotonic() - buffer.batch.epoch / 1e9)
        host.pool.free(buffer.index)

    host.batch_arrived = lambda peer, buffer, now: buffer.flag or whole(buffer)
    host.rows_arrived = whole
    pipe.send(host.address)
    while pipe.recv():
        pipe.send((took[:], rows[0], time.process_time()))
        took.clear()
        rows[0] = 0


def send(cluster, ip, pipe, args):
    forks = None if "thread" in args.variants else spawner.start()
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    host, filling = Host(cluster, "h1", ip, forks), [False]

    def put(lane, rows, flag=0, at=0.0):
        batch = Batch(RING, int(at * 1e9), lane, 0, rows)
        host.links.send("h2", Buffer(batch, host.pool.take(rows, lane), flag))

    def release(buffer):
        host.pool.free(buffer.index)
        if buffer.batch.lane == Lane.PREFILL and filling[0] and host.changes.empty():
            put(Lane.PREFILL, 256)

    def spin():
        end = time.monotonic() + 0.002 * args.busy
        while time.monotonic() < end:
            pass
        host.loop.call_later(0.002 * (1 - args.busy), spin)

    def phase(rows, prefill):
        filling[0] = prefill
        for _ in range(8 * prefill):
            host.do(put, Lane.PREFILL, 256)
        time.sleep(0.5)
        pipe.send(True)
        cpu = pipe.recv()[2], cpu_s()
        began = time.monotonic()
        while time.monotonic() < began + SECONDS:
            for _ in range(5 * bool(rows)):
                flag, due = host.flags.new(), time.monotonic() + LEAD_S
                host.flags.expect(flag, due)
                host.do(put, Lane.DECODE, rows, flag, due)
                time.sleep(max(0, due - time.monotonic()))
                host.flags.set(flag)
                time.sleep(max(0.006, rows * wire_s * 1.3))
            time.sleep(PERIOD_S * 0.7)
        pipe.send(True)
        took, carried, far_cpu = pipe.recv()
        seconds, filling[0] = time.monotonic() - began, False
        took = sorted(took) or [0]
        print(
            f"  {rows:3} rows {'beside prefill' if prefill else 'alone':14}"
            f" wire {rows * wire_s * 1e3:5.2f} ms, median {statistics.median(took) * 1e3:5.2f},"
            f" p90 {took[len(took) * 9 // 10] * 1e3:5.2f};"
            f" wire {carried * wire_s / seconds:4.0%} full;"
            f" measured {host.links.cost('h2', ROW_BYTES)[1] * 1e6:5.1f} us a row;"
            f" CPU us a row {(cpu_s() - cpu[1]) / carried * 1e6:.1f}"
            f" + {(far_cpu - cpu[0]) / carried * 1e6:.1f}",
            flush=True,
        )
        time.sleep(0.5)

    wire_s = (ROW_BYTES + 72) * 8 * 1514 / 1448 / args.gbit / 1e9
    host.links._release = release
    host.dial(pipe.recv())
    host.changes.get()
    if args.busy:
        host.do(spin)
    for rows, prefill in (170, False), (170, True), (0, True), (1, False):
        phase(rows, prefill)
    pipe.send(False)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("gbit", type=float)
    parser.add_argument("variants", nargs="*")
    parser.add_argument("--delay-ms", type=float, default=0)
    parser.add_argument("--busy", type=float, default=0)
    parser.add_argument("--local", action="store_true")
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO)
    print(vars(args), flush=True)
    for variant in args.variants:
        vary(variant)
    network, (near, far) = Network(), multiprocessing.Pipe()
    with tempfile.TemporaryDirectory() as folder:
        cluster, running = new_cluster(Path(folder)), []
        for name, work, more in ("h2", receive, (far,)), ("h1", send, (near, args)):
            ip = network.add(name)
            network.shape(name, args.gbit * 1e9)
            if args.delay_ms:
                network.delay(name, args.delay_ms / 1000)
            with network.on("" if args.local else name):
                ip = "127.0.0.1" if args.local else ip
                running.append(multiprocessing.Process(target=work, args=(cluster, ip, *more)))
                running[-1].start()
        for each in running:
            each.join()
    network.close()


if __name__ == "__main__":
    main()
