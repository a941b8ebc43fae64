"""Makes the cluster folder's other secrets follow the rotation of its credentials.

Those are the replicated store's certificates, the HTTPS certificates and the monitor's token. Each
authority of the cluster has its own set, in `roots/`. A set is trusted while its authority is
trusted, and used while it is used. So machines that are one step apart trust each other everywhere.
Secrets that were made before any set become that of the authority in use.
"""

import shutil
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256

from ringserve.deploy.contents import HTTPS_AUTHORITY, HTTPS_TRUSTED
from ringserve.loader.monitor import tokens
from ringserve.log.etcd import folders
from ringserve.protocol import credentials
from ringserve.system.files import make_folder, sync_folder, write_durably

STORE = "store"
LOADER = f"{folders.LOADERS}/loader"
AUTHORITY_FILES = ("authority.key", "authority.crt")
STORE_FILES = (*AUTHORITY_FILES, f"{LOADER}.key", f"{LOADER}.crt")
"""In the order in which they are written, so a set that has the last is whole."""


def follow(folder: Path) -> None:
    """Catch up with the credentials. A run that is cut short can be repeated."""
    if not (folder / "credentials" / credentials.AUTHORITY).exists():
        return  # Release 0.1.0 kept none, until its first rotation.
    make_folder(roots := folder / "roots")
    [used] = (roots / name for name in _names(folder, credentials.AUTHORITY))
    trusted = [roots / name for name in _names(folder, credentials.TRUSTED)]
    ended = set(roots.iterdir()) - set(trusted)
    for each in trusted:
        make_folder(each)
    if members_in(folder / STORE):
        _store(folder / STORE, used / STORE, [each / STORE for each in trusted])
    if (https := folder / HTTPS_AUTHORITY.parent).exists():
        _https(https, used / https.name, [each / https.name for each in trusted])
    if ended or len(trusted) > 1:
        for path in (*folder.glob(tokens.FILE), *folder.glob(f"*/{tokens.FILE}")):
            _tokens(path, used, trusted)
    for top in filter(Path.exists, (roots, https, folder / STORE)):
        for path in (top, *sorted(top.rglob("*"))):
            if not (path.is_symlink() or path.stat().st_uid):
                credentials.leave_to_owner(path)
    for each in ended:
        shutil.rmtree(each)


def members_in(store: Path) -> list[Path]:
    return sorted(path.parent for path in store.glob(f"*/{folders.SETTINGS}"))


def _store(store: Path, used: Path, trusted: list[Path]) -> None:
    _adopt(store, used, STORE_FILES)
    for each in trusted:
        make_folder(each / folders.LOADERS)
        folders.certify(each / "authority", f"ringserve store {each.parent.name}")
        folders.certify(each / LOADER, "ringserve")
    authorities = b"".join(_read(each / "authority.crt") for each in trusted)
    loaders = b"".join(_read(each / f"{LOADER}.crt") for each in trusted)
    _put(store / folders.LOADERS / "authority.crt", authorities)
    _copy(used, store, STORE_FILES)
    for member in members_in(store):
        _reissue(member / "member", store / "authority")
        _put(member / "clients.crt", authorities + loaders)
        _put(member / "authority.crt", authorities)


def _https(https: Path, used: Path, trusted: list[Path]) -> None:
    folders.certify(https / "authority", "ringserve https")
    _adopt(https, used, AUTHORITY_FILES)
    for each in trusted:
        make_folder(each)
        folders.certify(each / "authority", f"ringserve https {each.parent.name}")
    _put(https / HTTPS_TRUSTED.name, b"".join(_read(each / "authority.crt") for each in trusted))
    _copy(used, https, AUTHORITY_FILES)
    for host in https.glob("hosts/*"):
        _reissue(host / "server", https / "authority")


def _tokens(path: Path, used: Path, trusted: list[Path]) -> None:
    """Prometheus is given the first. The last step also ends any that the operator has added."""
    new = tokens.ensure(trusted[-1])
    old = [each for each in tokens.read(path.parent) if each != new and len(trusted) > 1]
    lines = [new, *old] if used == trusted[-1] else [*old, new]
    _put(path, "".join(f"{line}\n" for line in lines).encode())


def _adopt(folder: Path, used: Path, files: tuple[str, ...]) -> None:
    """Keep what no set has: an earlier release made it, or the operator has replaced it."""
    known = used.parents[1].glob(f"*/{used.name}/{files[-1]}")
    if _read(folder / files[-1]) not in map(_read, known):
        _copy(folder, used, files)


def _reissue(stem: Path, authority: Path) -> None:
    """The stem's folder is named for its host. A running server never finds a file missing."""
    own, issuer = (_read(each.with_suffix(".crt")) for each in (stem, authority))
    load = x509.load_pem_x509_certificate
    if not own or load(own).issuer != load(issuer).subject:
        draft = stem.with_name(".draft")
        draft.with_suffix(".crt").unlink(missing_ok=True)
        folders.certify(draft, stem.name, stem.parent.name, authority)
        for suffix in (".key", ".crt"):
            draft.with_suffix(suffix).replace(stem.with_suffix(suffix))
        sync_folder(stem.parent)


def _names(folder: Path, file: str) -> list[str]:
    found = x509.load_pem_x509_certificates((folder / "credentials" / file).read_bytes())
    return [each.fingerprint(SHA256())[:8].hex() for each in found]


def _read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _put(path: Path, data: bytes) -> None:
    if _read(path) != data:
        make_folder(path.parent)
        write_durably(path, data)
        credentials.leave_to_owner(path)


def _copy(source: Path, target: Path, files: tuple[str, ...]) -> None:
    for file in files:
        _put(target / file, (source / file).read_bytes())
