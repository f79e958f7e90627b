# A store that kept restarting put off all repairs

After an outage, stores get 12 s to be heard before any copy is replaced. With two of twelve stores dead, a third that was down for 8 s and
up for 6 began a new outage each time, with five new minutes of grace. So the dead stores' copies were never replaced. A model's review found it.

An outage that comes back within those 12 s now counts as the same one, so repairs begin after five minutes.
Test: `a_dead_store_is_replaced_although_others_keep_coming_and_going`.
