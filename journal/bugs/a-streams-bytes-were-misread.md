# A stream's bytes were misread

**Found by** a tester of providers and streams, and one who checked a record against the promises.

**How it showed.** An answer that ended with its connection, within its gzip or a character, was given up after one attempt. Gzip with a line break behind it failed only as a stream. An event stream whose server named another charset was garbled.

**Cause.** Every fault of decoding counted as final, and the stream's decoder knew no padding. `charset` did not know that event streams are always UTF-8.

**Fix.** An incomplete body without a length or chunks has broken off, and is asked for again. That holds for the compression of whole answers too. One with a length stays final, since its server meant it.

**Tests.** `an_event_stream_is_utf_8_…`, `only_padding_may_follow_…`, `a_member_that_is_cut_short_…`. Two older tests of whole answers expected an error for a body that ended with its connection, and then waited in vain for it. Their broken bodies now have a length, and `a_body_that_is_cut_off_is_asked_for_again` has those without one.
