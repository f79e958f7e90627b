# A page of stale derived values was refused

**Found by** a tester of reads. A listing of 300 derived values of 1 MB got a final 413 just after a write, and a page once they were current.

**Cause.** The holder read all `limit` values under the limits of a run, and only then cut the page.

**Fix.** It reads 16 to 128 at a time, and stops at the page's size.

**Cost.** A long page of values that are not cached takes a round trip for each part.

**Test.** `a_page_of_stale_derived_values_ends_at_its_size_however_large_the_rest_are`.
