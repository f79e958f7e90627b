# A mounted state could not be set aside

**Found by** a tester of the operator's tools. With `state` as a mount point, one flipped bit stopped every later start with "Device or resource busy", and each try deleted an earlier `corrupt-N`.
With `state` as a link, the link itself was set aside, and the rows were fetched onto the wrong disk. That volume had no reserve either.

**Cause.** Setting aside was a rename.

**Fix.** The files of such a part are copied to `corrupt-N`, synced, and then deleted. The reserve goes by the fullest of the three places.

**What stays.** The data folder's own volume needs room for that copy, and a file that cannot be read at all stops it. The error names the cause, and the operator can empty the volume. [Taking it back](a-part-on-its-own-volume-could-not-come-back.md) was mended later.

**Test.** `a_corrupt_part_on_a_volume_of_its_own_…`.
