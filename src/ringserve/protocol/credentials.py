"""Issues and rotates a cluster's certificates: one authority, and one credential for each role.

The authority's key stays in the folder that has every role, where it issues the credentials that
are bound to one node's name. Rotation brings in a new authority in three steps. If each step
reaches every machine before the next starts, any two nodes trust each other throughout. A step that
is cut short can be run again.

1. `prepare`: trust the new authority beside the old. The new credentials wait in `next/`.
2. `switch`: use the new credentials.
3. `finish`: trust the new authority alone.

The loader's key also signs its news. Its file ends with every earlier public key, oldest first, and
after `prepare` the next. It also keeps every key that copies of the log were ever encrypted with.
`revoke` drops the earlier public keys. The log's earlier keys then open rows, but prove no copy.
"""

import hmac
import os
import re
import shutil
from collections.abc import Collection
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import Literal, NamedTuple, get_args

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import NameOID

from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Role
from ringserve.protocol.signing import Signer
from ringserve.system.errors import RingserveError
from ringserve.system.files import make_folder, stamp, write_durably

PEM = serialization.Encoding.PEM
ROLES: tuple[Role, ...] = get_args(Role)
TRUSTED, AUTHORITY, LOADER = "trusted.pem", "authority.pem", "loader.pem"
SECRETS = (*(f"{role}.pem" for role in ROLES), AUTHORITY)
NAMED_ROLES = ("agent", "gateway")
PUBLIC_KEY = re.compile(rb"-----BEGIN PUBLIC KEY-----.*?-----END PUBLIC KEY-----", re.DOTALL)
DROPPED_KEY = re.compile(rb"^dropped key ([0-9a-f]{64})\r?$", re.MULTILINE)
LOG_KEY = re.compile(rb"^log key ([0-9a-f]{64})\r?$", re.MULTILINE)
REVOKED_KEY = re.compile(rb"^revoked log key ([0-9a-f]{64})\r?$", re.MULTILINE)

Step = Literal["prepare", "switch", "finish"]


def issue(cluster_folder: Path) -> None:
    _write_new(cluster_folder / "credentials", former=b"")


def signer(cluster: Cluster) -> Signer:
    """The loader's, which is the same object until its files change."""
    path = cluster.folder / "credentials" / LOADER
    try:
        return _signer(path, (stamp(path), stamp(path.with_name(TRUSTED))))
    except (OSError, ValueError) as error:
        raise RingserveError(f"cannot use the loader credential {path}: {error}") from error


@lru_cache(maxsize=1)
def _signer(path: Path, _stamp: object) -> Signer:
    data = path.read_bytes()
    is_rotating = len(x509.load_pem_x509_certificates(path.with_name(TRUSTED).read_bytes())) > 1
    keys = _public_keys(data)
    others, earlier = (keys[-1:], keys[:-1]) if is_rotating else ((), keys)
    return Signer(_private(data), others, earlier)


class LogKeys(NamedTuple):
    keys: tuple[bytes, ...]
    """The one in use comes first."""
    revoked: tuple[bytes, ...]
    is_rotating: bool


def log_keys(cluster: Cluster) -> LogKeys:
    """The keys of the log's copies."""
    path = cluster.folder / "credentials" / LOADER
    try:
        trusted = x509.load_pem_x509_certificates(path.with_name(TRUSTED).read_bytes())
        data = path.read_bytes()
        return LogKeys(_log_keys(data), _revoked(data), len(trusted) > 1)
    except (OSError, ValueError) as error:
        raise RingserveError(f"cannot use the loader credential {path}: {error}") from error


def _log_keys(data: bytes) -> tuple[bytes, ...]:
    own = hmac.digest(_private(data).private_bytes_raw(), b"ringserve log", "sha256")
    return tuple(dict.fromkeys([own, *(bytes.fromhex(t.decode()) for t in LOG_KEY.findall(data))]))


def _revoked(data: bytes) -> tuple[bytes, ...]:
    return tuple(bytes.fromhex(text.decode()) for text in REVOKED_KEY.findall(data))


def _lines(kind: str, keys: Collection[bytes]) -> bytes:
    return "".join(f"{kind} key {key.hex()}\n" for key in keys).encode()


def _public_keys(data: bytes) -> tuple[bytes, ...]:
    dropped = (bytes.fromhex(text.decode()) for text in DROPPED_KEY.findall(data))
    keys = map(serialization.load_pem_public_key, PUBLIC_KEY.findall(data))
    return *dropped, *(key.public_bytes_raw() for key in keys if isinstance(key, Ed25519PublicKey))


def export(
    cluster: Cluster,
    roles: Collection[Role],
    target: Path,
    name: str | None = None,
    *,
    any_name: bool = False,
) -> None:
    """Write a cluster folder that holds the credentials of these roles alone.

    An agent's or a gateway's is for the node of one name. A later export to the folder keeps that.
    """
    if name and set(roles).isdisjoint(NAMED_ROLES):
        raise RingserveError("only an agent's or a gateway's credential can be bound to a name")
    if target.resolve() == cluster.folder:
        raise RingserveError(f"{target} is the cluster folder itself; export to another folder")
    if (target / SETTINGS_FILE).exists() and Cluster(target).id != cluster.id:
        raise RingserveError(f"{target} belongs to another cluster")
    source, folder = cluster.folder / "credentials", target / "credentials"
    for role in ROLES:
        if role in roles:
            cluster.tls(role, server=False)
        elif (folder / f"{role}.pem").exists():
            raise RingserveError(f"{target} holds the {role} credential; export to another folder")
    files = {TRUSTED: (source / TRUSTED).read_bytes()}
    for role in roles:
        file = f"{role}.pem"
        kept = None if any_name else _bound_name(folder / file)
        bound = (name or kept) if role in NAMED_ROLES else None
        if role in NAMED_ROLES and not (bound or any_name):
            raise RingserveError(
                f"say with --name which {role} this is for; with --any-name, it could be any {role}"
            )
        files[file] = _bind(source, role, bound) if bound else (source / file).read_bytes()
    make_folder(target)
    if not folder.exists():
        make_folder(folder)
        leave_to_owner(folder)
    for file, data in files.items():
        _write(folder / file, data)
    cluster.settings.write(target)
    leave_to_owner(target / SETTINGS_FILE)


