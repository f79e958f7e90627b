# Spans had payloads, users and URLs

Found by a tester of releases and providers. The cluster's own messages for a bad URL, bad JSON and a missing right carried all three to the collector.

**Cause.** A failed run's span had its error's message.

**Fix.** No message is noted or exported, since a program's own may quote as much. A span has the error's code, and the event's id leads to the rest.

**Test.** `cli/tests/api/otlp.rs`: `a_chain_is_one_trace_…`, which used to expect the message.
