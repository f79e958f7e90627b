# Journal

Each entry gives a problem, the options with their numbers, and the choice. Its figures are from the day of the
trial; [Performance](../docs/performance.md) has today's. The losing options are no longer in the code. The reviews that
entries mention were made by models, and their testers and readers were models too.

| Topic | Entries |
|---|---|
| The aim | [The main job](main-job.md), [a real application](a-real-application.md), [the benchmarks in full](benchmark-rules.md), [the baseline](baseline.md), the figures of [the first](first-release-figures.md), [second](second-release-figures.md), [fourth](fourth-release-figures.md), [fifth](fifth-release-figures.md), [sixth](sixth-release-figures.md) and [seventh release](seventh-release-figures.md) |
| The code's shape | [Cores and drivers](cores-and-drivers.md), [layout](layout.md), [a space](shape-of-a-space.md) and [its parts](executor-parts.md), [a header](shape-of-a-header.md), [the rules in parts](parts-of-the-rules.md), [what we assume of libraries](libraries.md), [running the checks](running-the-checks.md) |
| The path of an event | [One commit](one-commit.md), [one edit](one-edit.md), [the tick](tick.md), [costs that follow the load](costs-follow-load.md), [rounds](rounds.md), [new keys](new-keys.md), [one filter of keys](one-filter-of-keys.md), [cheaper reads](cheaper-reads.md), [effects in bulk](effects-in-bulk.md), [packed entries](packed-entries.md), [waiting deltas](waiting-deltas.md), [old rows](old-rows-stay-where-they-lie.md), [buffers by lane](buffers-by-lane.md), [the cost of a run](cost-of-a-run.md), [fewer steps in it](fewer-steps-in-a-run.md), [pages and lanes](pages-and-lanes.md), [the steps together](the-steps-together.md), [three machines](three-machines.md) |
| Clients | [Gateway](gateway.md), [watches](watches.md), [fan-out](fan-out.md), [watchers' rounds](watchers-rounds.md), [change feeds](change-feeds.md), [their pages](feed-pages.md), [the package and `dev`](sdk.md), [console](console.md), [seeing trouble](seeing-trouble.md), [shared connections](shared-connections.md), [keys and conditions](keys-and-conditions.md), [copying a space](copying-a-space.md), [optimistic edits](optimistic-edits.md), [watches over HTTP](watches-over-http.md), [proxies](proxies.md), [plain records and CSV](plain-records-and-csv.md), [the test engine](test-engine.md), [noticing silence](noticing-silence.md), [a post's 404](a-posts-404-is-final.md), [kept refusals](kept-refusals.md), [identity providers](identity-providers.md), [withdrawing their tokens](withdrawals.md), [the Python client](python-client.md), [exact numbers](exact-numbers.md), [one table of exchanges](one-table-of-exchanges.md) |
| Running programs | [Sandbox](sandbox.md), [a clean state](clean-state.md), [documents in the sandbox](documents-in-the-sandbox.md), [scheduler](scheduler.md), [a miss in mid-run](miss-in-mid-run.md), [a hot document](hot-document.md), [starvation](starvation.md), [costly work](costly-work.md), [indexes](indexes.md), [building them](index-builds.md), [a handler's own writes](own-writes-in-indexes.md), [watched queries](watched-queries.md), [subscriptions](subscriptions.md), [where queries run](where-queries-run.md), [confinement](confinement.md), [fairness among programs](fair-programs.md), [usage](usage.md), [causes](causes.md), [traces](traces.md), [accounts](accounts.md), [a value without room](a-value-without-room.md), [merged changes](merged-changes.md), [errors that quote](errors-that-quote.md), [going back](going-back.md), [releases](releases.md), [layers of settings](layers-of-settings.md) |
| Programs' JavaScript | [Against Node.js](against-node.md), [enums and namespaces](enums-and-namespaces.md), [spelt numbers](spelt-numbers.md), [`Intl`](intl.md), [packages](packages.md), [computing](computing.md), [compiled programs](compiled-programs.md), [compiled code that knows nothing](compiled-code-that-knows-nothing.md), [code from text](code-from-text.md), [sorting](sorting.md), [a worker's globals](worker-globals.md) |
| A shard's rules | [Store](store.md), [leases](leases.md), [outbox](outbox.md), [an untrimmed row](untrimmed-row.md), [triggers](triggers.md), [timers and replies](timers-and-replies.md), [outbound requests](outbound-requests.md), [their policies](request-policies.md), [their state and windows](a-requests-state.md), [streamed answers](streamed-answers.md), [secrets at rest](secrets-at-rest.md), [keys by age](keys-by-age.md), [deleting spaces](deleting-spaces.md), [tenants](tenants.md), [addresses](addresses-name-tenants.md), [imports](imports.md), [never storing a doubt](never-store-a-doubt.md), [a proved time stays](a-proved-time-stays.md), [cancels in doubt](cancels-in-doubt.md), [clocks](clocks.md), [referees of the time](clock-referees.md), [open cancels](open-cancels.md), [what clocks cannot tell](what-clocks-cannot-tell.md), [schedules](schedules.md), [webhooks](webhooks.md), [in bulk](in-bulk.md) |
| Copies and disks | [Replication](replication.md), [recovery](recovery.md), [former members](former-members.md), [state engine](state-engine.md), [every stored row](stored-rows.md), [the scrub](scrub.md), [torn or damaged](torn-or-damaged.md), [write-back](write-back.md), [stacks](stacks.md), [even merges](even-merges.md), [every byte takes room](every-byte-takes-room.md), [what followers apply](followers-apply.md), [tombstones](tombstones.md), [restarts](restarts.md), [restores](restores.md), [what a restore forgets](what-a-restore-forgets.md), [waiting for oneself](waiting-for-oneself.md), [leaders in a bulk load](bulk-and-leaders.md), [copies as files](copies-as-files.md), [backups](backups.md), [continuous backup](continuous-backup.md), [long round trips](long-round-trips.md), [giving a shard up](giving-a-shard-up.md) |
| The cluster | [Calm placement](calm-placement.md), [how calm it is](calm-figures.md), [room and robbery](room-and-robbery.md), [spells](spells.md), [bystanders of a surge](bystanders.md), [no work is free](no-work-is-free.md), [small requests, large rows](small-requests-large-rows.md), [sharing a failover](sharing-a-failover.md), [one window](one-window.md), [splits](splits.md), [cold spaces](cold-spaces.md), [cut links](cut-links.md), [planned stops](planned-stops.md), [one name for many nodes](one-name-for-many-nodes.md), [transport](transport.md), [placement](placement.md), [failover](failover.md), [a repair under load](repair-under-load.md), [overload](overload.md), [fleet runs](fleet-runs.md), [admission](admission.md), [control plane](control-plane.md), [settings](settings.md), [late steps](late-steps.md), [lost code](lost-code.md), [founding](founding.md), [fencing](fencing.md), [rolling upgrades](rolling-upgrades.md), [a silent leader](silent-leader.md), [1,000 machines](thousand-machines.md), [a thousand through faults](a-thousand-through-faults.md), [coming back on six](coming-back-on-six.md), [surges and timers](surges-and-timers.md), [a node's health](health.md), [warm moves](warm-moves.md), [relief](relief.md), [choked links](choked-links.md), [repairs in time](repairs-in-time.md), [riding along](riding-along.md), [all of it, timed](trouble-together.md), [changing the secret](changing-the-secret.md), [containers](containers.md) |
| Speed and size | [Where the time goes](where-the-time-goes.md), [one budget of memory](one-budget.md), [an event's budget](event-budget.md), [the executor's part](executor-path.md), [its steps and loads](executor-steps.md), [a message's cost](per-message-costs.md), [an entry's way](an-entrys-way.md), [tail latency](tail-latency.md), [cold starts](cold-start.md), [scouts](scouts.md), [an idle cluster](idle.md), [program shapes](program-shapes.md), [full size](full-size.md), [memory](memory.md), [the budget outside the executor](budget-outside-the-executor.md), [build flags](build-flags.md), [even background work](even-background-work.md), [trails](trails.md), [a core for each lane](a-core-for-each-lane.md), [the roofline](event-roofline.md), [a dearer event](a-dearer-event.md), [that of the rules](rules-in-place.md), [the leader's share](the-leaders-share.md), [what an event leaves](what-an-event-leaves.md), [an aged cluster](an-aged-cluster.md), [waiting for the disk](waiting-for-the-disk.md), [a large tenant](a-large-tenant.md), [a million spaces](a-million-spaces.md), [the service on separate machines](service-on-machines.md), [on nine and twelve](nine-machines.md), [thirty minutes on six](thirty-minutes-on-six.md) |
| Bugs | [One entry for each](bugs): who found it, its cause, its fix and its test |
| Finding bugs | [Checker](checker.md), [the whole of 0.4.0](checking-the-whole.md), [0.6.0](checking-0-6.md), [trying the new features](trying-the-new-features.md), [simulator](simulator.md), [its rules](simulator-rules.md), [the output gate](checking-the-output-gate.md), [eased tests](eased-tests.md), [new invariants](new-invariants.md), [caveats](caveats.md), [settled leads](settled-leads.md), [open leads](open-leads.md) |
