"""Sends each request's phases to an OpenTelemetry collector, within the caller's trace.

Spans are made once the request has ended, from its account, and so cost the streams nothing but
the interpreter's lock. The SDK reads its own `OTEL_` variables, such as those of the sampler.
"""

import logging
from typing import Any

from opentelemetry.context import Context
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import OTELResourceDetector, Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import SpanKind, StatusCode, format_trace_id, set_span_in_context
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from ringserve.gateway.explain.entry import Entry

ATTRIBUTES = {
    "method": "http.request.method",
    "path": "url.path",
    "status": "http.response.status_code",
    "error": "error.type",
    "id": "gen_ai.response.id",
    "model": "gen_ai.response.model",
    "prompt_tokens": "gen_ai.usage.input_tokens",
    "cached_tokens": "gen_ai.usage.cache_read.input_tokens",
    "completion_tokens": "gen_ai.usage.output_tokens",
    **{
        name: f"ringserve.{name}"
        for name in ("caller_id", "tenant", "generation", "ring", "attempts")
    },
}
"""OpenTelemetry's name for each field of the access log that a span has."""


class Spans:
    def __init__(self, url: str, gateway: str) -> None:
        # It would quote each malformed `tracestate`, with which any stranger could fill the disk.
        logging.getLogger("opentelemetry.trace.span").setLevel(logging.ERROR)
        own = Resource.create({"service.name": "ringserve", "service.instance.id": gateway})
        # At exit the SDK would wait for a collector that is down.
        self._provider = TracerProvider(
            resource=own.merge(OTELResourceDetector().detect()), shutdown_on_exit=False
        )
        self._provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(url)))
        self._tracer = self._provider.get_tracer("ringserve")

    def add(self, entry: Entry, line: dict[str, Any]) -> str | None:
        def nanoseconds(since_start_s: float) -> int:
            return round((entry.unix_time - entry.total_s + since_start_s) * 1e9)

        account = entry.account
        headers = {name.decode(): text.decode("latin-1") for name, text in entry.headers.items()}
        # Any path can be asked for, and collectors keep an index of names.
        name = f"{line['method']} {line['path']}" if account.marks else line["method"] or "HTTP"
        span = self._tracer.start_span(
            name,
            TraceContextTextMapPropagator().extract(headers, Context()),
            SpanKind.SERVER,
            {theirs: line[ours] for ours, theirs in ATTRIBUTES.items() if line[ours] is not None},
            start_time=nanoseconds(0),
        )
        if span.is_recording() and account.marks:
            parent = set_span_in_context(span)
            for phase, start, end in account.phases(entry.ended_at):
                child = self._tracer.start_span(phase, parent, start_time=nanoseconds(start))
                child.end(nanoseconds(end))
        is_callers = account.error == "cancelled" or account.status in range(400, 500)
        if account.error and not is_callers:
            span.set_status(StatusCode.ERROR)
        span.end(nanoseconds(entry.total_s))
        context = span.get_span_context()
        return format_trace_id(context.trace_id) if context.is_valid else None

    def close(self) -> None:
        self._provider.shutdown()
