"""A right manifest is refused if the command's machine has Git LFS pointers at the model's path.

--older: it has last week's weights there. --control: it has nothing there.
"""
import shutil
import sys

from rig import CONTROL, main
from scene import boot_apart, disk, model, plan, tell


def scenario(rig):
    boot_apart(rig, ["h1", "h2"])
    path = plan(rig, "p", folder := model(rig, 2), {"east": ["h1", "h2"]})
    (manifest := rig.root / "m.json").write_text(rig.run("plan", "manifest", path, cluster=False).stdout)
    for host in "h1", "h2", "gw1":
        shutil.copytree(folder, disk(rig, host) / folder.name)
    if CONTROL:
        shutil.rmtree(folder)
    elif "--older" in sys.argv:
        shutil.copytree(model(rig, 1), folder, dirs_exist_ok=True)
    else:
        pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'a' * 64}\nsize 1\n"
        (folder / "model.safetensors").write_text(pointer)
    code = tell(rig, "load", path, "--manifest", manifest).returncode
    return code != 0, f"every node has the manifest's weights, and load exited {code}"


main(scenario)
