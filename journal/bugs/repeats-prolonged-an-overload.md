# Repeats prolonged an overload

**Found by** the runs on [many small machines](../thousand-machines.md#slow-refusals), where busy nodes refused new posts for minutes after an overload.

**How it showed.** One node with one lane was 65% full, was offered three times its peak for 8 s, and then 65% again. Its clients repeated as the npm package does. With one space, every new post of the next 30 s was refused. With 30 spaces, 78 to 100% were.

**Cause.** A repeat went ahead of newer posts, and took its space's right to usual traffic. So each new post was refused, and became one more repeat, until the whole backlog was done. A node that thins out a flood also counted a space's repeats and new posts together.

**Fix.** New posts go first once they alone would fit, and repeats get what is left. The backlog ends as soon, since the lane stays full.

- A space's repeats have their own line in the lane's queue, and never count as usual.
- A lane, and a space that cannot keep up, compare the new requests with all that they admit. Under nine tenths is an *aftermath*, in which a repeat's age counts for little.
- A node thins repeats out apart from new posts. From version 7 it tells the leader a repeat's age, since the leader has never seen what the node has refused by itself.

The first change alone left 0.4% of new posts refused in the model with 300 spaces, since a small space's usual rate is only roughly known. Judging the aftermath over a second made it begin 2 s late.

With 30 spaces, 10% of new posts were then refused in the first second after the overload, 3% in the third, and none in any other. With one space, refusals ended after 4 s, once the events that it had accepted in the overload's first seconds were done. These runs had a peak of 250 events a second, and the earlier ones of 80.

On [a hundred machines](../a-thousand-through-faults.md#the-overload), 5% of new posts had still missed 90 s after an overload. With the fix none did after 30 s.

**Cost.** While the usual traffic alone is too much, repeats no longer go ahead of it, and share a thirty-second of the lane with the other excess. The oldest is still the first of those.

**Tests.** `new_posts_are_taken_again_a_second_after_an_overload_…`, `a_flood_of_repeats_bars_no_new_post_…`, `a_repeat_that_only_its_node_has_refused_counts_as_one`.
