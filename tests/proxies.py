"""Debian's builds of HAProxy and nginx, which `.ci/run` unpacks into the virtual environment."""

import os
import sys
from pathlib import Path

PROXIES = Path(sys.prefix, "proxies")


def proxy(program):
    libraries = os.pathsep.join(str(each) for each in {so.parent for so in PROXIES.rglob("*.so.*")})
    return ["env", f"LD_LIBRARY_PATH={libraries}", PROXIES / "usr/sbin" / program]
