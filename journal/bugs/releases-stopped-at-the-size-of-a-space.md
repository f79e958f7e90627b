# Releases stopped at the size of a space

**Found by** a tester of releases. With `--space-size 64MiB`, the 19th release of 2 MB got 413, as did all later ones.

**Cause.** The library was held to the size of a space, and nobody can delete from it.

**Fix.** Only a full disk refuses it. The first fix missed the rehearsal in the library, which the tester's case showed.

**Test.** `releases_are_not_held_to_the_size_of_a_space`.
