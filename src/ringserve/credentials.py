"""Issues a cluster's certificates: one authority, and one credential for each role."""

from datetime import UTC, datetime
from pathlib import Path
from typing import get_args

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID

from ringserve.cluster import Role
from ringserve.files import write_durably

PEM = serialization.Encoding.PEM


def issue(cluster_folder: Path) -> None:
    """Write a new set of credentials. The authority's key is not kept, so it cannot leak."""
    folder = cluster_folder / "credentials"
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = Ed25519PrivateKey.generate()
    issuer = f"ringserve authority {x509.random_serial_number():x}"
    write_durably(folder / "trusted.pem", _certify(issuer, authority, issuer, authority))
    for role in get_args(Role):
        key = Ed25519PrivateKey.generate()
        secret = key.private_bytes(
            PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        write_durably(folder / f"{role}.pem", secret + _certify(role, key, issuer, authority))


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
