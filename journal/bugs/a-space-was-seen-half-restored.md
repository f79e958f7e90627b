# A space was seen, written and run while half restored

**Found by** a reading of the manual, which told the operator to pause the space's writers. A tester of the operator's tools showed that its deploys fired `onChange`, which changed the restored documents and sent effects.

**Cause.** `restore --space` was ordinary commits and deploys. Any limit could also stop it half-way, such as that of a full space which the restore would have shrunk.

| Option | Verdict |
|---|---|
| One log entry | An entry has a limit of size, and a space is larger. |
| Write under a new generation, and switch to it | Every key would need a generation. |
| Copy the raw rows | Versions would go backwards. |
| Close the space, make commits and deploys inside, and open it | Chosen. |

**Fix.** A closed space has no holder and refuses clients, watches and deliveries. Its changes skip triggers, and pass the limits on its size and on its executor's backlog. It is closed only once the triggers of earlier writes have fired. Eight steady writers put that off for 8 to 13 s, so writers are now kept off meanwhile. The store compares the documents, since nobody can read a closed space. Closing and opening each go under an idempotency key, or a late copy would close the space for good. Programs go back as they were compiled, so no compiler can refuse one half-way. In another cluster, the space also brings what keeps its name's former tenants out.

**Cost.** The space is unavailable meanwhile. An interrupted run leaves it closed until it is repeated, since opening it by a timeout would show the half. No backup can be taken in that time, as it could not restore that space.

**Tests.** `a_space_that_is_being_put_back_runs_nothing_and_keeps_its_work_whoever_leads`, `a_space_that_is_put_back_into_another_cluster_keeps_its_former_tenant_out`, and those of `api/put_back.rs`.
