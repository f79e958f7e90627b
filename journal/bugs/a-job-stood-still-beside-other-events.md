# A job stood still beside other events

**Found by** a tester of events. A job of 1,000 events stood for as long as another program got ten posts a second.

**Cause.** It waited for sends that had been withdrawn or had bounced, and every run in the space renewed its patience.

**Fix.** The patience is renewed only when fewer sends are missing than at any time in that wait, so each wait ends.

**Tests.** `a_backlog_whose_sends_bounce_goes_on_…`.
