# The console acted on more than it showed

**Found by** a tester who used the console in Chromium as an operator would. There were nine faults.

| What happened | Cause | Now |
|---|---|---|
| After a search that found 20 failures, "Dismiss all" took all 320. | The search narrowed only the list, and the filters only the buttons. | Both narrow both. The question gives the count. What a search finds is dismissed by id, since the node knows no search. |
| A feed showed the key `2024` as `~2024`, and the search of failures missed it. | Keys of digits carry a mark to keep their order, and only one function took it off. | `written` and `entriesOf` do, for all views. |
| "Retry all" stopped in silence when its view was left. | It used the view's signal. | It has its own, holds the tab, and says so if it fails. |
| A feed showed 50 of a commit's 80 changes, and no note. | | It has a note. |
| A dead node was noticed after 52 s on Ranking, and a node that had died was offered in its place. | Only a view's own requests noticed, and the list of nodes only grew. | Each view asks `/healthz` every 1.25 s. The admin's list is replaced every 3 s. |
| A token with only `read` began on three errors. | | The first view goes by its rights. |
| Causes did not find another space's event. | | It opens the space that the id names. |
| A prefix left the list when its releases ended. | | It stays listed. |
| On a phone, the list stayed paused after a tap. | `:hover` sticks on a touch screen. | It counts only where there is a pointer. |

**What stays.** A space's token is offered another node only if one has led its space. Nothing else tells such a token a node's address, and a new route for that would be a feature.

Dismissing everything by id was weighed, since it never takes a failure that came after the count. It would take minutes for 100,000, so without a search the question says that those go too.

**Tests.** `all-failures.test.ts`, `feeds.test.ts`, and "a view that seldom asks…" in `trouble.test.ts`.
