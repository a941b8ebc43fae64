"""Measures what a link can carry from the other end's acknowledgements, and sizes its window.

- Only time in which the link had work counts, and both lanes' bytes count alike. So neither a light
  load nor a wait behind the other lane makes the link look slow.
- The start of each busy period is left out, since a traffic shaper lets a burst pass at any speed.
- A pause of either end, or a window that is too small, only ever slows a sample. So the measure is
  the upper quartile.
- Only recent samples count, so a change of speed shows within seconds. When the traffic is too
  light to give any, the meter asks for padding.
- Prefill may have only a window's worth of bytes unacknowledged. So its queue stands in the sender,
  where decode can pass it, and not in the kernel or a switch.
"""

from collections import deque

from ringserve.host.net._pump import MAX_RECORD_BYTES, MIN_WINDOW_BYTES
from ringserve.protocol.tcp import Path

BURST_BYTES = 384 << 10
SAMPLE_BYTES = 2 << 20
"""Acknowledgements come in steps of up to 64 KiB, which is 3% of this."""
SAMPLE_S = 0.1
"""On a slow link, a sample ends after this long."""
MIN_SAMPLES = 3
MAX_SAMPLES = 100
FRESH_S = 2.0
"""With no sample for this long, padding makes one. Samples count for twice as long."""
QUEUE_S = 0.001
"""How much wire time prefill may queue beyond the sender. It covers the sender's own wake-up."""
RECORD_S = 0.0005
MIN_RECORD_BYTES = 64 << 10
"""A record costs both ends about 60 µs, so smaller ones would make a slow host slower still."""
FIRST_GUESS = 1.25e9
"""Bytes a second, until there are samples."""


class Meter:
    def __init__(self, path: Path, wanted_samples: int = MIN_SAMPLES) -> None:
        self._path = path
        self._wanted_samples = wanted_samples
        self.byte_s = 0.0
        """What a byte costs, or 0 while there are too few samples."""
        self._samples: deque[tuple[float, float]] = deque(maxlen=MAX_SAMPLES)
        """When each was taken, and its bytes a second."""
        self._looked_at = 0.0
        self._acknowledged = 0
        self._burst_ends = BURST_BYTES
        self._bytes = 0
        self._seconds = 0.0
        self._all_bytes = self._all_s = 0.0
        self._size(FIRST_GUESS)

    def observe(self, acknowledged: int, was_busy: bool, now: float) -> None:
        """`was_busy` says that the link has had work ever since the last call."""
        if not was_busy:
            self._burst_ends = acknowledged + BURST_BYTES
        elif self._acknowledged >= self._burst_ends:
            self._bytes += acknowledged - self._acknowledged
            self._seconds += now - self._looked_at
            if self._bytes >= SAMPLE_BYTES or (self._seconds >= SAMPLE_S and self._bytes):
                self._take_sample(now)
        self._acknowledged = acknowledged
        self._looked_at = now

    @property
    def sustained_byte_s(self) -> float:
        """`byte_s`, but higher if the link has stood still for most of its busy time."""
        return self.byte_s and max(self.byte_s, self._all_s / self._all_bytes / 2)

    def wants_padding(self, now: float) -> bool:
        return len(self._samples) < self._wanted_samples or now > self._samples[-1][0] + FRESH_S

    def padding_bytes(self, now: float) -> int:
        """How much would give the samples that it lacks."""
        samples = max(self._wanted_samples - len(self._samples), 1)
        return 2 * BURST_BYTES + samples * SAMPLE_BYTES if self.wants_padding(now) else 0

    def _take_sample(self, now: float) -> None:
        self._samples.append((now, self._bytes / self._seconds))
        self._all_bytes += self._bytes
        self._all_s += self._seconds
        self._bytes = 0
        self._seconds = 0.0
        while len(self._samples) > MIN_SAMPLES and self._samples[0][0] < now - 2 * FRESH_S:
            self._samples.popleft()
        if len(self._samples) >= MIN_SAMPLES:
            rates = sorted(rate for _, rate in self._samples)
            self._size(rates[len(rates) * 3 // 4])
            self.byte_s = 1 / self.rate

    def _size(self, rate: float) -> None:
        self.rate = rate
        # One round trip fills the path. The second lets a rate that was measured too low rise.
        in_flight = int(rate * (2 * self._path.round_trip_s + QUEUE_S))
        self.window_bytes = max(in_flight + self._path.packet_slack_bytes, MIN_WINDOW_BYTES)
        self.record_bytes = min(max(int(rate * RECORD_S), MIN_RECORD_BYTES), MAX_RECORD_BYTES)
