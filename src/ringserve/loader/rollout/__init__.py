"""Starts, switches, drains and retires rings, until they match the operator's intent."""
