# A lone space's flood waited for long

**Partly open.** The known issues said that an overload's first events take up to 3 s.

**How it showed.** On a real node, one space got three times its peak, and its accepted events waited up to 7.3 s. The model's 3 s came from its clients having only 30,000 posts under way. With three or more flooding spaces on the lane, the model's waits stay under 1.6 s.

**Cause.** A lone space never fills its lane's window, so only its own limit stops it. That began once its queue had stood for 3 s, and by then it had accepted all that came.

**Fix.** A queue that has grown for 1.5 s, and holds 3 s of work, is limited at once. These are the model's longest waits. It counts only half of an event's time as work.

| Times the peak | 2 | 3 | 5 | 8 |
|---|---|---|---|---|
| Before, s | 4.4 | 8.2 | 16.2 | 28.3 |
| Now, s | 4.4 | 7.6 | 7.5 | 13.2 |

**Why some must stay.** Until a burst ends, it looks like a flood. If a burst of T seconds at k times the peak is to be taken whole, its last event waits (k − 1) T, and so does a flood's. A cold space's 8,000 events in a second are such a burst. A limit from 1 s of work on was tried, and refused 14,200 posts of a burst of 2.8 s at twice the peak. To hold a space's posts before their acceptance would hold those of its other programs too.

Refusals of steady spaces on a lane that is over four fifths full stay as well, and nothing new was tried: reading and refusing a surge [takes the other fifth](../bystanders.md#what-stands-in-the-way).

**Tests.** `a_lone_spaces_steep_flood_is_refused_within_two_seconds_…`, `known_issue_the_first_seconds_of_an_overload_…`.
