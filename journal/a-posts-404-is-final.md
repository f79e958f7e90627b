# A post's 404 is final

## The problem

A checker of real processes removes a program, posts to it under a key until it has a final answer, and deploys it again. In two runs the answer was 404, and yet the post ran.

| | First attempt, never answered | The repeat's 404 | Deploy | Fault |
|---|---|---|---|---|
| One run | 0 ms | 1,052 ms | 1,182 ms | Links were cut, and healed just then |
| The other | 0 ms | 1,689 ms | 1,913 ms | A store was being replaced, amid kills |

No seq was given out between the removal and the deploy, and spare ones follow it. So the first attempt was accepted after the deploy. The records do not say where it had waited.
The manual allowed this, and [the npm package](bugs/refusal-hid-an-open-attempt.md), the command and [the nodes](bugs/a-node-hid-its-own-open-attempt.md) each report their own open attempts. A plain HTTP client had no such help.

## What cannot be had

Take a post that is refused, then a deploy, and then the same bytes arriving at a node. They are either a first attempt that a proxy or a paused node held up, or the client trying again now that the program is there.
Nothing in the cluster differs. So either both run, or neither does.

| Option | Verdict |
|---|---|
| Both run, as in 0.3.0 | A client that has been told 404 and posts anew under another key has its event handled twice, unseen. |
| Refuse an attempt that entered the cluster before the deploy | Misses one that waits in a socket, and needs a clock or a round trip. |
| Only random UUIDs keep the 404 | Leaves the same wrong answer for a key such as `order-17`, and makes two rules. |
| **The key keeps the 404** | As it does for a deletion. The deliberate repeat is refused, visibly, with a message that asks for a new key. |

We had once rejected the last because of that repeat. But a refusal that says what to do is better than a run that nobody expects.

The 404 also takes the key, as a 412 does. Otherwise [another request could make it forget](bugs/a-refused-rollback-committed-later.md).

## What is left

A space that does not exist keeps the 404 too, and a full one says that its 413 is not final: see [the later fix](bugs/a-final-refusal-was-not-final.md).

A post's 403, and a 413 for the payload's size, go by the request's own bytes, so each copy of it gets the same. A 429 promises nothing: a node may give it while its own earlier attempt is open, or without a look at the key.
