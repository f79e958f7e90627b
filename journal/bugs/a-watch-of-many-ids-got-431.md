# A watch of many ids got 431

Found by a tester. `tidewell watch` could not name the 1,000 ids that a watch may have.

**Cause.** They went into the URL, and a request's head has about 32 KiB.

**Fix.** `POST S/watch` takes them as its body, and the command uses that.

**Test.** `cli/tests/api/command_links.rs`: `a_watch_takes_more_ids_…`.
