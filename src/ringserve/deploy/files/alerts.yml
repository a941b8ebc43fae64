# Prometheus alert rules. They expect one cluster, and jobs whose names start "ringserve".
groups:
  - name: ringserve
    rules:
      # In a rename only one of a model's two names serves, so the loader's word excuses the other.
      - alert: RingserveCannotAnswer
        expr: >-
          absent(ringserve_gateway_healthy) or (
          max by (model_name) (ringserve_gateway_healthy) == 0
          unless (max by (model_name) (ringserve_load_serving) == 0 unless on () ringserve_problems{kind="no_ring"}))
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No gateway is up with a ring that can answer {{ $labels.model_name }}. `ringserve status` says why.

      - alert: RingserveRefusingRequests
        expr: >-
          sum(rate(ringserve_gateway_errors_total{code=~"overloaded|no_ring|stalled|store_unavailable|too_many_connections"}[5m]))
          > 0.05 * sum(rate(vllm:request_success_total{finished_reason!="abort"}[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: More than one request is refused or cut for every 20 that are answered.

      - alert: RingserveHalted
        expr: ringserve_problems{kind="halted"}
        labels: { severity: page }
        annotations:
          summary: The log has lost commits. No standby takes over until you run `ringserve recover`.

      - alert: RingserveAwaitingCopies
        expr: ringserve_problems{kind=~"awaiting_copies|copies_away|awaiting_marks"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The loader changes nothing until more nodes return. `ringserve status` names them.

      - alert: RingserveStoreDown
        expr: ringserve_problems{kind=~"store_down|store_lost"}
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The replicated store commits nothing, so no stage moves. `ringserve status` says why.

      # The next six have no wait, so that each shows within 15 s. They are not meant to page.
      - alert: RingserveNoService
        expr: ringserve_problems{kind=~"nothing_loaded|no_ring|no_gateway"}
        labels: { severity: warning }
        annotations:
          summary: "A model's clients cannot be answered: {{ $labels.kind }}."

      - alert: RingserveRequestsRefused
        expr: ringserve_problems{kind="requests_refused"}
        labels: { severity: warning }
        annotations:
          summary: Requests are being refused. `ringserve status` says how many, and why.

      - alert: RingserveStreamsCut
        expr: ringserve_problems{kind="streams_cut"}
        labels: { severity: warning }
        annotations:
          summary: Answers are being cut after their first token.

      - alert: RingserveLinkSlow
        expr: ringserve_problem_hosts{kind="link_slow"}
        labels: { severity: warning }
        annotations:
          summary: The link out of {{ $labels.host }} limits its ring.

      - alert: RingserveHostSick
        expr: ringserve_problem_hosts{kind="host_sick"}
        labels: { severity: warning }
        annotations:
          summary: Rows do not get through host {{ $labels.host }} in time.

      - alert: RingserveDiskFull
        expr: ringserve_problems{kind="disk_full"}
        labels: { severity: warning }
        annotations:
          summary: A disk is full. `ringserve status` says whose.

      - alert: RingserveGatewayFull
        expr: ringserve_problems{kind="gateway_full"}
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A gateway has used up its core, and refuses requests. `ringserve status` says which.

      - alert: RingserveApiKeysStale
        expr: ringserve_problems{kind=~"api_keys_rejected|api_keys_differ"}
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A revoked API key may still work: {{ $labels.kind }}. `ringserve status` says where."

      - alert: RingserveNoStandby
        expr: ringserve_problems{kind="no_standby"}
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: A ring has used up its standbys, so the next lost host stops it.

      - alert: RingserveLoadFailed
        expr: ringserve_problems{kind="load_failed"} or ringserve_notes{kind="load_failed"}
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The newest load failed. `ringserve status` says why.

      - alert: RingserveLatencyMissed
        expr: ringserve_problems{kind="latency_missed"}
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: More than one answer in 20 misses the plan's latency aims.

      - alert: RingserveRingNearlyFull
        expr: >-
          ringserve_ring_bottleneck * on (generation, ring) group_left ()
          ringserve_ring_capacity_used_ratio > 0.9
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Ring {{ $labels.ring }} is over 90% full, by {{ $labels.resource }}.

      - alert: RingserveNoLoader
        expr: absent(ringserve_loader_leading == 1)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: >-
            No loader leads. Serving goes on, but nothing can be loaded, a restarted host cannot
            rejoin, and the ring, stage and host alerts are blind.

      - alert: RingserveLeaseEnding
        expr: ringserve_gateway_lease_seconds < 23 * 3600
        for: 2m
        labels: { severity: page }
        annotations:
          summary: >-
            No loader renews the lease of gateway {{ $labels.instance }}. It admits no request after
            {{ $value | humanizeDuration }}.

      - alert: RingserveRingDown
        expr: >-
          ringserve_ring_healthy == 0 and ringserve_ring_serving == 1
          and ringserve_ring_drained == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Ring {{ $labels.ring }} of generation {{ $labels.generation }} cannot answer.

      - alert: RingserveStageFailed
        expr: ringserve_stage_failed == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Stage {{ $labels.stage }} of {{ $labels.ring }} fails on {{ $labels.host }}.

      - alert: RingserveStageSlow
        expr: ringserve_stage_slow == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Stage {{ $labels.stage }} on {{ $labels.host }} slows ring {{ $labels.ring }}.

      - alert: RingserveNodeSilent
        expr: ringserve_node_connected == 0 and ringserve_node_drained == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The loader does not hear from {{ $labels.role }} {{ $labels.node }}.

      - alert: RingserveCacheNearlyFull
        expr: ringserve_ring_cache_used_ratio > 0.9
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Running sessions hold or have reserved over 90% of the cache of ring {{ $labels.ring }}.

      - alert: RingserveLoadStuck
        expr: ringserve_load_placing == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Generation {{ $labels.generation }} has been placing for half an hour.

      - alert: RingserveProblem
        expr: >-
          ringserve_problems{kind=~"ledger_down|keys_down|keys_awaited|usage_disk|usage_gap|clock_stepped|fetch_failing|host_problem|name_in_use|unsigned_news|tokenizer_failed|host_unreachable|standby_unfit|store_degraded"}
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "`ringserve status` reports {{ $labels.kind }}."

      - alert: RingserveTargetDown
        expr: up{job=~"ringserve.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.
