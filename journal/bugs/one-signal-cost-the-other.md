# A collector that took no logs lost spans

Found by a tester of the export. One log line's 404 cost 27 to 52% of 90,000 spans. With 503 for logs, spans stopped within 5 s.

**Cause.** Spans and lines shared their room, their eight turns, and a warning after which nothing waited for room for a minute.

**Fix.** Each signal has its own place in the ring, its own room and its own turns. It stops waiting for room only from a wait in vain until the next batch ends. All 90,202 spans came.

**Cost.** While a collector takes neither, twice as much waits for it: up to `--trace-memory`. A note that both miss is counted twice.

**Test.** `cli/tests/api/otlp.rs`: `no_span_is_lost_or_held_up_…`.
