# Withdrawing a provider's tokens

**Problem.** Each gateway has the [settings](settings.md) from its map, and judged [providers' tokens](identity-providers.md) by them. A stalled node woke 12 s after a removal, and let that provider's users read and write. Options marked *reasoned* were not built.

## Requests

| Option | Verdict |
|---|---|
| A limit on the age of the gateway's copy (*reasoned*) | Nobody could sign in while the control group is away, and tokens would work until the limit. |
| The shard verifies the token (*reasoned*) | Signatures and their cache would move onto the lanes. |
| The call names its provider's entry, and a shard with another refuses (*reasoned*) | Each new key changes the entry, so good tokens would get 503 at every rotation. |
| **The call names the revision that allowed it, and a shard with a later one sends its providers instead** | Chosen. A change is confirmed only once every lane has it, so no later call gets past it. It needs no clock and no control group. |

The gateway learns those providers. If the key and terms that vouched for the token are still among them, the call goes again with the new revision. Otherwise it has done nothing, unless an earlier attempt is still open.

At first that ended in 503. An existing test then failed: after a harmless change of terms, a good token was refused once at another node. So a request over HTTP keeps its body, and is judged again. A WebSocket ends with its terms, as before.

The first layout made every message 8 bytes larger, which a lint caught. The second of signing and the voucher's number now fit in what was padding.

## Watches

Updates come unasked, and watchers with different tokens share them.

| Option | Verdict |
|---|---|
| A revision in each push (*reasoned*) | Results of queries come from a holder, which has no settings, and reads of shared topics name no token. Three mechanisms would be needed. |
| A shard closes its channels at each change (*reasoned*) | Every watcher would read again whenever a provider adds a key. |
| **An update goes out only within 3 s of a call that a shard has taken** | Chosen. Any shard will do, since a confirmed withdrawal is in all of them. |

This goes by the node's monotonic clock. A machine that is frozen together with that clock can send such updates for up to 3 s after it wakes.

## Cost

- After any change of the settings, a provider's calls at a node that has yet to hear of it take one more round trip.
- At a node with such watchers, an update waits for one round trip every 3 s, and one call is made for each space that has an update then.
- The cluster's own tokens pay nothing. Before version 7 nothing is checked, as in 0.6.0.

## Test

`tidewell-lab sim --withdrawals` hides the settings from half of the gateways' maps. Under faults it removes audiences, narrows terms and replaces keys. No later call may succeed, no watch may see a write from 5 s later, and other changes may refuse nobody.
150 seeds pass. It fails without the check at the shard, and also if a confirmation holds for 50 minutes.
