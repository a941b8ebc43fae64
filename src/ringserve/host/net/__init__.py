"""TCP connections between nodes, and the transport that carries rows over them."""
