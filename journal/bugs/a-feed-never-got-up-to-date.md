# A feed never got up to date, or waited for dead shards

**Found by** three testers. With 48 shards and a round trip of 200 ms, `tidewell changes` never ended on an idle feed. With two of five stores down, healthy shards' changes took 14 s, and over 40 s among 32 consumers. Pages of "8 MiB" had up to 22.

**Cause.** A page asked 16 shards at a time, for at most a second, and had to ask each twice within that. Dead shards used up those 16 asks, and each page held one of a node's 8 turns meanwhile. Each stride could pass its weight by a whole commit.

**Fix.** [A page first asks all shards where their logs end](../feed-pages.md), and asks again while some are silent. From version 7 a stride that would pass its weight is not sent. The idle feed now ends after 6 s, its state included, and changes beside dead shards take 5.3 s.

**Tests.** `two_rounds_bring_a_consumer_of_many_shards_up_to_date`, `a_page_that_waits_for_silent_shards_…`, and for the weights `a_consumer_misses_nothing_wherever_its_pages_stop_…`.
