# A busy host used up a store's open files

**Found by** a tester of the connectors. Eight spaces called a healthy server with 64 workers. A node's open files rose from 35 to 16,384, and it exited, unable to open a log file.

**Cause.** hyper-util's client dials for each request that finds no idle connection. If another becomes free first, the dialling goes on in the background, where nothing counted it.

**Fix.** An attempt takes an idle connection or dials its own, and a connection closes when its owner drops it. So there is one for each place, and a bounded list of idle ones. The places are sized by the limit on open files, of which requests get an eighth. A permit for each socket was the alternative, but idle connections would have held permits that the library cannot be asked to give back.

**Twins.** A handshake that hung stayed for ten minutes. All spaces shared their connections, so a server that authenticates one, or leaves an answer on it, could have mixed tenants up. That was only read, not shown.

**Cost.** Each space makes its own handshakes. With fewer than 81,920 open files, a node has fewer attempts under way. An attempt that is dialling no longer takes a connection that becomes free.

**Tests.** `a_host_that_takes_no_more_connections_uses_up_no_files`. Spaces [share connections again](the-new-connections-broke-plain-use.md).
