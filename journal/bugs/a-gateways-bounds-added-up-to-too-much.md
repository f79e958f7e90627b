# A gateway's bounds added up to more than the manual allows

**Found by** adding them up. No process was driven to them.

**How it would show.** Watches, watched queries and WebSockets' waiting requests could each take 512 MiB, whatever `--memory` was. The manual allows a node with 128 MiB 792 in all.

**Fix.** The three share one bound: half of `--memory`, but at least 160 MiB. Each may have what the others leave, and an eighth in any case. It lies [apart from the budget](../budget-outside-the-executor.md#what-clients-keep).

**Cost.** With the default `--memory` each alone has as much as before, but not all at once. A smaller node takes fewer.

**Test.** `watches_queries_and_sockets_share_one_bound_…`.

Two gaps that earlier files list had been closed already: a socket's answers of up to 512 bytes (`tiny_answers_that_nobody_takes_…`), and a shared result that one watch is left with (`a_shared_result_counts_once_…`).
