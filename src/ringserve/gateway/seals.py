"""Shows that a held generation drew a request, so that no edited completion id can choose it.

The seal is the end of the request's nonce. So its id has the form that every release reads.
"""

from hashlib import blake2b

from msgspec import msgpack

from ringserve.gateway.requests import Request
from ringserve.protocol.control import Load

SEAL_BYTES = 6


def sealed_nonce(cluster_id: str, request: Request, load: Load) -> bytes:
    drawn = request.nonce[:-SEAL_BYTES]
    fact = cluster_id, load.load_id, request.arrival.tenant, request.input_hash, drawn
    return drawn + blake2b(msgpack.encode(fact), digest_size=SEAL_BYTES).digest()
