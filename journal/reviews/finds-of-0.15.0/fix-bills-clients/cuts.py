"""Opens, cuts and resumes streams."""
import threading
import time

import books
from rig import Broken

KEY = {"Authorization": "Bearer sk-" + "a" * 24}


def boot(rig, limit):
    keys = rig.root / "keys.toml"
    keys.write_text(f'a = {{ key = "sk-{"a" * 24}", {limit} }}\n')
    rig.boot(gateway_options=("--api-keys", keys))


class Stream:
    """Reads in the background, and remembers the last whole event's id and the copy."""

    def __init__(self, rig, body, headers):
        self.rig, self.body, self.headers = rig, body, headers
        self.times, self.copy, self.last, self.tail, self.is_cut = [], [], None, b"", False
        self.connection = books.send(rig.addresses["gw1"], body, headers, timeout=200)
        self.response = self.connection.getresponse()
        self.status = self.response.status
        self.thread = threading.Thread(target=self._read, daemon=True)
        self.thread.start()

    def _read(self):
        name, copy = None, []
        try:
            while not self.is_cut and (line := self.response.readline()):
                self.tail = (self.tail + line)[-400:]
                if line.startswith(b"id:"):
                    name = line[3:].strip().decode()
                elif line.startswith(b": copy "):
                    copy.append(line[7:].strip().decode())
                elif line == b"\n" and name:
                    self.last, self.copy, copy = name, self.copy + copy, []
                    self.times.append(time.monotonic())
        except Exception as error:
            self.tail += repr(error).encode()
        self.response.close()
        self.connection.close()

    def begun(self, events=20):
        end = time.monotonic() + 20
        while len(self.times) < events:
            if self.status != 200 or time.monotonic() > end:
                raise Broken(f"a stream did not begin: {self.status} {self.tail}")
            time.sleep(0.01)
        return self

    def cut(self):
        self.is_cut = True
        self.thread.join()

    def resume(self):
        body = {k: v for k, v in self.body.items() if k != "ringserve_copy"}
        body |= {"ringserve_copy": " ".join(self.copy)} if self.copy else {}
        return Stream(self.rig, body, self.headers | {"Last-Event-ID": self.last})


def body(prompt, tokens, **more):
    return {"model": "m", "prompt": prompt, "max_tokens": tokens, "ignore_eos": True, "stream": True, **more}
