# A log line that could not be written aborted the node

**Found by** a review of the code, and shown on real processes. The reader of the nodes' standard error went away, one node was killed, and the other two died as they logged that.

**Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same stream, and any panic ends a node.

**Fix.** `log_internal_errors(false)`. No other code of a running node prints. It costs the lines that cannot be written.

**Test.** `nodes_serve_although_no_line_of_their_logs_can_be_written`.
