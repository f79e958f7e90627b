# A page of upgraded programs could be far too large

**Found by** a reading of the code, and shown by a test.

**How it showed.** After an upgrade to code with a large manifest, a page of programs was several times its bound of 2 MiB.

**Cause.** A page counted the rows of the last deploys, but held the manifests of the upgrade.

**Fix.** It counts each program as it is sent.

**Cost.** Each program of a page is measured once.

**Test.** `a_page_of_programs_counts_the_manifests_that_an_upgrade_gave_them`.
