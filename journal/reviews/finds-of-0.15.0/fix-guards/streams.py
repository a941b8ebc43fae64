"""Streams that run on threads, and note when their tokens come."""

import json
import threading
import time

from web import send


class Stream(threading.Thread):
    def __init__(self, address, key, prompt, tokens, headers=None, **fields):
        super().__init__(daemon=True)
        body = {"model": "m", "prompt": prompt, "max_tokens": tokens, "stream": True, "ignore_eos": True, **fields}
        self.args = address, "POST", "/v1/completions", body, key, headers
        self.times, self.status, self.error, self.done, self.event_id, self.first = [], 0, "", False, "", None
        self.start()

    def run(self):
        try:
            self.response = response = send(*self.args, timeout=200)
            self.status = response.status
            if response.status != 200:
                self.error = response.read().decode()
            for line in response:
                if line.startswith(b"id: "):
                    self.event_id = line[4:].strip().decode()
                elif line.startswith(b"data: [DONE]"):
                    self.done = True
                elif line.startswith(b'data: {"error') or b'"type":"error"' in line:
                    self.error = line.decode()
                elif line.startswith(b"data: "):
                    self.first = self.first or json.loads(line[6:])
                    self.times.append(time.monotonic())
        except Exception as error:
            self.error = self.error or repr(error)


def running(streams, seconds=1):
    time.sleep(seconds)
    now = time.monotonic()
    return sum(bool(s.times) and s.times[-1] > now - seconds for s in streams)


def most_at_once(streams, since=0):
    """Of the streams that began after `since`, by their first and last tokens, less a margin."""
    spans = [(s.times[0] + 0.15, s.times[-1] - 0.15) for s in streams if s.times and s.times[0] > since]
    return max((sum(a <= at < b for a, b in spans) for at, _ in spans), default=0)
