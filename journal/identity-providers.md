# Identity providers

**Problem.** An adopter's RS256 and ES256 tokens got 401. The only way round was a server that exchanged them, and its key could sign admin tokens. Handlers saw only a name, so roles had to be copied into documents.

## Where the keys live

| Option | Verdict |
|---|---|
| Each node caches what it fetches, in memory | A node that restarts or joins during the provider's outage refuses everybody. |
| The same, in a file | It mends the restart, but not the join, and executors keep nothing on disk. |
| The control group's leader fetches, and nodes ask it | A rotation would then wait for that group, which is otherwise on no request's path. |
| **Any node fetches, uses the keys at once, and stores them among the cluster's settings** | Chosen. The map carries them to every node. |

A node stores keys only if the stored ones are still those that it had before it fetched, so a slow fetch cannot undo a newer one. A key set without a usable key first counted as an outage, as the likelier mistake. That [kept a withdrawn key working](bugs/a-withdrawn-key-worked-for-good.md).

## When a refusal is final

Clients give up at a 401. An unknown issuer may have been added a moment ago at another node, and an unknown key may be a second old. So such a token gets 401 only once a look has succeeded that began after the token first came, and 503 until then.
A request waits for that look, and [so does a WebSocket](bugs/a-watch-outlived-its-provider.md). Looks are shared and a second apart, so invented key ids cost the provider one fetch a second from each node.

At first a settled token was refused without a further look. That fails the likeliest first try: get 401, add the issuer, and repeat the request at a node that has yet to hear. Each request over HTTP now waits for a look of its own.

A verified token holds a weak pointer to the key and terms that vouched for it. When either goes, the pointer is dead, which ends cached tokens and open watches with one load. A counter for the whole issuer would have been simpler, but would end every connection whenever a key is added.

## Claims as text

Rights are parsed before claims go into them, so a comma adds no right. That is not enough: with `read:inbox/{sub}/`, the user `ada/drafts` would read within Ada's inbox, and with `read:inbox/{sub}`, the user `7` that of `70`.
Escaping the separator would make prefixes differ from the names that programs put into ids. So a claim must be followed by a separator, and a token whose claim holds it is refused.

Two providers can give one name to two people. A default name with the issuer in it would be safe, but ugly for the many who have one provider. The second provider is refused instead, unless its spaces or its users' names visibly differ.

## Claims in programs

| Option | Verdict |
|---|---|
| New variants of the post, the query's call and the event's source | Each of the places that match on those would need a second arm, and one that was missed would share a query's run between roles. |
| **A user is a name with optional claims** | Chosen. Without claims it has the bytes of its name, so no released layout changes. Everything that shared runs by user now compares claims too. Keys and outcomes go by the name. |

Users with equal claims do not share a run that has read them. That would need a second kind of topic, and no measurement asks for it yet.

## Tenants

A provider knows nothing of tenants, so its token is for the tenant 0 unless it has the claim, or the issuer names another. After a whole restore, the cluster's own tokens prove their age by a key. A provider's cannot, so this is the one place that goes by its clock: a token counts as younger than the restore if its `iat` is not before the second in which the new cluster first saw the issuer, [by the later of both clocks](bugs/a-providers-clock-dated-tokens-wrongly.md).

## Cost

CPU time of one store and one executor for each post that is awaited, in µs, over HTTP from 128 connections. All shared three cores of a busy machine, in a release build without LTO. Each cell has three runs, in turn.

| Token | With the JWT library's arithmetic | With ring |
|---|---|---|
| The cluster's own, used again | 100, 107, 103 | 132, 112, 104 |
| A provider's with one claim, used again | 87, 117, 106 | 120, 106, 107 |
| A new one for each post: the cluster's own | 123, 93, 108 | 103, 113, 153 |
| RS256 | 218, 215, 250 | 140, 160, 155 |
| ES256 | 373, 385, 440 | 213, 230, 213 |
| EdDSA | 158, 185, 170 | 185, 208, 265 |

A token that is used again costs the same whoever signed it, since its signature is checked once. ring, which TLS already needs, cut the extra cost of a first use to about a third for RS256 and ES256. EdDSA gained nothing, and may have lost.
The cluster's own tokens are told apart by the length of their signature, so they pay for one search through 86 bytes.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Signing in with an identity provider: what a token stands for**

| Option | |
|---|---|
| The URL | The tokens' `iss`. It needs HTTPS, except on loopback. Nodes reach it without `--allow-host`, and trust the system's certificates or `SSL_CERT_FILE`. |
| `--tenant` | The [tenant](../docs/spaces.md#tenants) of tokens whose claim `tidewell_tenant` is missing, `null` or empty, 0 by default. Changing it refuses those that were issued before. With many spaces, have the provider add that claim for a name that was deleted and is used again. |

**Signing in with an identity provider: keys, outages and removal**

- Tokens must be JWTs that are signed with RS256, ES256 or EdDSA. They are judged by [the cluster's time](../docs/time.md), with no leeway.
- A node fetches the provider's keys when it meets a new one, at most once a second, and otherwise every five minutes. So a withdrawn key holds for up to five minutes. `issuers add` fetches them at once.
- The cluster stores the keys, and they outlast any outage of the provider, also at a node that restarts or joins. Meanwhile a token with an unknown key gets 503, and `issuers list` shows the trouble.
- A removal or change reaches every linked node within about two seconds, and its watches within three more.

Over HTTP these commands are `PUT`, `GET` and `DELETE /v1/issuers`, and [`Admin`](../docs/sdk.md#on-a-server) has them too. To test a program, give the [test kit's](../docs/testing.md) client `claims`.
