"""The keys file is saved in place, a line every 50 ms. The first 30 of 40 tenants are replaced.

--control saves the old lines again, just as slowly.
"""
import threading, time
from collections import Counter
from rig import CONTROL, main


def lines(name):
    return [f'{name}{i} = "{name}-key-0123456789abcdef-{i}"\n' for i in range(40)]


def scenario(rig):
    keys = rig.root / "keys.toml"
    old, new = lines("old"), lines("new")[:30]
    keys.write_text("".join(old))
    rig.boot(gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("a", 1))

    def save():
        with keys.open("w", buffering=1) as file:
            for line in old if CONTROL else new + old[30:]:
                file.write(line)
                time.sleep(0.05)

    (saving := threading.Thread(target=save)).start()
    seen, refused = Counter(), []
    while saving.is_alive():
        status, _ = rig.ask(headers={"Authorization": "Bearer old-key-0123456789abcdef-39"}, max_tokens=1)
        seen[status] += 1
        refused += [time.monotonic()] * (status == 401)
        time.sleep(0.03)
    return bool(refused), f"{dict(seen)}; refused for {refused[-1] - refused[0] if refused else 0:.1f} s"


main(scenario)
