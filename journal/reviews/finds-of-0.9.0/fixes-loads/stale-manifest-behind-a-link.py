"""`load --manifest` misses that the plan's `model`, a symbolic link, now leads to other weights.

--control: the link stays, and the new weights are copied over the folder that it leads to.
"""
import shutil

from rig import CONTROL, main
from scene import model, plan, tell


def scenario(rig):
    rig.boot()
    old, new = model(rig, 1), model(rig, 2)
    (link := old.parent / "current").symlink_to(old)
    path = plan(rig, "p", link, {"east": ["h1", "h2"]})
    (manifest := rig.root / "m.json").write_text(rig.run("plan", "manifest", path, cluster=False).stdout)
    rig.run("load", path, "--manifest", manifest)
    before = rig.answer()[0]
    if CONTROL:
        shutil.copytree(new, old, dirs_exist_ok=True)
    else:
        link.unlink()
        link.symlink_to(new)
    code = tell(rig, "load", path, "--manifest", manifest).returncode
    same = rig.answer()[0] == before
    return code == 0 and same, f"load exited {code}; the old weights answer: {same}"


main(scenario)
