"""What names a request and its completion.

- A completion's id holds its generation, a nonce and its input's hash, so any gateway can run it
  again with no store. The nonce is random, or derived from the tenant and an idempotency key.
- It also holds the load's random id. A generation's number can return when every disk is put back
  to an old copy, and the id must not then get another model's answer.
- Then comes the request's birth: see `gateway.births`. Ids that lack one have a birth of 0.
- It ends with the cached count, if that was settled when it was made, for a resend to state.
- The request id that rows carry is derived from the nonce, the hash and the birth. Otherwise a
  client could send new prompts under an old nonce, and have their rows counted as repeats.
"""

import re
from hashlib import blake2b
from typing import Literal

from msgspec import Struct

ID_BYTES = 16
NO_LOAD = -1
"""Stands in for the load of an id that names none. It equals no load's id."""
Endpoint = Literal["chat", "completions", "responses", "messages"]
_PREFIXES: dict[Endpoint, str] = {
    "chat": "chatcmpl-",
    "completions": "cmpl-",
    "responses": "resp_",
    "messages": "msg_",
}
_ENDPOINTS = {prefix: endpoint for endpoint, prefix in _PREFIXES.items()}
_ID = re.compile(
    f"({'|'.join(_ENDPOINTS)})"
    r"([0-9]{1,18})-([0-9a-f]{32})([0-9a-f]{32})(?:([0-9a-f]{16})([0-9a-f]{12})?)?"
    r"(?:x([0-9]{1,9}))?"
)


class CompletionId(Struct, frozen=True):
    endpoint: Endpoint
    generation: int
    nonce: bytes
    input_hash: bytes
    load_id: int = NO_LOAD
    born: int = 0
    """Unix time in milliseconds, on the cluster's clock."""
    cached: int | None = None

    @property
    def request(self) -> bytes:
        return request_id(self.nonce, self.input_hash, self.born)

    def __str__(self) -> str:
        kind = _PREFIXES[self.endpoint]
        load = "" if self.load_id == NO_LOAD else f"{self.load_id:016x}"
        born = f"{self.born:012x}" if load and self.born else ""
        cached = "" if self.cached is None else f"x{self.cached}"
        return f"{kind}{self.generation}-{(self.nonce + self.input_hash).hex()}{load}{born}{cached}"


def parse_completion_id(text: str) -> CompletionId | None:
    """Return the id's parts, or None if the text is no completion's id."""
    if match := _ID.fullmatch(text):
        prefix, generation, nonce, input_hash, load, born, cached = match.groups()
        load_id = int(load, 16) if load else NO_LOAD
        hashes = bytes.fromhex(nonce), bytes.fromhex(input_hash)
        rest = *hashes, load_id, int(born or "0", 16), int(cached) if cached else None
        return CompletionId(_ENDPOINTS[prefix], int(generation), *rest)
    return None


def digest(data: bytes) -> bytes:
    return blake2b(data, digest_size=ID_BYTES).digest()


def key_nonce(tenant: str, key: str) -> bytes:
    return digest(digest(tenant.encode()) + key.encode())


def request_id(nonce: bytes, input_hash: bytes, born: int = 0) -> bytes:
    birth = born.to_bytes(8) if born else b""
    return digest(nonce + input_hash + birth)
