"""Names the runs that a node has links to."""

from collections.abc import Iterable, Mapping

from ringserve.protocol.link import Link


def incarnations(dialled: Iterable[str], links: Mapping[str, Link]) -> dict[str, int]:
    return {host: links[host].peer.incarnation for host in dialled if host in links}
