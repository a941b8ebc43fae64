"""HAProxy and nginx on loopback, from `proxies` in RINGSERVE's venv."""
import re, shutil, socket, subprocess
from pathlib import Path

import sdk  # noqa: F401
import rig as rigs
from ringserve.deploy.contents import balancer_settings

VENV = Path(shutil.which(rigs.RINGSERVE)).parent.parent
ROOT = VENV / "proxies"


def _serve(rig, name, program, *options):
    libraries = ":".join(map(str, [*ROOT.glob("usr/lib/*-gnu"), *ROOT.glob("lib/*-gnu")]))
    rig.commands[name] = ["env", f"LD_LIBRARY_PATH={libraries}", ROOT / "usr/sbin" / program, *options]
    return again(rig, name)


def again(rig, name):
    rig.spawn(name, rig.commands[name])
    def listens():
        if rig.processes[name].poll() is not None:
            raise rigs.Broken(rig.log(name))
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(rig.address(name).split(":")[1]))) == 0
    rigs.wait_for(name, listens)
    return rig.address(name)


def certificate(rig):
    path = rig.root / "site.pem"
    if not path.exists():
        subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 "
                       "-keyout k.pem -out c.pem".split(), cwd=rig.root, check=True, capture_output=True)
        path.write_text((rig.root / "k.pem").read_text() + (rig.root / "c.pem").read_text())
    return path


def haproxy(rig, name, text):
    (path := rig.root / f"{name}.cfg").write_text(f"global\n    maxconn 500\n    nbthread 1\n{text}\n")
    return _serve(rig, name, "haproxy", "-db", "-f", path)


def shipped(rig, name, gateway):
    """The settings that `deploy write` makes. Only the certificate's path differs."""
    text = balancer_settings(rig.address(name), {"gw1": gateway}, tls=False)
    return "https://" + haproxy(rig, name, re.sub(r" ssl crt .*", f" ssl crt {certificate(rig)}", text))


def tcp(rig, name, to):
    return "http://" + haproxy(rig, name, f"listen l4\n mode tcp\n timeout connect 2s\n timeout client 1h\n timeout server 1h\n"
                                          f" balance leastconn\n bind {rig.address(name)}\n server gw1 {to}")


def nginx(rig, name, url, more=""):
    """With what the deployment guide asks of another balancer."""
    (path := rig.root / f"{name}.conf").write_text(
        f"daemon off; master_process off; pid {name}.pid; error_log stderr; events {{}} http {{ access_log off;"
        "client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;".replace(" .;", " ngx;")
        + f"server {{ listen {rig.address(name)}; location / {{ proxy_pass {url}; proxy_buffering off; proxy_read_timeout 1h;"
        f"proxy_socket_keepalive on; proxy_set_header X-Forwarded-For $remote_addr; {more} }} }} }}")
    return "http://" + _serve(rig, name, "nginx", "-p", rig.root, "-e", "stderr", "-c", path)
