# A derived value's trigger passes over states

**Known** from the manual. If commits come faster than a derived value is computed, its `onChange` gets one change for several of them. Clients' commits to a quick value are now told one by one. **The rest is still so.**

**Tried.** Each write was made to wait until the followed values were current, as writes do [after an import](skipped-triggers-fired-for-derived-values.md). The two quick writes of the test were then no longer taken together, since the second was refused. But on the scheduler tests' clock:

| In a space with one followed value | Now | With the wait |
|---|---|---|
| Direct writes to an unrelated document that were taken, of one each millisecond | 1,000 of 1,000 | 34 |
| Another program's event, while the value's input takes 5 s to load | 8 ms | 5,023 ms |

It breaks the promise that other programs go on beside a slow load, and no direct write would be taken without an executor. Only related writes cannot be singled out, since a value's inputs are unknown until it has run. So it was undone.

**Reasoned about.** Evaluating each past state later needs the old versions of all documents, ranges, indexes and programs, kept across handovers. The store keeps none.

A holder could instead take its feed one change at a time, and send a wave for each. But a wave's fate comes in that same feed, behind the later changes, and so does every load. So it could tell at most one more state, and none that needs a load. Old values in the change rows would mend the loads, but a space has one view, so all its programs would again wait for the slowest followed value.

**Fix for clients' commits.** Related writes can be singled out after all. While all followed values are current, their stored inputs are exact, so the leader knows whether a commit bears on one. Only after such a commit are the inputs unknown. Further commits are then held, not refused, until a wave has stored the values, which on one lane takes no round trip. Handlers never wait. Once a commit has waited 500 ms, all go on, and none waits again until the values have been quick. On real processes, 400 commits by 16 clients made 223 to 270 events before, and now make 400.

**Cost.** Commits to a followed value's inputs go at one for each wave. With over 256 followed values, or some thousands of inputs, all commits do.

**What failed.** To wait after a deploy too broke the rule that no write waits for a new value, and with it 14 tests. To try waiting again every 2 s held a write for 500 ms each time beside a value whose loads take 18 s.

**Why some must stay.** Let a value take 2 s to compute, and its input be written each second. To tell each state, either the writes slow down to the value's pace, or the states that wait grow without end. The first lets any program, a customer's too, stop its space's writers and writing handlers, against "other programs go on". The second fills the space, which stops them too. Handlers' runs already share commits, for documents as well.

**How it is reported.** A value that changes and changes back has no event that could say so, and a state that was never computed may not have differed. A gap would also withhold the last change until a retry. So the followers' logs get a warning, at most once a minute from each leader. The store works it out for each wave from the stored marks, inputs and change rows, so it holds across leaders and for handlers' writes and deploys. It errs towards warning. Confined followers get none. `a_trigger_hears_of_each_state_unless_its_log_says_otherwise` holds it against a replay of every state.

**What holds.** Each change that is told is between two committed states, none is told twice, the last is always told, and steady writes cannot keep the trigger from running.

**Tests.** `a_trigger_on_a_derived_value_hears_of_each_of_many_quick_commits`, `a_trigger_hears_of_a_commit_to_what_the_last_one_has_made_an_input`, `commits_that_bear_on_no_followed_value_…`, `known_issue_a_trigger_on_a_slow_derived_value_passes_over_states`.

**What the waiting broke.** A tester of the fixes found that a space with over 256 followed values, or one with 5,000 inputs, took 45 commits a second in place of 3,000. There every commit counts as an input, and one that left the values current was answered only after a linger of 20 ms. Such a commit is now answered at once (`a_commit_that_leaves_a_followed_value_current_…`). Such a space still takes one commit for each wave: 1,562 a second in the tester's worst case. Dropping the linger for every change was tried first, and failed two tests of imports.

That tester also found that a confined program's slow value held up the owner's commits, since a wave's `followed_are_current` covers all followers. The store now goes by the stale marks of the values that unconfined programs follow, as long as those are at most 256. Any costly value did the same, since a wave waited up to 250 ms for all values. The holder now computes the awaited ones first, and gives the rest 6 ms.

And one wait in vain ended the waiting for ten minutes, unless a later commit's wave came first, so the first burst after a stall lost its states. It now ends at most 2 s after the values have caught up. To forget a slow value as soon as it had caught up was tried, and held a steady writer for 500 ms each time. **Cost:** a slow value can hold one commit of each burst for 500 ms. The tests are in `scheduler/pacing.rs`.

On real processes beside a confined program's costly value, 100 commits made 62 events before, and 100 and 94 in two runs since. The second was slow, probably since that value got turns, which hold up the writers of what it reads.

A tester of the fixes found that the minute between warnings goes by the space's name, so a follower or tenant that is new within it gets none. That is open.

**Who is not warned.** A tester found that the minute between warnings goes by the space's name, so a follower or tenant that is new within it gets none. Confined followers get none either. `known_issue_a_confined_or_new_follower_is_not_warned_…` shows both.

**Many values, or many inputs.** The search for the inputs used to be given up at 256 values or 256 KiB. It now goes on for that much with each commit or wave, and until it has ended every commit counts as an input. Such a long search is not made anew when a value's inputs change: only that value is read again, so inputs that have gone stay until the set has doubled. Too many inputs only make a commit wait. Documents are kept as hashes of 8 bytes, since the set must fit its space's share of the leader's cache. Beyond that, or with over 256 triggers on values, the search is still given up. The tests are in `store/tests/shard/followed_inputs.rs`.
