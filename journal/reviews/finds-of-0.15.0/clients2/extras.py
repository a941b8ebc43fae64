"""Certificates, a MinIO and a TCP relay, all on loopback. Importing this restarts the script in RINGSERVE's Python."""
import asyncio, datetime, ipaddress, os, sys, threading, time, urllib.request
from pathlib import Path

from outside import VENV
from rig import wait_for

if Path(sys.prefix).resolve() != VENV:
    os.execv(VENV / "bin/python", [str(VENV / "bin/python"), *sys.argv])

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization as ser
from cryptography.hazmat.primitives.asymmetric import ec


class Authority:
    def __init__(self, rig):
        self.rig, self.key = rig, ec.generate_private_key(ec.SECP256R1())
        self.path = rig.root / "ca.pem"
        self.path.write_bytes(self._sign("ca", self.key, x509.BasicConstraints(True, None), 86400))

    def _sign(self, name, key, extension, seconds):
        named = lambda n: x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, n)])
        now = datetime.datetime.now(datetime.UTC)
        made = x509.CertificateBuilder(named("ca"), named(name), key.public_key(), x509.random_serial_number(),
                                       now - datetime.timedelta(days=2), now + datetime.timedelta(seconds=seconds))
        return made.add_extension(extension, False).sign(self.key, hashes.SHA256()).public_bytes(ser.Encoding.PEM)

    def issue(self, name, seconds=86400):
        """One PEM file with a key and its certificate."""
        key = ec.generate_private_key(ec.SECP256R1())
        names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1")), x509.DNSName("localhost")])
        path = self.rig.root / f"{name}.pem"
        text = key.private_bytes(ser.Encoding.PEM, ser.PrivateFormat.PKCS8, ser.NoEncryption()) + self._sign(name, key, names, seconds)
        path.with_suffix(".new").write_bytes(text)
        path.with_suffix(".new").rename(path)
        return path


def minio(rig, bucket="models"):
    """Return a store for uploads. The rig's later processes get the endpoint and the keys."""
    from obstore.store import S3Store
    folder, address = rig.root / "minio", rig.address("minio")
    (folder / bucket).mkdir(parents=True, exist_ok=True)
    settings = ["MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=tester-secret", f"HOME={folder}",
                "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off"]
    rig.spawn("minio", ["env", "-i", *settings, VENV / "bin/minio", "server", "--quiet", "--address", address, folder])

    def is_up():
        try:
            return urllib.request.urlopen(f"http://{address}/minio/health/cluster", timeout=2).status == 200
        except OSError:
            return False

    wait_for("MinIO", is_up)
    rig.env |= dict(AWS_ENDPOINT_URL=f"http://{address}", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret")
    return S3Store(bucket, endpoint=f"http://{address}", region="us-east-1", access_key_id="tester",
                   secret_access_key="tester-secret", client_options={"allow_http": True})


_loop = asyncio.new_event_loop()
threading.Thread(target=_loop.run_forever, daemon=True).start()


class Relay:
    """Passes TCP on to `target`, with `delay_s` each way, and at most `rate` bytes a second back, over all connections."""

    def __init__(self, rig, name, target, delay_s=0, rate=0):
        self.address, self.target, self.delay_s, self.rate = rig.address(name), target, delay_s, rate
        self.back, self.writers, self.refuses, self._free_at = 0, set(), False, 0
        host, port = self.address.split(":")
        asyncio.run_coroutine_threadsafe(asyncio.start_server(self._serve, host, int(port), backlog=2048), _loop).result()

    def cut(self):
        _loop.call_soon_threadsafe(lambda: [each.transport.abort() for each in list(self.writers)])

    async def _serve(self, reader, writer):
        own = [writer]
        try:
            if not self.refuses:
                await asyncio.sleep(2 * self.delay_s)
                far_reader, far = await asyncio.open_connection(*self.target.split(":"))
                own.append(far)
                self.writers.update(own)
                await asyncio.gather(self._pump(reader, far, False), self._pump(far_reader, writer, True))
        except OSError:
            for each in own:
                each.transport.abort()
        finally:
            for each in own:
                self.writers.discard(each)
                each.close()

    async def _pump(self, reader, writer, is_back):
        queue = asyncio.Queue(256)

        async def send():
            while True:
                due, data = await queue.get()
                await asyncio.sleep(max(0, due - time.monotonic()))
                if not data:
                    return writer.is_closing() or writer.write_eof()
                writer.write(data)
                await writer.drain()

        async def take():
            while True:
                data = await reader.read(16384 if self.rate else 1 << 18)
                if is_back:
                    self.back += len(data)
                    if self.rate:
                        self._free_at = max(self._free_at, time.monotonic()) + len(data) / self.rate
                        await asyncio.sleep(self._free_at - time.monotonic())
                await queue.put((time.monotonic() + self.delay_s, data))
                if not data:
                    return

        await asyncio.gather(send(), take())
