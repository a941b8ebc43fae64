"""The clients of a cluster that an earlier release wrote."""

import time

from tests.migrate.write import LINES, complete

DAY_S = 86_400


def resend_all(cluster, seen, retired_below=3):
    """Return the resends that were rightly taken for new requests, since their keys had expired."""
    age_s = time.time() - seen["at"]
    new = []
    for request in seen["requests"]:
        first = request["answer"]
        key = request["headers"].get("Idempotency-Key")
        headers = request["headers"] | {"Idempotency-Key": key or first["id"]}
        reply = complete(cluster.gateways[0], request["tenant"], request["body"], headers)
        if reply.status_code != 200:
            assert reply.status_code == 410, reply.text
            assert request["generation"] < retired_below or age_s > DAY_S - 3600, reply.text
        elif reply.json()["id"] == first["id"]:
            assert reply.json()["choices"] == first["choices"]
        else:
            assert key and age_s > DAY_S - 3600, f"{first['id']} got a second answer"
            new.append(request | {"answer": reply.json()})
    return new


def check_exports(cluster, seen, lines=LINES):
    details_expired = time.time() - seen["at"] > 6 * DAY_S
    for export in (each for each in seen["exports"] if each["words"][2] in lines):
        if not details_expired or export["since"] % 3600 == export["until"] % 3600 == 0:
            assert cluster.run(*export["words"]).stdout == export["text"], export["words"]
