# A slow host filled its limit's window

**Found by** a tester of the rebuilt requests. No release had it.

**How it showed.** Webhooks to many hosts shared `atOnce: 5000`. One host hung with 600 of them, and a request to a sound host had not left after 30 s.

**Cause.** A request stayed in its limit's [window](../a-requests-state.md) after it had passed the limit. So 256 that waited for one host kept all later ones on the disk.

**Fix.** It leaves the window as it passes. A limit lets at most 10,000 through, and a shard keeps 40,000 of them, of which one space gets half. Beyond that, they stay in their windows.
A window for each limit and host was not built: a mailing to very many hosts would have come into memory whole.

**Test.** `a_host_that_hangs_holds_up_no_other_under_a_limit_that_has_room`.
