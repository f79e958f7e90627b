# Some memory is beyond the budget

**Found by** a review of everything that holds memory. It is still open. Three tests show it on the real cores, with no processes.

| What | In its test | Cause | Test |
|---|---|---|---|
| An open space's programs | 64 configs of 250 KiB take 16 MB, against a budget of 1 MiB | They are counted, but an executor needs all of them to open the space, and can evict none. | `known_issue_an_open_space_keeps_all_its_programs_…` |
| The bodies of requests | One space's requests to 800 hosts that hang hold 192 MiB, where the shard's rows may take 64 | Places count attempts, and not their bytes. | `known_issue_the_bodies_of_requests_…` |
| The documents of builds | 64 indexes over four documents of 1 MB take 210 MB by the executor's own count, against 1 MiB | Each build loads a first page before it knows what a document weighs, and builds do not take turns. | `known_issue_builds_of_indexes_load_…` |

**No fix was built.** Each needs a line of its own, in which hosts that hang or builds that stall must not hold up the others. The line for large answers [has that problem](../../docs/known-issues.md#delays).
