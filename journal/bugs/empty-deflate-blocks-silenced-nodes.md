# Answers of empty deflate blocks silenced nodes

**Found by** a tester of the connectors. A receiver answered 16 requests with 508 KiB of empty blocks. Shards lost their leaders over 30 times in a minute, and most posts failed.

**Cause.** Only the output of decompression was bounded. Such a body takes 1.5 s, and it ran on the runtime that carries the node's links.

**Fix.** A body that nobody will see is not decoded. Any other with a coding goes to [the threads for answers](costly-answers-froze-the-cluster.md).

**Cost.** Two changes of thread for each compressed answer. It was not timed.

**Test.** `events_go_on_while_costly_answers_are_decompressed`.
It also passes on 0.4.0, so this bug still lacks a test that shows it. The tester's three-node script passes with the fix.
