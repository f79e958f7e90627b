# The export to this machine went through a proxy, or lost its key

Found by a tester of the export. `HTTP_PROXY` got the collector's key and the log lines, though the collector was on loopback. And `--otlp-header` silently replaced `OTEL_EXPORTER_OTLP_HEADERS`.

**Cause.** Both were the libraries' defaults.

**Fix.** Plain HTTP to loopback uses no proxy. The option adds to the variable.

**Test.** `cli/tests/api/otlp.rs`: `a_collector_on_this_machine_…`.
