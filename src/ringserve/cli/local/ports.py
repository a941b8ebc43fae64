"""Holds a port for a node, also while that node is down.

A socket that is bound with SO_REUSEADDR but does not listen lets the node bind the same port. The
kernel gives such a port to no outgoing connection, and to nobody who asks for any free port.
"""

import socket

HOST = "127.0.0.1"
FAR_HOST = "127.0.0.2"
"""Also loopback. But a link to it comes from `HOST`, so its ends take each other for far apart."""


def reserve(port: int, host: str = HOST) -> socket.socket:
    """Hold this port, or for 0 a free one. Raise `OSError` if something listens there."""
    reservation = socket.socket()
    try:
        # Asking for a free port with the option already set could share another's reservation.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port != 0)
        reservation.bind((host, port))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
    except OSError:
        reservation.close()
        raise
    return reservation
