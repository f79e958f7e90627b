# A forced deletion said "Deleted" and left the name closed

**Found by** a tester of the operator's tools. A restore into a deleted name was killed just after it had closed that. `spaces delete --force` then exited 0, and the space still answered 503.

**Cause.** `--force` cannot look the tenant up, and names the first. A deletion for a former tenant counts as done if the name is not in use, and one that a restore has only closed is not.

**Fix.** A closed name counts as taken, so that deletion is refused and told the tenant. One without `--force` goes through.

**Cost.** None.

**Test.** `a_deletion_for_a_former_tenant_is_not_called_done_…`.
