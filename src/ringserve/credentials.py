"""Issues and rotates a cluster's certificates: one authority, and one credential for each role.

An authority's key is dropped once it has signed, so it cannot leak. Rotation brings in a new
authority in three steps. If each step reaches every machine before the next starts, any two nodes
trust each other throughout. A step that is cut short can be run again.

1. `prepare`: trust the new authority beside the old. The new credentials wait in `next/`.
2. `switch`: use the new credentials.
3. `finish`: trust the new authority alone.
"""

import os
import shutil
from collections.abc import Collection
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal, get_args

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID

from ringserve.cluster import SETTINGS_FILE, Cluster, Role
from ringserve.errors import RingserveError
from ringserve.files import write_durably

PEM = serialization.Encoding.PEM
ROLES: tuple[Role, ...] = get_args(Role)
TRUSTED = "trusted.pem"

Step = Literal["prepare", "switch", "finish"]


def issue(cluster_folder: Path) -> None:
    _write_new(cluster_folder / "credentials")


def export(cluster: Cluster, roles: Collection[Role], target: Path) -> None:
    """Write a cluster folder that holds the credentials of these roles alone."""
    if (target / SETTINGS_FILE).exists() and Cluster(target).id != cluster.id:
        raise RingserveError(f"{target} belongs to another cluster")
    source, folder = cluster.folder / "credentials", target / "credentials"
    for role in ROLES:
        if role in roles:
            cluster.tls(role, server=False)
        elif (folder / f"{role}.pem").exists():
            raise RingserveError(f"{target} holds the {role} credential; export to another folder")
    target.mkdir(mode=0o700, parents=True, exist_ok=True)
    folder.mkdir(mode=0o700, exist_ok=True)
    for name in (TRUSTED, *(f"{role}.pem" for role in roles)):
        _write(folder / name, (source / name).read_bytes())
    cluster.settings.write(target)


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
    return "switch" if any((new / f"{role}.pem").exists() for role in ROLES) else "finish"


def rotate(cluster: Cluster) -> Step:
    """Take the next step, and return which that was."""
    step, folder = next_step(cluster), cluster.folder / "credentials"
    new = folder / "next"
    if step == "prepare":
        _write_new(new)
        both = (folder / TRUSTED).read_bytes() + (new / TRUSTED).read_bytes()
        _write(folder / TRUSTED, both)
    elif step == "switch":
        for waiting in (new / f"{role}.pem" for role in ROLES):
            if waiting.exists():
                _write(folder / waiting.name, waiting.read_bytes())
                waiting.unlink()
    else:
        _write(folder / TRUSTED, (new / TRUSTED).read_bytes())
        shutil.rmtree(new)
    return step


def _write_new(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = Ed25519PrivateKey.generate()
    issuer = f"ringserve authority {x509.random_serial_number():x}"
    for role in ROLES:
        key = Ed25519PrivateKey.generate()
        secret = key.private_bytes(
            PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        _write(folder / f"{role}.pem", secret + _certify(role, key, issuer, authority))
    _write(folder / TRUSTED, _certify(issuer, authority, issuer, authority))


def _write(path: Path, data: bytes) -> None:
    write_durably(path, data)
    if os.geteuid() == 0:
        # Or a rotation by root would lock out the nodes, which run as the folder's owner.
        owner = path.parent.stat()
        os.chown(path, owner.st_uid, owner.st_gid)


def _certify(name: str, key: Ed25519PrivateKey, issuer: str, signer: Ed25519PrivateKey) -> bytes:
    # Validity has no real bounds, so that a wrong clock never takes a node out of the cluster.
    return (
        x509.CertificateBuilder()
        .subject_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)]))
        .issuer_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, issuer)]))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(ca=key is signer, path_length=None), critical=True)
        .sign(signer, None)
        .public_bytes(PEM)
    )
