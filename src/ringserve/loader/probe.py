"""Tries a loader's disk, so that a sick one shows before a request needs it."""

import asyncio
import os
import shutil
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NoReturn

from ringserve.loader.election import Sickness
from ringserve.system import clock
from ringserve.system.worker import Worker

FILE_NAME = "probe"
PROBE_S = 1.0
FULL_BYTES = 4 << 20
"""With less room, the log is about to refuse keys and usage."""


async def keep_probing(folder: Path, sickness: Sickness) -> NoReturn:
    with closing(Worker(lambda: None)) as worker:
        while True:
            sickness.probing_since = clock.now()
            trouble = await worker.call(partial(_probe, folder))
            sickness.probing_since = None
            if trouble:
                sickness.failed(clock.now(), trouble)
            await asyncio.sleep(PROBE_S)


def _probe(folder: Path) -> str:
    try:
        if shutil.disk_usage(folder).free < FULL_BYTES:
            return f"the disk of {folder} is full"
        descriptor = os.open(folder / FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(descriptor, b"\n")
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        return f"cannot write to {folder}: {error.strerror}"
    return ""
