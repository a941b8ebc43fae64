"""Writes the folder that each member of the store needs, and the one for the loaders."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from importlib.resources import files
from ipaddress import IPv4Address
from pathlib import Path
from string import Template

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, write_durably

MEMBERS = 3
SETTINGS = "etcd.env"
UNIT = "ringserve-store@.service"
MEMBER_PORT, ETCD_PORT, ETCD_PEER_PORT = PORTS = 7408, 7479, 7480
SCHEME = "etcd://"
LOADERS = "loaders"
ON_A_MEMBER = Path("/etc/ringserve-store")
ON_A_LOADER = Path("/etc/ringserve/store")
PEM = serialization.Encoding.PEM


def write(target: Path, hosts: Sequence[str], *, in_place: bool = False) -> str:
    """Return the loaders' URL. Certificates that are there already stay.

    The files name each other by where they will be installed, unless they are used `in_place`.
    """
    loaders = target / LOADERS
    make_folder(loaders)
    authority = certify(target / "authority", "ringserve store")
    # The loaders' certificate is its own authority, which only etcd's client port trusts.
    loader = certify(loaders / "loader", "ringserve")
    _trust(loaders / "authority.crt", authority)
    for host in hosts:
        folder = target / host
        make_folder(folder)
        certify(folder / "member", "member", host, target / "authority")
        _trust(folder / "authority.crt", authority)
        _trust(folder / "clients.crt", authority, loader)
        values = {
            "host": host,
            "listen": listen_address(host),
            "folder": folder if in_place else ON_A_MEMBER,
            "etcd_peers": ",".join(f"{each}=https://{each}:{ETCD_PEER_PORT}" for each in hosts),
        }
        for name in (SETTINGS, UNIT):
            template = Template(files(__package__).joinpath(name).read_text())
            write_durably(folder / name, template.substitute(values).encode())
        (folder / "patroni.yml").unlink(missing_ok=True)  # Up to 0.10.0.
    url = f"{SCHEME}{','.join(hosts)}{loaders if in_place else ON_A_LOADER}"
    write_durably(loaders / "url", f"{url}\n".encode())
    return url


def _trust(path: Path, *roots: bytes) -> None:
    """During a rotation the file has others too, which must stay."""
    if not (path.exists() and all(root in path.read_bytes() for root in roots)):
        write_durably(path, b"".join(roots))


def read_url(url: str) -> tuple[list[str], Path]:
    """The members' hosts, and the stem of the loaders' certificate."""
    hosts, _, folder = url.removeprefix(SCHEME).partition("/")
    return hosts.split(","), Path("/", folder, "loader")


def read_settings(folder: Path) -> dict[str, str]:
    try:
        lines = (folder / SETTINGS).read_text("utf-8-sig").splitlines()
    except FileNotFoundError:
        raise RingserveError(f"{folder} is no member's folder; `store write` makes those") from None
    return dict(line.split("=", 1) for line in lines if line.startswith("ETCD_"))


def hosts_in(settings: Mapping[str, str]) -> list[str]:
    """Sorted, so that every member finds the same first one."""
    return sorted(peer.partition("=")[0] for peer in settings["ETCD_INITIAL_CLUSTER"].split(","))


def listen_address(host: str) -> str:
    """A name may resolve to loopback on its own machine, so only an address narrows the choice."""
    return str(_address(host) or "0.0.0.0")


def _address(host: str) -> IPv4Address | None:
    with suppress(ValueError):
        return IPv4Address(host)
    return None


def certify(stem: Path, name: str, host: str = "", issuer: Path | None = None) -> bytes:
    """Return `stem`.crt, which is first made, with `stem`.key, if it is missing."""
    path = stem.with_suffix(".crt")
    if path.exists():
        return path.read_bytes()
    signer = key = ec.generate_private_key(ec.SECP256R1())
    signed_by = subject = x509.Name.from_rfc4514_string(f"CN={name}")
    if issuer:
        loaded = serialization.load_pem_private_key(issuer.with_suffix(".key").read_bytes(), None)
        assert isinstance(loaded, ec.EllipticCurvePrivateKey)
        signer = loaded
        signed_by = x509.load_pem_x509_certificate(issuer.with_suffix(".crt").read_bytes()).subject
    is_authority = stem.name == "authority"
    usage = x509.KeyUsage(True, False, False, False, False, is_authority, False, False, False)
    # It never expires, so that neither a date nor a wrong clock stops the store.
    builder = (
        x509.CertificateBuilder(signed_by, subject, key.public_key(), x509.random_serial_number())
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False
        )
    )
    if host:
        builder = builder.add_extension(x509.SubjectAlternativeName(_names(host)), False)
    private = key.private_bytes(
        PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_durably(stem.with_suffix(".key"), private)
    write_durably(path, builder.sign(signer, hashes.SHA256()).public_bytes(PEM))
    return path.read_bytes()


def _names(host: str) -> list[x509.GeneralName]:
    if not (address := _address(host)):
        return [x509.DNSName(host)]
    # Up to 0.14.0, etcd checked where a peer dials from, which on loopback is always 127.0.0.1.
    source = IPv4Address("127.0.0.1") if address.is_loopback else address
    return [x509.IPAddress(each) for each in dict.fromkeys([address, source])]
