# Tracing libraries' headers were refused or dropped

Found by a tester of the export. Chromium blocked a page's post with such headers. And requests passed `traceparent` on without `tracestate`, against W3C Trace Context.

**Cause.** A preflight allowed a fixed list of headers, and a cause had no place for the state.

**Fix.** An allowed origin may send whichever headers it asks for. From version 7, up to 512 bytes of the state follow the `traceparent` in a cause's text, which changes no layout.

**Test.** `cli/tests/api/watches.rs`: `only_allowed_origins_…`, and `cli/tests/api/otlp.rs`: `a_chain_is_one_trace_…`.
