# A part on its own volume could not come back

**Found by** reading, after [such parts could be set aside](a-mounted-state-could-not-be-set-aside.md).

**How it showed.** A log or state that was set aside is taken back if it reads again and is needed. With `log` or `state` as a link, the link was then moved away, and the store went on on the wrong disk. A mount point cannot be renamed, so by our reading that start would fail instead, and the only rows of a shard would stay aside.

**Cause.** Both ways back were renames: that of a whole folder, and the exchange of two states.

**Fix.** A folder with such a part takes its copies back one by one, as a store does that has fetched something meanwhile. A state alone is copied onto its volume, with `CURRENT` last, so that a crash leaves nothing that opens.

**Cost.** Copy by copy, the rows need four times their size in free disk. The state that gives way is kept in `corrupt-N`, as is the one that was copied.

**Test.** `a_part_on_a_volume_of_its_own_comes_back_onto_that_volume`, which fails without either half. It uses links, and no real mount was tried.
