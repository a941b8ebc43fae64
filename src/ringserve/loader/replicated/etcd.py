"""The keys in etcd, and how an etcd member comes back.

A member whose disk is old or empty has forgotten its votes, and etcd cannot repair that. So
whenever the other two work without it, a member that starts leaves the group and joins as a new
one, which copies their few kilobytes. It relies on its own disk only when they need it.
"""

import base64
import shutil
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.folders import PORTS

RETRY_S = 0.5
OTHERS_START_S = 15
"""How long a member that cannot run on its own disk waits for the other two."""


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def _decoded(text: str) -> str:
    return base64.b64decode(text).decode()


def read(asker: Asker, hosts: Sequence[str], under: str) -> dict[str, str]:
    """The keys that begin so, by the rest of their names."""
    request = {"key": encoded(under), "range_end": encoded(f"{under}~")}
    pairs = asker.ask_any(hosts, PORTS["etcd"], "/v3/kv/range", request).get("kvs", [])
    return {_decoded(p["key"]).removeprefix(under): _decoded(p.get("value", "")) for p in pairs}


def put(asker: Asker, hosts: Sequence[str], key: str, value: str, lasts_s: int) -> None:
    lease = asker.ask_any(hosts, PORTS["etcd"], "/v3/lease/grant", {"TTL": lasts_s})["ID"]
    pair = {"key": encoded(key), "value": encoded(value), "lease": lease}
    asker.ask_any(hosts, PORTS["etcd"], "/v3/kv/put", pair)


def other_hosts(settings: Mapping[str, str]) -> list[str]:
    hosts = [peer.partition("=")[0] for peer in settings["ETCD_INITIAL_CLUSTER"].split(",")]
    return [host for host in hosts if host != settings["ETCD_NAME"]]


def rejoin(asker: Asker, settings: Mapping[str, str], patience_s: float = 0) -> bool:
    """Return whether this member is now a new one, with an empty folder."""
    give_up_at = time.monotonic() + patience_s
    own = [settings["ETCD_INITIAL_ADVERTISE_PEER_URLS"]]

    def ask(path: str, **request: Any) -> Any:
        return asker.ask_any(other_hosts(settings), PORTS["etcd"], f"/v3/{path}", request)

    has_left = False
    while True:
        try:
            ask("kv/range", key="AA==")  # Only a majority answers a read.
        except NoAnswerError:
            if not has_left:
                if time.monotonic() >= give_up_at:
                    return False
                time.sleep(RETRY_S)
                continue
        with suppress(NoAnswerError):
            for member in ask("cluster/member/list")["members"]:
                if member["peerURLs"] == own:
                    ask("cluster/member/remove", ID=member["ID"])
            has_left = True
            if (data := Path(settings["ETCD_DATA_DIR"])).exists():
                shutil.rmtree(data)
            ask("cluster/member/add", peerURLs=own)
            print("joining the others as a new member", file=sys.stderr, flush=True)
            return True
        time.sleep(RETRY_S)
