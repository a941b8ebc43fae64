"""Says where each request's time went: in a line of the access log, and in spans."""
