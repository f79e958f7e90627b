# A first release replaced a space's own program

**Found by** a reading of the manual. Only later releases were refused for that.

**Cause.** A first release was to take over from a project's deploys, and could not tell those from others.

**Fix.** The [layers of settings](../layers-of-settings.md) can, so it takes over only a project's programs, and those with its own source.

**Test.** `a_first_release_takes_over_from_a_project_but_replaces_no_other_program`.
