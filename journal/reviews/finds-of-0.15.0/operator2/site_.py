"""Scratch machines for the real installers. Needs root, and changes nothing outside its namespaces.

Each machine is a mount and a network namespace, with overlays on the system's folders. `units.py`
stands in for systemd. Packages count as installed, and the release is the venv of RINGSERVE.
Its services' users have root's number there, so that they can run that venv wherever it is.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RINGSERVE = os.environ.get("RINGSERVE") or shutil.which("ringserve")
CONTROL = "--control" in sys.argv
EARLIER = os.environ.get("RINGSERVE_OLD", "")
PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
SSH = """#!/bin/sh
# Stands in for `ssh -o BatchMode=yes root@HOST sh -s -- --only ROLE`, and for the installer's pip.
host=${{3#root@}}
shift 3
[ -e {root}/pids/$host ] || {{ echo "ssh: connect to host $host: No route to host" >&2; exit 255; }}
[ $5 = none ] || sleep $(cat {root}/delays/$host 2>/dev/null || echo 0)
release=$(grep -o 'release=/opt/.*' {root}/prod/machines/$host.sh | cut -d = -f 2)
enter="nsenter -t $(cat {root}/pids/$host) -m -n setsid -w"
$enter sh -c "mkdir -p $release; ln -sfn $(cat {root}/programs) $release/bin; touch $release/complete" </dev/null
# As with ssh, Ctrl-C ends only this side. The remote command gets no signal, and loses its output.
said=$(mktemp -p {root})
{{ $enter "$@" 2>&1; echo $? > $said; }} | cat >&2
exit $(cat $said)
"""


class Broken(Exception):
    """The harness could not set the scene."""


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    return found


class Site:
    def __init__(self, root):
        self.root, self.holders, self.names, self.count = root, {}, {}, 1
        self.hosts = root / "hosts"
        self.hosts.write_text("127.0.0.1 localhost\n")
        self.program, self.wheel = RINGSERVE, ""
        (root / "bin").mkdir()
        (root / "pids").mkdir()
        (root / "delays").mkdir()
        (root / "bin/ssh").write_text(SSH.format(root=root))
        (root / "bin/ssh").chmod(0o755)
        self.use(RINGSERVE)
        self.sh(
            f"mount --bind {self.hosts} /etc/hosts; ip link set lo up; ip link add hub type bridge;"
            "ip link set hub address 02:00:00:00:00:01; ip addr add 192.0.2.1/24 dev hub; ip link set hub up"
        )

    def use(self, program):
        """From now on this is the operator's release, and the one in machines.toml."""
        version = subprocess.check_output([program, "--version"], text=True).split()[-1]
        self.program, self.wheel = program, f"ringserve-{version}-py3-none-any.whl"
        (self.root / self.wheel).write_text(version)
        (self.root / "programs").write_text(str(Path(program).parent))
        if (path := self.root / "machines.toml").exists():
            path.write_text(re.sub(r'wheel = ".*"', f'wheel = "{self.wheel}"', path.read_text()))

    def _env(self, on):
        env = {"PATH": PATH, "LANG": "C.UTF-8", "HOME": str(self.root), "PYTHONDONTWRITEBYTECODE": "1"}
        if not on:
            env["PATH"] = f"{self.root}/bin:{Path(self.program).parent}:{PATH}"
            env["RINGSERVE_CLUSTER"] = f"{self.root}/prod"
        return env

    def spawn(self, *argv):
        return subprocess.Popen(
            argv, cwd=self.root, env=self._env(None), text=True, stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )

    def status(self):
        done = self.sh("ringserve status --json 2>/dev/null", check=False)
        return None if done.returncode else json.loads(done.stdout)

    def sh(self, script, on=None, check=True, timeout=150):
        enter = ["nsenter", "-t", str(self.holders[on].pid), "-m", "-n"] if on else []
        env = self._env(on)
        done = subprocess.run(
            [*enter, "sh", "-ec", script], cwd=self.root, env=env, timeout=timeout, text=True,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        )
        if check and done.returncode:
            raise Broken(f"{on or 'here'}: {script[:120]}: exit {done.returncode}: {done.stdout[-900:]}")
        return done

    def machine(self, name, address=None):
        """A fresh machine. From now on its name resolves to it, everywhere."""
        self.count += 1
        address = self.names[name] = address or f"192.0.2.{self.count}"
        with self.hosts.open("r+") as file:
            file.write("127.0.0.1 localhost\n" + "".join(f"{a} {n}\n" for n, a in self.names.items()))
            file.truncate()
        holder = self.holders[name] = subprocess.Popen(
            ["unshare", "-m", "-n", "sh", "-c", "echo; exec sleep 1500"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        (self.root / "pids" / name).write_text(str(holder.pid))
        self.sh(
            f"ip link add v{self.count} type veth peer name eth0 netns {holder.pid};"
            f"ip link set v{self.count} master hub up"
        )
        lines = [
            f"ip link set eth0 address 02:00:00:00:01:{int(address.rsplit('.')[-1]):02x}",
            f"ip link set lo up; ip addr add {address}/24 dev eth0; ip link set eth0 up",
            "echo 0 > /proc/sys/net/ipv4/ip_unprivileged_port_start",
        ]
        for number, folder in enumerate(("/etc", "/opt", "/var", "/srv", "/usr/local", "/usr/sbin")):
            disk = self.root / f"disk{self.count}" / str(number)
            lines.append(
                f"mkdir -p {disk}/u {disk}/w; mount -t overlay overlay "
                f"-o lowerdir={folder},upperdir={disk}/u,workdir={disk}/w {folder}"
            )
        lines.append("mount -t tmpfs -o mode=755 tmpfs /run; mount -t tmpfs tmpfs /dev/shm")
        lines.append(f"mount --bind {self.hosts} /etc/hosts")
        lines.append("rm -f /etc/resolv.conf; echo nameserver 192.0.2.1 > /etc/resolv.conf")
        programs = {
            "systemctl": f'exec /usr/bin/python3 {Path(__file__).resolve().with_name("units.py")} "$@"',
            "journalctl": 'tail -n 12 "/run/$2.log"',
            "dpkg-query": "printf installed",
        }
        for program, text in programs.items():
            at = f"/usr/local/sbin/{program}"
            lines.append(f"rm -f {at}; printf '#!/bin/sh\\n%s\\n' '{text}' > {at}; chmod 755 {at}")
        if haproxy := os.environ.get("HAPROXY") or shutil.which("haproxy"):
            usr = Path(haproxy).parents[1]
            libraries = ":".join(map(str, [usr / "lib", *usr.glob("lib/*-linux-gnu")]))
            text = f'LD_LIBRARY_PATH={libraries} exec /usr/local/sbin/haproxy.real -n 200 "$@"'
            lines.append(f"cp {haproxy} /usr/local/sbin/haproxy.real; rm -f /usr/sbin/haproxy")
            lines.append(f"printf '#!/bin/sh\\n%s\\n' '{text}' > /usr/sbin/haproxy; chmod 755 /usr/sbin/haproxy")
            lines.append("id haproxy || useradd --system haproxy")
        for user in "ringserve", "etcd":
            lines.append(f"sed -i /^{user}:/d /etc/passwd; echo {user}:x:0:0::/srv:/bin/false >> /etc/passwd")
        if etcd := shutil.which("etcd", path=f"{Path(RINGSERVE).parent}:{os.environ['PATH']}"):
            lines.append(f"ln -sf {Path(etcd).resolve()} /usr/local/sbin/etcd")
        self.sh("\n".join(lines), name)

    def lose(self, name):
        """End every process of that machine, and unplug it."""
        mine = os.readlink(f"/proc/{self.holders[name].pid}/ns/net")
        self.sh("ip link del eth0", name)
        (self.root / "pids" / name).unlink()
        for _ in range(2):
            for entry in Path("/proc").glob("[0-9]*"):  # This /proc shows only the site's processes.
                try:
                    if os.readlink(entry / "ns/net") == mine:
                        os.kill(int(entry.name), 9)
                except OSError:
                    pass

    def write(self, inventory=None):
        if inventory:
            (self.root / "machines.toml").write_text(f'wheel = "{self.wheel}"\n{inventory}')
        return self.sh("ringserve deploy write machines.toml prod")

    def install(self, name, check=True):
        script = self.root / "prod/machines" / f"{name}.sh"
        release = re.search(r"release=(/opt/\S+)", script.read_text())[1]
        return self.sh(
            f"mkdir -p {release}; ln -sfn {Path(self.program).parent} {release}/bin; touch {release}/complete;"
            f"sh < {script}", name, check,
        )

    def install_all(self, names):
        with ThreadPoolExecutor(len(names)) as threads:
            list(threads.map(self.install, names))

    def certificate(self):
        self.sh(
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=lb -addext subjectAltName=DNS:lb "
            "-keyout site.pem -out site.pem"
        )

    def load(self, on="ctl"):
        plan = (
            'name = "m"\nmodel = "/srv/models/v7"\n[[rings]]\nname = "east"\n'
            'stages = [{ host = "h1", layers = "0-7" }]'
        )
        return self.sh(
            f"cd /srv; ringserve stand-in /srv/models/v7 --layers 8 --seed 7; echo '{plan}' > plan.toml;"
            "ringserve load plan.toml --cluster /etc/ringserve --timeout 60", on,
        )

    def ask(self, base="https://lb"):
        """The HTTP status of the guide's request."""
        return self.sh(
            f"curl -s -m 10 -o /dev/null -w '%{{http_code}}' --cacert site.pem {base}/v1/completions "
            """-d '{"model": "m", "prompt": "Hello"}' """
            """-H "Authorization: Bearer $(head -1 prod/api-keys.toml | cut -d '"' -f 2)" """, check=False,
        ).stdout


def main(scenario):
    """`scenario(site)` returns whether the bug showed, and what it saw."""
    if "SITE_ROOT" not in os.environ:
        root = tempfile.mkdtemp(prefix="site-")
        os.chmod(root, 0o755)
        alone = ["unshare", "-m", "-n", "-i", "-p", "--fork", "--kill-child", "--mount-proc"]
        try:
            code = subprocess.run(
                [*alone, sys.executable, *sys.argv], env=os.environ | {"SITE_ROOT": root}, timeout=int(os.environ.get("LIMIT_S", 235))
            ).returncode
        except subprocess.TimeoutExpired:
            code = 0
        finally:
            shutil.rmtree(root, ignore_errors=True)
        if code not in (10, 11, 12):
            print("harness failed: no namespaces, or out of time")
        sys.exit(code - 10 if code in (10, 11) else 2)
    root = Path(os.environ["SITE_ROOT"])
    try:
        os.umask(0o022)
        shown, seen = scenario(Site(root))
        code, line = (11, f"BUG: {seen}") if shown else (10, f"ok: {seen}")
    except Exception as error:
        traceback.print_exc()
        code, line = 12, f"harness failed: {error!r}"
    print(line, flush=True)
    os._exit(code)
