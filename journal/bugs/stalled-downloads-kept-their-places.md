# Stalled downloads kept their places

**Found by** a tester of the fixes. Counting large answers against memory had brought it in.

**How it showed.** 170 hosts of one space answered quickly, and then stalled in answers over 32 KiB. The space's large answers from sound hosts waited until those timed out, which can take ten minutes. For a host that had not answered before, about 100 were enough.

**Cause.** An answer kept its place however slowly it came. Any reserve can be used up so.

**Fix.** An answer that has needed over 5 s for 16 KiB hands its host's single place to the first waiter whose host has none, and ends as after a timeout. It keeps only its status and `Retry-After`, so no memory goes uncounted. No space takes from one that holds fewer.

Two rules keep slow hosts from ending each other's attempts for ever: the common places are never taken away, and a host that has lost its place takes no other's for a minute.

| Other option | Verdict |
|---|---|
| Count bytes in place of answers | Hosts that stall late fill the same room. |
| Go by silence | A byte a second defeats it. |
| Keep unfinished answers on disk | They can quote secrets, and the disk would need a bound of its own. |

**Cost.** Where over 60 of a space's hosts are that slow at once, a request can be sent again although its answer would have come. A waiter needs 5 s for each 64 stalling hosts that came before it.

**Tests.** `hosts_that_were_quick_and_then_stall_or_trickle_…` on real processes, `a_stalled_single_place_goes_to_…` and `spaces_whose_hosts_stall_pass_places_on_…`.
