"""Stands in for `systemctl` on a scratch machine: runs a unit's own commands as its user."""

import contextlib
import os
import pwd
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path

verb, unit = sys.argv[1], sys.argv[-1]
unit += "" if unit.endswith(".service") else ".service"
keeper_file, main_file = Path(f"/run/{unit}.keeper"), Path(f"/run/{unit}.main")


def values(key):
    family, _, instance = unit.removesuffix(".service").partition("@")
    path = Path("/etc/systemd/system", unit)
    text = (path if path.exists() else path.with_name(f"{family}@.service")).read_text()
    lines = text.replace("\\\n", " ").replace("%i", instance).splitlines()
    return [line.split("=", 1)[1] for line in lines if line.startswith(key + "=")]


def living(file):
    with contextlib.suppress(OSError, ValueError):
        pid = int(file.read_text())
        if Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z":
            return pid
    return 0


def stop(name="SIGTERM"):
    if pid := living(keeper_file):
        os.kill(pid, signal.SIGKILL)
    if pid := living(main_file):
        os.kill(pid, getattr(signal, name))
    end = time.monotonic() + 60
    while living(main_file) and time.monotonic() < end:
        time.sleep(0.1)


if verb == "keep":
    user = pwd.getpwnam(values("User")[0])
    for key, base in (("StateDirectory", "/var/lib"), ("RuntimeDirectory", "/run")):
        for name in " ".join(values(key)).split():
            Path(base, name).mkdir(0o700, parents=True, exist_ok=True)
            if Path(base, name).stat().st_uid != user.pw_uid:
                subprocess.run(["chown", "-R", f"{user.pw_uid}:{user.pw_gid}", Path(base, name)])
    env = {"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin", "LANG": "C.UTF-8", "PYTHONDONTWRITEBYTECODE": "1"}
    env |= dict(each.split("=", 1) for each in values("Environment"))
    for _ in range(300):
        child = subprocess.Popen(
            shlex.split(values("ExecStart")[0]), env=env, cwd="/",
            user=user.pw_uid, group=user.pw_gid, extra_groups=[],
        )
        main_file.write_text(str(child.pid))
        child.wait()
        time.sleep(1)
elif verb in ("start", "restart"):
    stop(*values("RestartKillSignal"))
    log = open(f"/run/{unit}.log", "ab")
    keeper = subprocess.Popen(
        [sys.executable, __file__, "keep", unit],
        stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
    )
    keeper_file.write_text(str(keeper.pid))
elif verb in ("stop", "disable"):
    stop()
elif verb == "reload":
    for line in values("ExecReload"):
        subprocess.run(shlex.split(line.replace("$MAINPID", str(living(main_file)))), check=True)
elif verb == "is-active":
    print("active" if living(main_file) else "inactive")
elif verb == "show":
    print(living(main_file))
