# Settled twins and leads

Testers of 0.4.0 and of its fixes named these beside the bugs that they showed. Those about damaged disks and recovery are not here, nor are those that already were [known issues](../docs/known-issues.md). [The unsettled ones](open-leads.md) have their own page.

**Run** means on real processes or in the named test. **Read** means today's code. **Journal** means that only the fix's file in `bugs` was read, and its test was seen to exist. **Not shown** means that the code is still as suspected, but a trial met no harm.

| Twin or lead | Result | Test or reason | How |
|---|---|---|---|
| **Time and connectors** | | | |
| A stale webhook is accepted in a doubt | Fixed | `a_signature_that_is_stale_by_another_clock_…` | Run |
| Stale webhooks get 503 after a clock is set nearly right | Fixed | `a_clock_that_is_set_nearly_right_…` | Run |
| Honest webhooks get 401 after a restart, with two clocks wrong and the right machine dead | No bug | Most clocks are wrong, and no process is left that has seen another time | Read |
| A doubt cuts a `Retry-After` short | Fixed | `a_wrong_clock_does_not_end_the_wait_…` | Run |
| A doubt gives a request up early | Fixed | `a_wait_that_ends_after_the_hour_…`; the hour goes by proven times | Read |
| A new schedule ticks for a time before its deploy | Fixed | `a_schedule_that_is_deployed_in_a_doubt_…` | Journal |
| A slow clock takes expired certificates | Fixed | `a_leader_whose_clock_is_wrong_judges_…` | Journal |
| A doubt never ends beside machines that are gone | Fixed | `machines_that_are_gone_…` | Journal |
| A changed cron keeps the old tick | Fixed | `a_changed_schedule_does_not_tick_…` | Journal |
| Slow resolvers and hung handshakes | Fixed | `a_short_timeout_does_not_end_a_handshake` | Journal |
| Redacting ordinary downloads deposes leaders | Fixed | `events_go_on_while_secrets_are_hidden_…` | Journal |
| Tenants share an authenticated connection | Fixed | `spaces_share_a_connection_unless_…` | Journal |
| Under a clock 50% fast, cancels in a send's last 0.3 s lose | No bug | A send may come up to a second early while a clock is wrong | Read |
| A deletion waits for a silent host | No bug | It waits for one attempt, so that nothing leaves after it is done. The manual now says so. | Read |
| Slack's unsigned `ssl_check` gets 401 | No bug | The manual promises 401 without a right signature | Read |
| **Keys, failures and usage** | | | |
| A fast monotonic clock forgets keys early | Fixed | `a_key_lasts_its_retention_under_a_monotonic_…` | Run |
| Lost effects are listed as `replied` | Fixed | `lost_effects_are_not_listed_as_replied` | Run |
| The list of spaces omits deferred events | Fixed | `the_list_of_spaces_counts_deferred_events` | Run |
| The queue omits them | Fixed | `the_queue_counts_deferred_events` | Run |
| A rollback, upgrade or retry commits after its 404 | Fixed | `a_deploy_or_upgrade_that_was_refused_…` | Run |
| A key from a fast clock runs twice | Fixed | `a_uuid_key_from_further_ahead_…` | Run |
| A removed program's retried timer is called done | Fixed | `a_delayed_send_that_was_forbidden_…` | Run |
| A retry needs no room | No bug | The manual promises that, so that a full space can be emptied | Read |
| Watched results, failed queries and reconnections count twice | Fixed | `a_result_counts_once_however_many_…`, `a_query_that_is_asked_again_…` | Journal |
| Runs that read too much are free | Fixed | `a_run_that_reads_too_much_is_charged_…` | Journal |
| A tick is late after a restore in an overload | No bug | Ticks may be late in an overload | Read |
| **Backups** | | | |
| A flipped digit in a point's format stops the follower | Fixed | `a_flipped_bit_in_a_points_format_…` | Run |
| A place too small for a merge stays full | No bug | Freeing it would delete the only copy. The manual now gives a size. | Read |
| A restore keeps the index of another tenant, cluster or deploy | Fixed | `index_versions` | Journal |
| A deletion, usage or a list sees a blank space during a restore | Fixed | `nothing_is_said_of_a_space_whose_header_…` | Run |
| Keys, outcomes and replies pass to a restored tenant | Fixed | `a_later_tenant_is_not_restored_over_…` | Journal |
| Unused keys expire in a younger cluster | Fixed | `nor_does_a_restore_into_an_older_cluster_…` covers the same stamp | Journal |
| A deletion between two runs stops a restore | Fixed | `the_last_steps_of_a_restore_can_be_repeated_…` | Run |
| Pending events and requests are listed as not run | Fixed | `a_restore_of_one_space_tells_which_…` | Run |
| A sweep deletes the point of a restore | Fixed | `a_space_is_restored_although_its_point_…` | Journal |
| A header's version is checked after its space is closed | Fixed | `check_format` comes first | Read |
| A lone follower thinks itself replaced | Fixed | `a_follower_whose_listing_fails_…` | Journal |
| Injected faults are restored | Fixed | `an_injected_fault_is_not_restored` | Run |
| A restore keeps later webhooks' keys | Fixed | `a_restore_of_one_space_forgets_the_keys_…` | Run |
| **Tenants and rights** | | | |
| One space's uploads push out all others | Fixed | `one_owners_uploads_push_out_no_others` | Run |
| A customer cannot upload in parts | No bug | The manual gives that only to the full right `deploy` | Read |
| Errors of watches tell a former tenant of sizes | Fixed | `no_error_of_a_watch_…` | Journal |
| It renews the admin's watches, or adopts the next tenant after a heartbeat | Fixed | `a_former_tenants_token_renews_…`; topics name their tenant | Journal |
| Timers, retries and `acceptFrom` cross tenants | Fixed | `a_names_next_tenant_is_another_sender`, `farewells` | Journal |
| A rollback or an equal default loses a space's own settings | Fixed | `own_settings` | Journal |
| A removal by a restore lifts a confinement | Fixed | `a_restore_gives_a_removed_program_no_right_…` | Journal |
| A customer gets an unconfined config back | Fixed | `a_customer_gets_no_config_back_…` | Journal |
| **Room** | | | |
| Replies, sends, ticks, indexes and kept refusals overfill a space or disk | Fixed | `full_space`, and `room` of the shard | Journal |
| A full space cannot pause or confine a program | Fixed | The same | Journal |
| Listings hide a size, or delay its count | Fixed | `a_space_far_over_its_limit_…`, `a_listing_of_many_spaces_delays_…` | Run |
| A watch calls a nearly full space unreachable | Fixed | `a_watch_whose_reads_keep_being_refused_…` | Run |
| A wipe waits 30 s for a compaction | No bug | Only while that gets no CPU time, and the wipe then goes on | Read |
| Planned copies are not taken off a store's room | No bug | It takes two large ones at a time, and each needs twice its size | Read |
| A repair takes twice a shard's size, not four times | No bug | The manual gives both figures | Read |
| **Memory and turns** | | | |
| Manifests, `config` and `acceptFrom` are unbounded | Fixed | `a_space_takes_only_so_many_declarations`, `a_space_takes_only_so_much_config` | Journal |
| Builds and openings visit documents times indexes | Fixed | `many_ids_find_the_same_readers_…` | Journal |
| Watches over HTTP, and long heads, are not counted | Fixed | `refusals_of_watches_over_http_…`, `tiny_answers_that_nobody_takes_…` | Journal |
| Repeated posts and large reads break links | Fixed | `large_answers_to_many_clients_break_no_link` | Journal |
| Closed connections leave reads in the line | Fixed | `a_cancelled_read_keeps_its_turn_…` | Journal |
| Reads of derived values take no turn | Not shown | 600 at once, of 27 MB each, kept nodes within their allowance | Run |
| Each build's first page is not counted | Not shown | 4,000 builds over 1,000 small documents took 509 of 984 MiB | Run |
| Each space keeps its programs' first events | Not shown | 9,600 events of 250 KB in 170 spaces with slow loads took 812 of 984 MiB | Run |
| A handler's own writes are indexed without a bound | [Shown later](own-writes-in-indexes.md) | 10,000 with 256 long keys each failed at the CPU limit, within 131 MiB | Run |
| An index's rows outgrow a wave | Not shown | 153,600 of the longest keys, under long names, were built | Run |
| Admission does not weigh effects' and results' bytes | Not shown | Beside 150 runs of 6 MB each, neighbours waited 40 ms | Run |
| Floods of large deletions delay neighbours for seconds | Not shown | Beside 13,000 commits of 1,300 absent ids each, they waited 0.4 s | Run |
| A handler that gives way never earns a shield | Not shown | Beside four long handlers on its document, it waited at most 0.3 s | Run |
| A leader that reaches no executor keeps its shards | No bug | Progress is promised once the fault ends | Read |
| One space uses up a leader's waiters | No bug | Others' waits then poll, with a pause | Read |
| Four spaces take a node's room for bodies | No bug | Those are the documented limits, and the excess gets 429 | Read |
| Watched results grow beyond a space's share | Fixed | `a_space_whose_watches_grow_…` | Journal |
| An enum compiles to megabytes | No bug | 59 such deploys harmed nobody, and larger ones get 400 | Run by a tester |
| Each new stack parses the source map | No bug | The map's size bounds that, and a tester saw no harm | Read |
| A long user name lets confined triggers fail a commit | Not shown | Up to 23 programs over 10,000 documents were taken | Run by a tester |
| Ids get a run's writes refused under confined triggers | Fixed | `ids_do_not_make_a_commit_too_large_…` | Journal |
| Values and queries starve for room to pause | Fixed | `no_work_starves_beside_…` | Journal |
| Slow loads stop others while memory is short | Fixed | `programs_with_slow_loads_leave_…` | Journal |
| Reruns and repairs hold a job back | Fixed | `a_backlog_whose_sends_bounce_…`, which was missing | Run |
| Replies in an outbox get every program refused | Fixed | `a_program_is_not_refused_for_effects_…` | Run |
| A move makes a modest sender fail | Fixed | `a_holder_that_finds_the_outbox_full_…` | Journal |
| Posts, ticks and hooks multiply a backlog | Fixed | `the_runs_of_clients_own_events_…` | Journal |
| A space stays limited for as long as its events had waited | Fixed | `a_limit_ends_soon_after_its_backlog_…` | Run |
| Small commits starve a large one under a lagging index | No bug | Each costs two indexed documents, so the lag ends | Read |
| Programs' deferred events share one line | No bug | The line moves at each tick, and only order is promised | Read |
| **Programs** | | | |
| Enums of strings, namespaces, names and early reads in a bundle | Fixed | `a_bundle_keeps_names_and_enums_…`, `a_bundled_constant_that_is_read_too_early_…` | Journal |
| `this` and read-only writes in CommonJS | Fixed | `a_commonjs_file_is_strict_only_…` | Journal |
| A listener on `AbortSignal.timeout` is dropped | Fixed | `a_timer_with_a_delay_fails_its_run_…` | Run |
| A failover, an eviction or `--memory` changes a run's outcome | Fixed | `a_top_level_counts_against_every_run_…` | Run |
| A spread closes an iterator that threw | Fixed | `rarer_forms_give_what_they_do_in_node` | Run |
| U+2028 in a template spoils a stack | Fixed | `a_line_separator_in_a_template_…` | Run |
| A zone keeps its alias | No bug | Node.js 20 differs, but Temporal's standard keeps the given name | Run |
| A lone two-digit year has an apostrophe | No bug | That is the locale's wording, which may differ | Run |
| `error.stack` lacks the message | No bug | No standard gives its form. The manual now says that it differs. | Run |
| An empty array that cannot grow is not frozen | No bug | Its `length` is writable, so that is the standard's answer | Run |
| A `BigInt` in a key breaks its index | No bug | It is no allowed part, and the error names it and its document | Run |
| So does a number of 5,000 digits | [Fixed](bugs/a-number-with-thousands-of-digits-breaks-an-index.md) | `a_number_with_thousands_…` | Run |
| **Clients** | | | |
| Overlapping prefixes of a watch are counted twice | No bug | They are merged first. An id under a prefix counts twice in a push's estimate, but so does any change that a watch then holds: `targets_that_overlap_…` | Run |
| A plain read fails for a load that began before a fault was cleared | No bug | A run that is younger than a failed load tries for itself: `no_kind_of_read_fails_…` | Run |
| One slow value holds up all polled watches | Fixed | "that are polled go on beside a derived value…" | Run |
| A `reach` that is too high hides later ones | Fixed | `a_seq_that_is_too_high_…` | Run |
| An upload's double keeps an expired token | Fixed | "the double of an upload on a dead connection…" | Run |
| A hidden repeat's 413 looks final | [Fixed](bugs/a-hidden-repeat-was-refused.md) | "a write that a full space has refused …" | Run |
| The package follows `ALL_PROXY`; the command ends if no node listens | No bug | Both are in the manual | Read |
| Gone rows return, and leaving ones lose their order | Fixed | "a row keeps its place when…" | Journal |
| Other spans go by the wall clock | Fixed | "polls go on when the clock is set back" | Run |
| A silent proxy keeps a script alive | Fixed | "a script ends, after few attempts…" | Run |
| `result` does not move `onCurrent` | Fixed | "reach the commit of a posted event" | Journal |
| A closed standard error gives status 101 | Fixed | `a_closed_standard_error_…` | Journal |
| `watch` fails behind a buffer | Fixed | `a_watch_polls_behind_an_nginx_…` | Journal |
| A `null` config, half a surrogate pair, a message that is not JSON | Fixed | [Their file](bugs/the-clients-mishandled-odd-input.md) names the tests | Journal |
| **Imports and tools** | | | |
| A database's dump with tabs loses rows and quotes | Fixed, [if it shows what it is](bugs/a-dump-was-read-as-csv.md) | `a_file_that_is_wrong_or_ambiguous_…` | Run |
| Mixed decimal marks, lists, `None`, `.5`, sums, a record's `version` | Fixed | The same, and `ordinary_files_are_not_misread` | Run |
| A repeated import undoes edits | Fixed | `a_resumed_import_writes_nothing_twice` | Journal |
| One file has two codes for `upgrade` | Fixed | `own_settings` | Journal |
| `dev` deploys no save after a rollback | Fixed | "saving an imported text deploys it…" | Run |
| `dev` misses a page's `.txt` file | Fixed | `a_file_of_any_type_counts_…` | Run |
| The test kit drops a GET's body | Fixed | "onRequest gets the body of a GET" | Run |
| Its hidden space ticks, and `deliver` outruns a deploy | Fixed | "only a space that has a client…", "a send reaches a space whose first client…" | Journal |
| It allows every host | No bug | It cannot know a cluster's `--allow-host` | Read |
| `npm ci --omit=dev` fails in a new project | Fixed | "init overwrites nothing…" | Run |
| The archive lacks the journal | Fixed | `scripts/package` copies it; no test | Read |
| The console does not rank failing spaces by their failures | No bug | They come first, and then by their rate, as its label says | Read |
| A lone file is `program.ts` in stacks | No bug | Only a project's files are named, so that a code does not depend on a path | Read |
| The console misreports curly quotes | Fixed | "a token in curly quotes…" | Journal |

**An unreadable marker of deferred timers** did fire under the wrong seq. Its timers wait under the seq in its id, which it got when they fell due, and its row lies at the later seq at which it joined the queue.
Nothing else records the pair, and a new row for it would not have helped stored queues. So a row that may have been a marker now fires each group up to its seq that no readable marker stands for, whether queued or still deferred.
A malformed note of a deferred marker lost its timers in the same way, and takes the same path. The price is one walk of the queue for each unreadable row, if any timer is due.
With two unreadable markers, the later one's timers [could fire](bugs/two-unreadable-markers-fired-timers-early.md) at the earlier one's place.

**A bounce within a space** did count towards its addressee's cut-off. It is now [its sender's](accounts.md).
