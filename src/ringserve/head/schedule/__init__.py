"""The arithmetic of scheduling: what steps cost, how a round is laid out, and what a ring carries.

`head.timetable` follows it in a ring's first device slot.
"""
