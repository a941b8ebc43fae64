"""The shipped HAProxy, and nginx as the deployment guide sets it, both with HTTPS on each side."""
import signal, ssl, urllib.request
import outside
from ringserve.deploy.contents import balancer_settings
from rig import wait_for

NGINX = """daemon off; user root; worker_processes 1; pid nginx.pid; events { worker_connections 4096; }
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
keepalive_requests 100000000; keepalive_time 1000h; client_max_body_size 4m;
upstream g { least_conn; %s }
server { listen %s ssl; ssl_certificate %s; ssl_certificate_key %s;
location / { proxy_pass https://g; proxy_http_version 1.1; proxy_buffering off; proxy_read_timeout 1h; proxy_socket_keepalive on;
proxy_next_upstream error; proxy_set_header X-Forwarded-For $remote_addr; } } }"""


class Front:
    def __init__(self, rig, ca, pem, gateways, of_servers=" max_fails=0"):
        self.rig, self.count = rig, 0
        text = balancer_settings(rig.address("haproxy"), {g: rig.address(g) for g in gateways}, tls=True)
        text = text.replace("/etc/ringserve-balancer/site.pem", str(pem)).replace("/etc/ringserve-balancer/authority.crt", str(ca.path))
        (rig.root / "haproxy.cfg").write_text("global\n    maxconn 2000\n    nbthread 1\n" + text)
        servers = " ".join(f"server {rig.address(g)}{of_servers};" for g in gateways)
        (rig.root / "nginx.conf").write_text(NGINX % (servers, rig.address("nginx"), pem, pem))
        rig.spawn("haproxy", [*outside.proxy("haproxy"), "-W", "-f", rig.root / "haproxy.cfg"])
        rig.spawn("nginx", [*outside.proxy("nginx"), "-p", rig.root, "-c", rig.root / "nginx.conf", "-e", "stderr"])
        self.tls = ssl.create_default_context(cafile=ca.path)
        for name in "haproxy", "nginx":
            wait_for(name, lambda: self.healthy(name))

    def healthy(self, name):
        try:
            return urllib.request.urlopen(f"https://{self.rig.address(name)}/health", timeout=3, context=self.tls).status == 200
        except OSError:
            return False

    def reload(self):
        self.rig.processes["haproxy"].send_signal(signal.SIGUSR2)
        self.rig.processes["nginx"].send_signal(signal.SIGHUP)
