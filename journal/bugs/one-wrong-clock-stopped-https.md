# One wrong clock stopped HTTPS, and spoilt signatures

**Found by** a tester of the connectors. A leader that was 100 days ahead refused every certificate, although it knew the right time from the others. In a doubt, another signed requests ten minutes in the past, and their receivers refused them for good.

**Cause.** rustls read the machine's clock, and signing ignored the doubt.

**Fix.** rustls gets the latest time that the cluster holds possible. While clocks differ by over a minute, a secure connection that fails is no attempt. Nothing is signed while they differ by over two.

**Cost.** Signed requests wait for as long as such a doubt lasts. A dead HTTPS host is then dialled once a second by each attempt.

**Tests.** `a_leader_whose_clock_is_wrong_judges_certificates_by_the_others`, `nothing_is_signed_while_clocks_differ_by_minutes`.
