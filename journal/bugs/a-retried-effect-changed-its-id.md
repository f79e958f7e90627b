# A retried effect changed its id

**Found by** a tester of events. An undeliverable effect was retried and handled under a new id, and its first id stayed `failed`.

**Cause.** An effect's id is its place in the outbox, and a retry takes a new place.

**Fix.** A retry is a parcel of its own kind, which names the first place. The target makes the id from that, and so does a second bounce. The source forgets the failed outcome. Older rows need no conversion, and it costs nothing.

**Test.** `an_undeliverable_effect_keeps_its_id_through_every_retry`.
