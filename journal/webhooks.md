# Webhooks

A program could not hear from GitHub, Stripe or Slack without a server in between, which held a token, checked the signature and posted
the body. That server's idempotency key lasted a day by default, while providers repeat for days. A hook is also the first write that needs no token.

## Who checks the signature

| Option | For | Against |
|---|---|---|
| The handler, with `crypto.subtle` | No new mechanism | Each forgery is stored and run, and the program must see the secret. |
| The gateway, with a cached secret | A forgery costs what a bad token does | Secrets would leave the stores for every node. A cache takes a withdrawn secret, or a former tenant's, unless the leader checks again; and refuses a new one, unless a miss asks the leader, which any forgery can then cause. |
| A reader checks, and a second call posts | No hashing on a lane | Two round trips, with room for a deletion or a new secret between them. |
| **The leader, before it opens an edit** | One call, by the state that also takes the event | A forgery crosses to the leader. |

Only the last was built. The check is a method of the row reader, which cannot write, so a forgery gets no lease and no place in the leader's cache.
Its refusal still waits for the leadership to be confirmed: a deposed leader would otherwise refuse a new secret, and GitHub never repeats by itself.

CPU of all three nodes for each request, in µs. An optimized build without LTO on six cores, with 128 requests under way for the small body, about 10,000 a second,
and 16 for the large. One run of up to 2.5 s each, on a machine that was otherwise busy.

| | 1 kB | 250 kB |
|---|---|---|
| A post with a bad token, and no body | 59 | |
| No signature, which the gateway refuses | 58 | 114 |
| A wrong signature | 124 | 647 |
| The same, for a new space name each time | 174 | 527 |
| A right one, with its run | 180 | 2,775 |
| A post with a key, with its run | 146 | 2,300 |

I had guessed that a small forgery would cost a fraction of a post. It costs twice a bad token, and nearly a whole post to one busy space, probably since those share their commits.
Unknown names cost more than that; they reach every shard. So deliveries pass admission as posts do, [in a line of their own](bugs/forged-webhooks-got-their-spaces-posts-refused.md). Beside each of these floods, a post took no longer than beside one of bad tokens (14 against 23 ms; 7 against 4 with the large body).
All their bodies share one space's part of the gateway's memory, since a stranger can name any number of spaces.

## Keys for seven days

| Option | Against |
|---|---|
| Ordinary keys, in a period seven days ahead | A space would list about 33 periods in place of 5, and every look-up of a key or an outcome walks that list. With a retention of a minute it would be 40,000. A restore also folds all periods into one that lasts two retentions, which would drop these keys early. |
| Periods of their own, a day long | A second kind of table for splits, snapshots, backups and the filters to tell apart. |
| **Two plain rows: by digest, and by age** | A read for each delivery, and two deletions a week later. |

The header holds the oldest stamp, which joins the existing sweep's agenda, so a space without hooks does nothing new. Stamps are of the age clock, which never runs fast.
Both kinds of restore stamp the keys anew. The restore of one space brings them too, although it brings no ordinary key: in another cluster, its documents
would otherwise show a delivery that its provider may still repeat. A repeat is answered from the key's row alone, since its outcome has expired long before.

## Smaller choices

- `body` is text, as in a request's reply. The content type is not signed, so it must not decide what the handler sees, and large numbers survive.
- Credentials are told by words in a header's name. A list of allowed headers would hide those of the many providers that borrow GitHub's scheme.
- A hook's stream must start with `_`. Closing any declared stream to posts would have left `send:PROGRAM/` as a way around the signature.
- Slack's challenge is answered only after the check, and by the hook's own scheme, not by which headers came.
- An empty secret verifies nothing, since anyone can sign with it.
- An outgoing id has `:` for each `.` of its space's name, because a dot separates the signed parts.

## What shows that it works

`tidewell-lab sim --hooks` passed 60 seeds, with 15,701 deliveries. Two planted faults each failed 16 of 16 seeds: a leader that
ignores the keys of earlier leaderships, and one that takes a wrong signature. A simulation lasts far less than a week, so expiry and restores are
tested on one shard's rules alone. The npm packages `standardwebhooks`, `stripe` and `@octokit/webhooks-methods` sign and check against a real cluster, and Slack's published example is a unit test.
No real provider has been tried.

## Headers, in full

A header is left out if its name holds any of `assertion`, `auth`, `cert`, `cookie`, `credential`, `hmac`, `jwt`, `key`, `oidc`, `password`, `secret`, `session`, `signature` or `token`.

Each attempt gets `webhook-id`, `webhook-timestamp` and `webhook-signature`, which any library for Standard Webhooks checks. The id is the `Idempotency-Key` with `:` for each `.`, so it stays the same.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Webhooks: what the handler gets**

`headers` has names in lower case, without any that holds `assertion`, `auth`, `cert`, `cookie`, `credential`, `hmac`, `jwt`, `key`, `oidc`, `password`, `secret`, `session`, `signature` or `token`. Only those with the id and the time are signed, so do not trust others, such as `x-github-event`.
