# The size of a compressed message told of other spaces' data

**Found by** a reading of the code; the manual warned of it.

**How it showed.** Messages between copies mix spaces, and were compressed before they were encrypted. A write that repeated another space's data made a smaller message than one that did not.

**Fix.** They are no longer compressed. An entry joins the writes of all its shard's spaces, so compressing each space's alone would have needed another format of entries.

**What it cost.** Compression about halved entries, so traffic between copies about doubles. That was not measured again.

**Test.** `the_size_of_messages_does_not_tell_whether_one_space_has_guessed_anothers_data`.
