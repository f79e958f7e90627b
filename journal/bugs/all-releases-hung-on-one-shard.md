# All releases hung on one shard

**Found by** a review of the journal. With the library's three stores stopped, an event in a sound shard got no answer in 60 s.

**Cause.** Only that shard had the code.

**Fix.** A [spare copy in a second shard](../lost-code.md#the-librarys-shard-is-away-or-given-up). It does not help if the same stores hold both, which later moves can bring about.

**Test.** `a_release_runs_from_its_spare_copy_once_the_library_has_been_given_up`. `a_release_whose_code_was_given_up_…` shows what stays.
