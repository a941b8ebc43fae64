"""The clients of a cluster that an earlier release wrote."""

from tests.migrate import folders
from tests.migrate.write import LINES, complete

DAY_S = 86_400


def resend_all(cluster, seen, retired_below=3):
    """The upgrade gives each key a whole new day, so no resend may get a second answer."""
    is_old = folders.now() - seen["at"] > DAY_S
    for request in seen["requests"]:
        first = request["answer"]
        key = request["headers"].get("Idempotency-Key")
        headers = request["headers"] | {"Idempotency-Key": key or first["id"]}
        reply = complete(cluster.gateways[0], request["tenant"], request["body"], headers)
        if reply.status_code != 200:
            assert reply.status_code == 410, reply.text
            assert request["generation"] < retired_below or is_old, reply.text
        else:
            assert reply.json()["id"] == first["id"], f"{first['id']} got a second answer"
            assert reply.json()["choices"] == first["choices"]


def check_exports(cluster, seen, lines=LINES):
    details_expired = folders.now() - seen["at"] > 6 * DAY_S
    for export in (each for each in seen["exports"] if each["words"][2] in lines):
        if not details_expired or export["since"] % 3600 == export["until"] % 3600 == 0:
            assert cluster.run(*export["words"]).stdout == export["text"], export["words"]
