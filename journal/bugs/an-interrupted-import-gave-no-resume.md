# An interrupted import gave no `--resume`

**Found by** a tester of the clients. After Ctrl-C it had written half of the file, and printed nothing.

**Cause.** No signal was handled.

**Fix.** An import, and `post --events`, note their place before each batch. A thread prints the advice for it at SIGINT or SIGTERM, and ends the process before another batch can begin.

**Test.** `an_interrupted_import_or_post_says_how_to_go_on`.
