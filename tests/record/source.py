"""An HTTPS server of weights on the test network's router, which cuts some transfers short."""

import os
import random
import re
import ssl
import subprocess
import threading
from contextlib import suppress
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

ADDRESS = "192.0.2.1"
URL = f"https://{ADDRESS}:8443"


def serve(folder, seed):
    rng = random.Random(seed)

    class Handler(SimpleHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            asked = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
            path = self.translate_path(self.path)
            if not asked or not os.path.isfile(path):
                super().do_GET()
                return
            size = os.path.getsize(path)
            first, last = int(asked[1]), min(size - 1, int(asked[2] or size))
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
            self.send_header("Content-Length", count := last + 1 - first)
            cut = self.client_address[0] != ADDRESS and rng.random() < 0.1
            with open(path, "rb") as file, suppress(OSError):
                self.end_headers()
                self.wfile.write(os.pread(file.fileno(), count // (1 + cut), first))

    pem = folder / "source.pem"
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=source -keyout {pem} -out {pem}"
    command += f" -addext subjectAltName=IP:{ADDRESS} -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), check=True, capture_output=True)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem)
    server = ThreadingHTTPServer((ADDRESS, 8443), Handler)
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    server.handle_error = lambda *_: None  # Hosts are killed in mid-transfer.
    threading.Thread(target=server.serve_forever, daemon=True).start()
