"""A link's own measure of its speed, against a model of a shaped wire."""

import pytest

from ringserve.host.net.meter import FRESH_S, MIN_WINDOW_BYTES, QUEUE_S, Meter
from ringserve.protocol.tcp import Path

BUCKET_BYTES = 256 << 10


class Wire:
    def __init__(self, round_trip_s=0):
        self.meter, self.now, self.acknowledged = Meter(Path(round_trip_s)), 0, 0

    def carry(self, size, rate, times=1, pause_s=0):
        """After a rest, the shaper's bucket passes at once."""
        for _ in range(times):
            self.now += 0.05
            self.meter.observe(self.acknowledged, False, self.now)
            for done in range(0, size, step := 64 << 10):
                self.now += step / rate * (done >= BUCKET_BYTES) + pause_s * (done == 10 * step)
                self.acknowledged += step
                self.meter.observe(self.acknowledged, True, self.now)


@pytest.mark.parametrize("rate", [15e6, 120e6, 1200e6])
def test_neither_bursts_nor_rests_nor_a_few_pauses_change_the_measure(rate):
    wire = Wire()
    wire.carry(BUCKET_BYTES, rate, 100)
    assert wire.meter.byte_s == 0 and wire.meter.wants_padding(wire.now)
    for _ in range(3):
        wire.carry(3 << 20, rate, 6)
        wire.carry(3 << 20, rate, pause_s=0.015)
    assert wire.meter.byte_s == pytest.approx(1 / rate)


def test_a_timed_link_counts_as_slower_only_if_it_mostly_stands_still():
    for pause_s, times_slower in (0, 1), (0.01, 1), (0.08, 2.5):
        wire = Wire()
        wire.carry(24 << 20, 1200e6, 3, pause_s)
        assert wire.meter.byte_s == pytest.approx(1 / 1200e6)
        assert wire.meter.sustained_byte_s == pytest.approx(times_slower / 1200e6, 0.1)


def test_the_measure_and_the_window_follow_a_change_of_speed():
    wire = Wire(round_trip_s=0.0005)
    for rate in 1200e6, 100e6, 1200e6:
        wire.carry(4 << 20, rate, 60)
        assert wire.meter.byte_s == pytest.approx(1 / rate)
        window = max(rate * (0.001 + QUEUE_S), MIN_WINDOW_BYTES)
        assert wire.meter.window_bytes == pytest.approx(window, 0.01)


def test_padding_is_wanted_only_while_there_is_no_fresh_sample():
    wire = Wire()
    wire.carry(8 << 20, 100e6)
    assert not wire.meter.wants_padding(wire.now)
    assert wire.meter.wants_padding(wire.now + FRESH_S + 0.1)


def test_a_tunnels_large_packets_and_jitter_do_not_shrink_the_measure():
    """Whatever the window, an acknowledgement takes 3.5 ms, or five times the least."""
    wire = Wire()
    wire.meter = Meter(Path(0.0014, 8 * 60_000))
    wire.carry(4 << 20, 40e6, 5)
    for _ in range(100):
        wire.carry(4 << 20, min(200e6, wire.meter.window_bytes / 0.0035))
    assert wire.meter.byte_s == pytest.approx(1 / 200e6)
