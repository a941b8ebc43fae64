"""Makes the replicated store's certificates follow the rotation of the cluster's credentials.

The store has two roots: its members' authority, and the loaders' own certificate. Each authority of
the cluster has its own pair, which is trusted while that authority is trusted, and is used while it
is used. So machines that are one step apart trust each other in the store too.
"""

import shutil
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256

from ringserve.loader.replicated import folders
from ringserve.protocol import credentials
from ringserve.system.files import make_folder, sync_folder, write_durably

LOADER = f"{folders.LOADERS}/loader"
FILES = ("authority.key", "authority.crt", f"{LOADER}.key", f"{LOADER}.crt")
"""In the order in which they are written, so a pair that has the last is whole."""


def write(cluster_folder: Path, hosts: Sequence[str]) -> None:
    """Write the folders of the members and the loaders."""
    store, pairs = cluster_folder / "store", cluster_folder / "store-roots"
    [used] = (pairs / name for name in _names(cluster_folder, credentials.AUTHORITY))
    trusted = [pairs / name for name in _names(cluster_folder, credentials.TRUSTED)]
    if (store / FILES[-1]).exists() and not any(pairs.glob(f"*/{FILES[-1]}")):
        _copy(store, used)  # Release 0.8.0 made this store, and it keeps its certificates.
    for pair in trusted:
        make_folder(pair / folders.LOADERS)
        folders.certify(pair / "authority", f"ringserve store {pair.name}")
        folders.certify(pair / LOADER, "ringserve")
    if _read(store, FILES[-1]) != _read(used, FILES[-1]):
        for member in store.glob("*/member.crt"):
            member.unlink()
            sync_folder(member.parent)
        _copy(used, store)
    folders.write(store, hosts)
    authorities = b"".join(_read(pair, "authority.crt") for pair in trusted)
    loaders = b"".join(_read(pair, f"{LOADER}.crt") for pair in trusted)
    for name in (folders.LOADERS, *hosts):
        write_durably(store / name / "authority.crt", authorities)
    for host in hosts:
        write_durably(store / host / "clients.crt", authorities + loaders)
    for old in set(pairs.iterdir()) - set(trusted):
        shutil.rmtree(old)


def _names(cluster_folder: Path, file: str) -> list[str]:
    found = x509.load_pem_x509_certificates((cluster_folder / "credentials" / file).read_bytes())
    return [each.fingerprint(SHA256())[:8].hex() for each in found]


def _read(folder: Path, file: str) -> bytes:
    return (folder / file).read_bytes() if (folder / file).exists() else b""


def _copy(source: Path, target: Path) -> None:
    make_folder(target / folders.LOADERS)
    for file in FILES:
        write_durably(target / file, (source / file).read_bytes())
