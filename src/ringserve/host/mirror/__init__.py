"""The mirror: a copy, in each standby's host memory, of the most useful part of a ring's KV cache.

The head chooses whole blocks (`head.mirroring`), its heartbeats tell every host (`feed`),
and each host sends its layers of those blocks (`sender`) to the standby,
which files them by stage (`image`). A stage that starts on the standby begins with its image.

Nothing here has to be right for an answer to be right. Each copy has its block's stamp and
checksum, so a torn, stale or missing one only fails the next survey (`head.survey`), and is
computed again. journal/decisions/mirror.md has the alternatives and their numbers.
"""
