# A deploy after a rollback kept the wider rights

Found by testers of rights, of the clients and of the command.

- A release widened `can`, `acceptFrom` and `limits`, and was rolled back. Deploying the earlier project kept the wide values, as the space's own.
- A space's own config was lost once the project's had been the same for one release.
- `rollback --from` passed over a space that had got the project's file by `deploy FILE`.

**Cause.** The annotation has a hash of each of the project's four values. A rollback brought all four hashes back, but only the config. Nothing but a difference showed that a value was the space's. And only a project's deploy named the file in the source, so one file had two codes.

**Fix.** The store keeps each word of that annotation with its setting (`model/src/space/marks.rs`). A rollback moves only the config's, and a deploy that sets a value without an annotation marks it `own`. `deploy FILE` and `upgrade` name a file as the folder's project does.

**Cost.** The cluster now understands one form of annotation. A stored flag for each setting would have needed new rows and messages. A program that 0.4.0 rolled back needs one `deploy --reset`.

**Test.** `cli/tests/api/own_settings.rs`.
