"""Small disks that can be filled: tmpfs, in a mount namespace of the script's own. Needs root."""
import contextlib, os, subprocess, sys

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])


def mount(rig, name):
    (disk := rig.state(name)).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk], check=True)
    rig.cleanups.append(lambda: subprocess.run(["umount", "-l", disk]))
    return disk


def fill(disk):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))


def free(disk):
    (disk / "filler").unlink(missing_ok=True)
