"""How an etcd member comes back.

A member whose disk is old or empty has forgotten its votes, and etcd cannot repair that. So
whenever the other two work without it, a member that starts leaves the group and joins as a new
one, which copies their few kilobytes. It relies on its own disk only when they need it.
"""

import http.client
import json
import shutil
import ssl
import sys
import time
from collections.abc import Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from ringserve.replicated.folders import PORTS

ANSWER_S = 3.0
"""Longer than an election, which this member's own end may have caused."""
RETRY_S = 0.5


class _RefusedError(Exception):
    pass


def rejoin(settings: Mapping[str, str]) -> bool:
    """Return whether this member is now a new one, with an empty folder."""
    hosts = [peer.partition("=")[0] for peer in settings["ETCD_INITIAL_CLUSTER"].split(",")]
    hosts.remove(settings["ETCD_NAME"])
    own = [settings["ETCD_INITIAL_ADVERTISE_PEER_URLS"]]
    tls = ssl.create_default_context(cafile=settings["ETCD_TRUSTED_CA_FILE"])
    tls.load_cert_chain(settings["ETCD_CERT_FILE"], settings["ETCD_KEY_FILE"])

    def ask(path: str, **request: Any) -> Any:
        for host in hosts:
            link = http.client.HTTPSConnection(host, PORTS["etcd"], timeout=ANSWER_S, context=tls)
            with closing(link), suppress(OSError, http.client.HTTPException):
                link.request("POST", f"/v3/{path}", json.dumps(request))
                if (response := link.getresponse()).status == 200:
                    return json.load(response)
        raise _RefusedError

    has_left = False
    while True:
        try:
            ask("kv/range", key="AA==")  # Only a majority answers a read.
        except _RefusedError:
            if not has_left:
                return False
        with suppress(_RefusedError):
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
