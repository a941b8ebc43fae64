"""Moves stages off hosts that are lost, sick or due for maintenance."""
