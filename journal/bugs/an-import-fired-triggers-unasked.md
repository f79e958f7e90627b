# An import fired triggers unasked

**Found by** a tester of the operator's tools. An export that was imported into its deleted name, under a release, fired every `onChange` again.

**Cause.** The check beforehand named no tenant, so the space got its release only with the commit. A deploy between check and commit did the same.

**Fix.** The check names the tenant. From version 7 the commit itself refuses to fire one.

**Test.** `an_import_fires_no_trigger_unasked_in_a_deleted_name_or_of_a_program_that_comes_meanwhile`.
