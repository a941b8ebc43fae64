"""Whether a ring's rows get through in time, and if not, at which host they stop."""
