"""The cluster of the `cluster` fixture, which can also lose its log and recover."""

import shutil

from ringserve.log import holder
from ringserve.proof.history import now
from ringserve.proof.local import LocalCluster, wait_for


class RecoverableCluster(LocalCluster):
    def lose_log(self, backup=None):
        """Destroy every copy of the log, and restart the loader on a backup or an empty disk."""
        [loader] = self.role("loader")
        self.wipe(loader)
        loader.faults["lost-log"] = now()
        for node in self.role("agent") + self.role("gateway"):
            shutil.rmtree(node.state_dir / holder.NAME, ignore_errors=True)
        if backup:
            shutil.copytree(backup, loader.state_dir, dirs_exist_ok=True)
        self.restart(loader)

    def backup(self):
        self.run("backup", folder := self.root / f"backup-{next(self._numbers)}")
        return folder

    def recover(self, *options):
        """Wait for the loader to halt or to miss its copies, and confirm what `recover` finds."""
        wait_for(lambda: {"halted", "awaiting_copies"} & {*self.problems()}, "the loader to halt")
        return self.json("recover", *options, *([] if "--plan" in options else ["--yes"]))
