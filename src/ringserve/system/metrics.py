"""Writes a Prometheus page from plain numbers."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from types import SimpleNamespace
from typing import Any

from prometheus_client import PROCESS_COLLECTOR, core, generate_latest

Metric = core.Metric
Counters = core.CounterMetricFamily
Gauges = core.GaugeMetricFamily
Histograms = core.HistogramMetricFamily
Kind = type[Counters | Gauges | Histograms]


def page(metrics: Iterable[Metric]) -> bytes:
    """These, and then the process's own."""
    found = [*metrics, *PROCESS_COLLECTOR.collect()]
    return generate_latest(SimpleNamespace(collect=lambda: found))


def family(kind: Kind, name: str, text: str, by: Sequence[str], rows: Mapping[Any, Any]) -> Metric:
    """`rows` has a number or a histogram for each tuple of labels."""
    made = kind(name, text, labels=by)
    for labels, value in rows.items():
        if isinstance(made, Histograms):
            bounds = [*(str(float(bound)) for bound in value.bounds), "+Inf"]
            buckets = list(zip(bounds, accumulate(value.counts), strict=True))
            made.add_metric([*map(str, labels)], buckets, value.total)
        else:
            made.add_metric([*map(str, labels)], value)
    return made
