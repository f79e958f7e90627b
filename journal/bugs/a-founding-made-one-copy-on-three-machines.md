# A founding made one copy on three machines

**Found by** a tester of the operator's tools, who gave three seeds the manual's `--name`. `cluster init` succeeded, with one copy for good. If a seed was renamed before the founding, `init` never succeeded.

**Cause.** Seeds were folded into a set of ids, which come from names. And a process identified each seed address only once.

**Fix.** A seed is known by its id and its start, and two starts under one name refuse the founding. So do seeds on different hosts whose shared `--machine` would cost a copy. An address whose node does not answer is identified again.

**Tests.** `seeds_that_share_a_name_found_nothing_until_they_are_renamed`, `seeds_on_different_hosts_must_not_share_a_machine`.
