# Some memory is beyond the budget

**Found by** a review of everything that holds memory. This part is still open.

| What | In its test | Cause | Test |
|---|---|---|---|
| What an open space's programs declare | 10,000 derived values take over 2 MiB, against a budget of 1 MiB | They are counted, but an executor needs the whole graph to tell what a write changes, and can evict none of it. | `known_issue_an_open_space_keeps_all_that_…` |

**Fixed.**

- **Configs.** 64 of 250 KiB took 16 MB. The view now has only the hash of a config over 1 KiB. A lane that is short of memory evicts the configs themselves, and a run loads its own again with a page of programs. A page has up to 2 MiB, so a cache that is merely full evicts none. `acceptFrom` is no longer kept at all. Test: `an_open_space_lets_go_of_large_configs_…`.
- **Builds.** 64 indexes over four documents of 1 MB took 210 MB, since each build loaded a first page before it knew what a document weighs. A build now takes 4 MiB from [the node's budget](../one-budget.md) for its pages, and gives back what they do not need. Test: "builds" in `every_kind_of_work_…`.
- **[The bodies of requests](requests-bodies-were-beyond-the-budget.md).**
