"""Starts a program as if its machine had booted again, in a mount namespace of its own."""

import uuid


def rebooted(rig, argv):
    (boot := rig.root / f"boot-{uuid.uuid4().hex}").write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    return ["unshare", "-rm", "sh", "-c", script, boot, *argv]
