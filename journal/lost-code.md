# When the library loses a release's code

The control group says which release is in force, and one shard's library has its code. That gave two faults. Options marked *reasoned* were not built.

## The library goes further back than the settings

Snapshots of different moments do that, and `cluster recover` can.

| Option | Verdict |
|---|---|
| Keep the code in the control group too (*reasoned*) | The two could not differ, but up to 30 MiB for each release would lie in the group that everything waits for. |
| Each gateway compares the two as it starts (*reasoned*) | A read for each prefix and node after a reboot of all, and nothing after `recover`. |
| **The library's leader compares, before it copies new settings** | Chosen. It needs a few local reads, its last copy is the state to go back to, and its proposal counts only at the revision that it saw. |

A release whose code is there is only listed again. For a minute, an executor that asks for lost code is told to wait, so that events outlast their space's move. After `give-up` there is no copy to go back to, and the release stays in force. A space that had taken a prefix's first release keeps its programs without their code, until the project is deployed again.

## The library's shard is away, or given up

Each executor that lacked the code then waited, or failed its events, whatever shard their spaces were in.

Once a release is in force, the gateway now copies its code to a second space, `.spare`, which drops all that is not in force. An executor asks that when the library fails. As a space, it needs no rules for splits or backups, which had spoken against [a copy in each shard](releases.md#where-the-code-lies).

| Nine stores, the library's three stopped, the spare copy on others, and no executor with the code | An event in another shard |
|---|---|
| Before | No answer within 60 s |
| With the spare copy | Ran after 10.1 s, the executor's patience with the library |
| The same, after `give-up` | Ran in 8 ms |

It costs a second copy of the code in force on disk and in backups, and one more read and write of it in each deploy or rollback.

**The name matters.** The first was `.code`, whose hash is 0.39 of the range from the library's, which looked far enough. In new clusters of 6, 7 and 9 to 13 stores, both had the same three stores every time, since shards are dealt out in eight rounds. `.spare` lies half a round away. At eight stores, `.code` had shared two, and the test failed three times of three. It passed once that shard had been read before the kill, so the lone survivor probably lacked the last write, as `recover` warns.

**It is no whole fix.** Placement knows nothing of the two spaces, so later moves can bring them together, and under six stores they always share one. Teaching it was not tried.
