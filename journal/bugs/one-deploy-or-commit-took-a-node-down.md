# One deploy or commit took a node down

**Found by** four testers, apart. The node that took the space over then fared the same.

| How it showed | Cause | Fix |
|---|---|---|
| A commit under 2,000 indexes held its lane for a minute. | Each document visited each index, and each visit woke every build. | A commit or run visits each range's reader once, with its sorted ids. |
| Upgrading 4,000 programs to 25,000 derived values each took gigabytes. | Nothing bounded programs times names. | A space's declarations and indexes have limits. Only an increase is refused, and never in a restore. |
| A chain of 3,000 values of 1 MB filled the executor's memory. | Values that others waited for were made however much was unsent. | With 64 MiB unsent, a value over 1 KiB waits for a wave. |
| A right with a host of 30 MB held the thread for sockets. | Punycode ran before the length was checked. | The length comes first. |

**Cost.** Two new limits. A deploy that adds an index, or has over 16 entries, reads all programs if the leader has no count at hand. A value that must wait runs twice.

An executor also holds all of a space's `config` and `acceptFrom`, so those have a limit of the same kind. It is what one run may read.

**Tests.** `many_ids_find_the_same_readers_as_each_alone_but_only_once`, `a_space_takes_only_so_many_declarations`, `a_space_takes_only_so_much_config`, `a_chain_of_large_values_is_made_no_faster_than_it_is_stored`, `a_long_host_is_refused_before_it_is_encoded`.
