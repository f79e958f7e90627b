# Plain secrets stayed in old files

Found by a reading of the manual. After an upgrade from 0.1.0 its secrets were encrypted, but their plain text, and that of deleted ones, stayed readable in the stores' files.

**Cause.** The log and RocksDB keep replaced rows until their files happen to be rewritten, which a quiet store never does.

**Fix.** A start that raises the folder's format leaves a note. A thread asks for flushes until no row of the log or the state holds a plain secret, rewrites both, and removes the note. The cost: each upgraded store reads and rewrites its state once in the background, and its log's writes wait while the log is copied. That goes for folders of 0.2.0 too, whose label does not tell whether 0.1.0 wrote in them. Encrypting the rows in place at the start was not built: one store started with a wrong secret would have spoilt its copy.

**Test.** `cli/tests/api/secrets.rs`: `a_secret_that_format_1_stored_…`; `replica/tests/disk_folder.rs`: `a_wipe_waits_…`.
