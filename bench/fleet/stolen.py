"""Prints the percentage of this machine's CPU time that is stolen while it is half busy.

A rented machine that loses much of it says more about its host than about the product.
"""

import multiprocessing
import os
import time

from ringserve.proof.bench.meter import MachineMeter

PROBE_S = 25
SPELL_S = 0.002


def work_and_rest(until: float) -> None:
    while (began := time.monotonic()) < until:
        while time.monotonic() < began + SPELL_S:
            pass
        time.sleep(SPELL_S)


if __name__ == "__main__":
    cores, meter = len(os.sched_getaffinity(0)), MachineMeter()
    with multiprocessing.Pool(cores) as pool:
        pool.map(work_and_rest, [time.monotonic() + PROBE_S] * cores)
    print(f"{100 * meter.shares()['steal']:.1f}")
