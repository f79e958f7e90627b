# A client whose clock was behind by the retention could not write

**Found by** a tester of the clients. Each write of the package and the command got `key_expired`.

**Cause.** Their keys have the date of the client's clock.

**Fix.** If its own key is refused so while no attempt is open, and nobody has been told that key, the client makes one with the answer's `Date`. A key without a date would have been simpler, but would run again after the retention.

**Cost.** One or two more requests for each write of such a client. It remembers no offset, which would be wrong once the clock is mended. A node of 0.4.0 hides `Date` from pages of other origins.

**Tests.** "a client whose clock is behind by the retention writes, …" and `a_command_whose_clock_is_behind_by_the_retention_writes_under_its_own_keys`.
