"""The HTTP/1 server that a gateway and the live page share."""
