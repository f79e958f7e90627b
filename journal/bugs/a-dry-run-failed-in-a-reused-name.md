# A dry run failed in a reused name

**Found by** a tester of releases. `deploy --dry-run` got `wrong_tenant`.

**Cause.** The command took it for a read, which names no tenant, and the gateway for a write.

**Fix.** The request always names the tenant.

**Test.** `a_projects_dry_run_learns_the_tenant_of_a_reused_name`.
