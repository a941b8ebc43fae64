"""After `check` has cached a URL, `load` sees a shard change while it reads, yet serves half of each release.

The upload starts only after `load` has begun, and its second shard takes longer than the load.
--control: no `check` first. The same upload is then refused.
"""
import shutil

import sources
from rig import CONTROL, Broken, main
from scene import boot_apart, plan, tell

FIRST, SECOND = (f"model-0000{n}-of-00002.safetensors" for n in (1, 2))


def scenario(rig):
    web, rings = sources.server(rig), {"east": ["h1", "h2"]}
    old, new, current = (sources.llama(rig, n, s, shards=2) for n, s in (("v1", 1), ("v2", 2), ("current", 1)))
    boot_apart(rig, ["h1", "h2"])

    def answers():
        return [rig.answer(prompt=f"Hello {i}")[0] for i in range(10)]

    right = []
    for folder in new, old:
        rig.run("load", plan(rig, folder.name, folder, rings))
        right.append(answers())
    path = plan(rig, "current", f"{web.url}/current", rings)
    if not CONTROL:
        rig.run("check", path)
    heads = []

    def upload(request):
        if request.command == "HEAD" and request.path.endswith(FIRST):
            heads.append(1)
            if len(heads) == 2:
                shutil.copy(new / FIRST, current / FIRST)

    web.hook = upload
    code = tell(rig, "load", path).returncode
    if len(heads) < 2:
        raise Broken("the upload never began")
    shutil.copy(new / SECOND, current / SECOND)
    wrong = sum(got not in both for got, *both in zip(answers(), *right))
    return wrong > 0, f"load exited {code}; {wrong} of 10 answers are neither v1's nor v2's"


main(scenario)
