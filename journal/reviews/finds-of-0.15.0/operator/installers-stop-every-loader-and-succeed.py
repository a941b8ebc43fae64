#!/usr/bin/env python3
"""PostgreSQL's URL is changed, as after a leak, and `url_file` is saved with a byte order mark.

The installers then run one at a time, stopping at the first failure, as in the guide. With --typo
the file is plain and the user's name is mistyped. With --control the new URL is right. Needs root.
"""

import subprocess
import sys
from pathlib import Path

from machines import CONTROL, main, wait_for

LOADERS = ["ctl", "ctl2"]


def scenario(site):
    programs, user = max(Path("/usr/lib/postgresql").glob("*/bin")), "setpriv --reuid nobody --clear-groups"
    data = site.root / "pg"
    site.sh(f"mkdir {data}; chown nobody {data}; {user} {programs}/initdb -D {data} -U old -A trust -N")
    site.sh(f"{user} {programs}/pg_ctl -D {data} -l {data}/log -o \"-h '' -k {data}\" -w start")
    site.sh(f"{programs}/psql -h {data} -U old postgres -c 'CREATE ROLE fresh LOGIN SUPERUSER'")
    url = f"postgresql://%s@/postgres?host={data}\n"
    (site.root / "url").write_text(url % "old")
    for name in (names := [*LOADERS, "h1", "gw1"]):
        site.machine(name)
    site.write(
        '[loader]\nmachines = ["ctl", "ctl2"]\n[store]\nurl_file = "url"\n'
        '[agent]\nmachines = ["h1"]\n[gateway]\nmachines = ["gw1"]'
    )
    site.install_all(names)
    site.sh("ringserve deploy init", "ctl")
    assert wait_for(lambda: (found := site.status()) and len(found["nodes"]) == 2, 60)

    is_typo = "--typo" in sys.argv
    (site.root / "url").write_text(url % ("frehs" if is_typo else "fresh"), "utf-8" if CONTROL or is_typo else "utf-8-sig")
    if site.sh("ringserve deploy write machines.toml prod", check=False).returncode:
        return False, "`deploy write` refused the file"
    for name in LOADERS:
        done = site.install(name, check=False)
        print(f"exit {done.returncode}:", done.stdout.strip().splitlines()[-1])
        if done.returncode:
            break
    if wait_for(site.status, 25):
        return False, "a loader still leads"
    return True, f"every installer exited 0, and no loader is left: {site.sh('tail -n 1 /run/*loader*.log', 'ctl').stdout}"


main(scenario)
