# An attempt that broke off was exported as sound

Found by a tester of the export. Attempts that failed after a 200's head had spans without an error, and counted as `2xx`.

**Cause.** Only the status was looked at.

**Fix.** Such a span keeps its status, and has the error `broken_answer`. The metric counts it as `no_answer`.

**Test.** `cli/tests/api/otlp.rs`: `an_attempt_whose_answer_breaks_off_…`.
