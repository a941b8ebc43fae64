"""Problems with the files of API keys, either of which can leave a revoked key working."""

from collections import defaultdict
from collections.abc import Iterator

from ringserve.loader.fleet import Fleet
from ringserve.protocol.operator import Problem


def problems(fleet: Fleet) -> Iterator[Problem]:
    """A gateway with no such file listens only on loopback, and is left out."""
    alike: defaultdict[tuple[bytes, int], list[str]] = defaultdict(list)
    for name, gateway in sorted(fleet.gateways.items()):
        if file := gateway.as_gateway.api_keys:
            alike[file.digest, file.keys].append(name)
            if file.problem:
                text = f"gateway {name} still uses its old API keys: {file.problem}"
                yield Problem("api_keys_rejected", text)
    if len(alike) > 1:
        sides = (f"{keys:,} on {', '.join(names)}" for (_, keys), names in alike.items())
        text = f"the gateways' API keys or tenants' limits differ (keys: {'; '.join(sides)})"
        yield Problem("api_keys_differ", text)