def _bound_name(path: Path) -> str | None:
    try:
        subject = x509.load_pem_x509_certificate(path.read_bytes()).subject
    except (FileNotFoundError, ValueError):
        return None
    return next((str(each.value) for each in subject.get_attributes_for_oid(NameOID.USER_ID)), None)


def _bind(folder: Path, role: Role, name: str) -> bytes:
    if not (folder / AUTHORITY).exists():
        raise RingserveError(
            f"{folder} has no {AUTHORITY}, which a credential for one name needs; export from the "
            "folder that `ringserve init` made, and if release 0.1.0 made it, rotate there first"
        )
    data, key = (folder / AUTHORITY).read_bytes(), Ed25519PrivateKey.generate()
    issuer = x509.load_pem_x509_certificate(data).subject
    subject = _subject(role, x509.NameAttribute(NameOID.USER_ID, name))
    return _secret(key) + _certify(subject, key, issuer, _private(data))


def next_step(cluster: Cluster) -> Step:
    folder = cluster.folder / "credentials"
    if missing := [role for role in ROLES if not (folder / f"{role}.pem").exists()]:
        raise RingserveError(
            f"{cluster.folder} has no {missing[0]} credential; "
            "rotate in the folder that `ringserve init` made, which has them all"
        )
    new = folder / "next"
    if not (new / TRUSTED).exists():
        return "prepare"
    if (new / TRUSTED).read_bytes() not in (folder / TRUSTED).read_bytes():
        return "prepare"
    return "switch" if any((new / file).exists() for file in SECRETS) else "finish"


def rotate(cluster: Cluster) -> Step:
    """Take the next step, and return which that was."""
    step, folder = next_step(cluster), cluster.folder / "credentials"
    new = folder / "next"
    if step == "prepare":
        loader = (folder / LOADER).read_bytes()
        kept = _lines("dropped", _public_keys(loader)) + _lines("revoked log", _revoked(loader))
        _write_new(new, former=kept + _lines("log", _log_keys(loader)) + _public(_private(loader)))
        coming = (new / LOADER).read_bytes()
        loader += _lines("log", _log_keys(coming)[:1]) + _public(_private(coming))
        _write(folder / LOADER, loader)
        both = (folder / TRUSTED).read_bytes() + (new / TRUSTED).read_bytes()
        _write(folder / TRUSTED, both)
    elif step == "switch":
        for waiting in (new / file for file in SECRETS):
            if waiting.exists():
                _write(folder / waiting.name, waiting.read_bytes())
                waiting.unlink()
    else:
        _write(folder / TRUSTED, (new / TRUSTED).read_bytes())
        shutil.rmtree(new)
    return step


def revoke(cluster: Cluster) -> int:
    """End every earlier key of the loader for good, and return how many that were."""
    if next_step(cluster) != "prepare":
        raise RingserveError("a rotation is under way; finish it first")
    path = cluster.folder / "credentials" / LOADER
    data = path.read_bytes()
    ended = [key for key in _log_keys(data)[1:] if key not in _revoked(data)]
    kept = DROPPED_KEY.sub(b"", PUBLIC_KEY.sub(b"", data)).rstrip()
    _write(path, kept + b"\n" + _lines("revoked log", ended))
    return len(_public_keys(data))


def _write_new(folder: Path, former: bytes) -> None:
    make_folder(folder)
    authority = Ed25519PrivateKey.generate()
    issuer = _subject(f"ringserve authority {x509.random_serial_number():x}")
    for role in ROLES:
        key = Ed25519PrivateKey.generate()
        believed = former if role == "loader" else b""
        certificate = _certify(_subject(role), key, issuer, authority)
        _write(folder / f"{role}.pem", _secret(key) + certificate + believed)
    certificate = _certify(issuer, authority, issuer, authority)
    _write(folder / AUTHORITY, _secret(authority) + certificate)
    _write(folder / TRUSTED, certificate)


def _subject(name: str, *more: x509.NameAttribute[str]) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name), *more])


def _secret(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _public(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes(PEM, serialization.PublicFormat.SubjectPublicKeyInfo)


def _private(data: bytes) -> Ed25519PrivateKey:
    key = serialization.load_pem_private_key(data, None)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError("its key is not Ed25519")
    return key


def _write(path: Path, data: bytes) -> None:
    write_durably(path, data)
    leave_to_owner(path)


def leave_to_owner(path: Path) -> None:
    if os.geteuid() == 0:
        # Or a rotation by root would lock out the nodes, which run as the folder's owner.
        owner = path.parent.stat()
        os.chown(path, owner.st_uid, owner.st_gid)


def _certify(
    subject: x509.Name, key: Ed25519PrivateKey, issuer: x509.Name, signer: Ed25519PrivateKey
) -> bytes:
    # Validity has no real bounds, so that a wrong clock never takes a node out of the cluster.
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(ca=key is signer, path_length=None), critical=True)
        .sign(signer, None)
        .public_bytes(PEM)
    )
