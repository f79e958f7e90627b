# Caveats and dropped promises

A review listed each promise of 0.3.0 that the shortened manual had lost, each contradiction between pages, and each caveat that describes a wrong result, a loss or a leak.
The promises that still held are back in the manual, and the contradictions are mended. Caveats that were fixed have their files in [`bugs/`](bugs). These stay:

| Caveat | Why |
|---|---|
| An expired key that is no UUIDv7 runs again | To tell it from a new one, every key would have to be kept for ever. `--retention` sets how long they are. |
| Equal bodies from GitHub or Slack run once, and GitHub's can be replayed after seven days | Neither signs a delivery's id, so a replay and a second equal delivery are the same bytes. |
| `read:inbox/7` also opens `inbox/70` | A right to exactly one id is a new feature, and any spelling for it is a valid prefix today. |
| A cause names the space where its chain began, and requests pass `traceparent` on | Programs and the console follow `root` across spaces, as the manual promises. Hiding it takes a setting for which spaces trust each other, which is a new feature. Confined programs see neither. The promise of isolation now names this exception. |
| `restore --at` can take a much older point | It prints the point's time, but only afterwards. Listing points or asking first is a new feature. |
| A machine that is rolled back with its memory | A hypervisor's generation id would narrow it, but cannot be tried on one machine, and leaves a window. |
| Parts of a secret show, such as its last four characters | Hiding every short part would garble sound answers. Hexadecimal digits are hidden now. |
| Small deleted spaces stay in the files until a compaction | Erasure by a deadline must cover the log's spare files, `corrupt-N` and backups too. That is a new feature. |
| A folder shows secrets' lengths, and backups are not encrypted | Encryption of all data is a new feature. |
| Scraping needs an admin token, a browser's history can keep the console's, and `dev` gives tokens to local processes | A right for metrics and one-time codes are new features. |
| Nothing lists a given-up shard's spaces | No other shard knows them. Listing a backup's spaces is a new feature. |
| An index whose functions change under one `version`, a paged query that filters, a modified snapshot | Each breaks a stated rule. Comparing functions would undo what `version` is for, and freezing snapshots would break programs that edit what they have read and write it back. |
| A new node joins the first cluster that it meets | It needs that cluster's secret and a seed in it. Naming the cluster as well is a new option. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Guarantees: the fault model**

| May happen in any number, at any time | May happen to one copy of the data at a time |
|---|---|
| A process stalls for any length of time | Its disk comes back as an older copy of itself |

A store with an empty or old disk counts as a damaged copy of all that it has ever held, until its `/readyz` answers 200. Corruption counts until it is found, which [takes up to a day](../docs/data-folder.md#the-scrub), and the store is ready again. If you suspect a disk, empty its folder.

| Not covered | What can happen |
|---|---|
| A backup or snapshot is restored | It has the tenants and rights of its time. Repeat later deletions and withdrawals. |
| A machine is rolled back together with its memory | It stops when it meets a store that knows its later state. Together with one that was cut off or has restarted, it can lose acknowledged writes. |
| Stores are named as lost, but were only stalled or cut off | Until they meet the others, they acknowledge writes that then vanish. Recovering on both sides of a cut makes two clusters until they meet. |
| Most stores' clocks are wrong, or the only machine's is ([proof](what-clocks-cannot-tell.md)) | `Date.now()` follows them. Timers fire early when clocks that were behind are set right, unless those went back within the last hour. Resuming or changing a schedule while they are ahead skips ticks. |
| All machines that witness an event have missed the same suspend. That takes two, or with [referees](../docs/architecture.md) five or half of the cluster. | Its `Date.now()` is early by that suspend. If it had referees, a cancel can be misjudged. |
