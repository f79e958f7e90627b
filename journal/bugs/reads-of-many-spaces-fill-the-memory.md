# Reads of many spaces fill the memory

**Open. Found by** a tester of the limits, in 0.6.0.

**How it showed.** 600 spaces each read 8 MB at the same moment, at the node that led them. With `--memory 128MiB` it reached 1,235 and 1,457 MiB, where the manual allows 807. With 1 GiB it just kept to the manual's rule.

**Cause,** from reading. `ReadLines` bounds each space's unsent answers, but not their sum. The transport has a total for another node. `send_with_receipt` has none for the node's own gateway.

**Planned fix.** One memory budget for each node, which an answer draws on before it is made. No fix was tried.

**Test.** `known_issue_answers_to_many_spaces_reads_…` adds up what `ReadLines` lets the readers make while no answer leaves. It measures no process, and would not notice a bound that is added elsewhere.
