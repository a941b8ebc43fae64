"""A script writes the keys file again in place (`export-keys > keys.toml`), a line every 0.1 s, with the same keys.
The last tenant gets 401 meanwhile. --control writes as slowly to another file, and renames it."""
import threading, time
import rig as rigs


def scenario(rig):
    keys, lines = rig.root / "keys.toml", [f't{i} = "sk-{i:030}"\n' for i in range(40)]
    keys.write_text("".join(lines))
    rig.boot(gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("a", 1))
    key = {"Authorization": f"Bearer sk-{39:030}"}
    rig.answer(headers=key)

    def write():
        path = rig.root / "new.toml" if rigs.CONTROL else keys
        with open(path, "w", buffering=1) as file:
            for line in lines:
                file.write(line)
                time.sleep(0.1)
        path.rename(keys)

    (writer := threading.Thread(target=write)).start()
    got = []
    while writer.is_alive():
        got.append(rig.ask(headers=key, max_tokens=1)[0])
        time.sleep(0.1)
    return 401 in got, f"{got.count(401)} of {len(got)} requests with a key that was never removed got 401"


rigs.main(scenario)
