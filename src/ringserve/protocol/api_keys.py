"""What a gateway tells the loader of its file of API keys. No key is in it."""

from msgspec import Struct


class KeysFile(Struct, frozen=True):
    digest: bytes
    """Of the tenants, keys and limits in force, however the file spells them."""
    keys: int
    problem: str = ""
    """Why the file, as it is now, is not in force."""
