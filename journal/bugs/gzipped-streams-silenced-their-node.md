# Gzipped streams silenced their node

**Found by** a tester of what leaves a space.

**How it showed.** Beside 64 streamed answers of empty deflate blocks, a fifth of other spaces' posts failed.

**Cause.** Streams were inflated on the threads that carry links and clients. Only whole answers went to the threads for answers.

**Fix.** Streams go there too, 4 KiB at a time. In the tester's script none of 9,098 posts failed, or took over a second.

**Test.** `a_step_takes_little_of_a_body_that_gives_nothing` covers the steps. No test asserts on which thread they run.
