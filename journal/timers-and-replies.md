# A timer's place, and a final reply

## Falling due

A timer was fired by the leader's tick, and a cancellation took effect when its wave committed. Nothing ordered the two.
With a slow load or a stopped executor, a cancellation accepted seconds before the due time committed, and the timer's
handler ran all the same. The checker could not see it, since its scripts only cancelled a timer in the run that set it.

Only the last option was built. The others were dropped on paper.

| Option | Verdict |
|---|---|
| Fire, and let the cancellation chase the letter | The target may be another space, which has already run it. |
| Hold every timer until the space's oldest pending event is newer than it | One program that waits for a load would stop the timers of all the others. |
| Hang the timer on its program's last pending event | There is no index of events by program. A scan costs most when the queue is longest, and an index costs a row for every event. |
| Let the executor keep the timers | A space with only timers has no lease, and should need none. |
| **Queue a marker, as an event of the sending program** | The queue already gives each program its order, through handovers and withdrawn runs. |

The timers that one tick finds for one program share a marker, so 30,000 that fall due together add about 30 events and
refuse no post. They move to rows under the marker's seq. A cancellation only deletes the key's row, as before, and the
wave that finishes the marker fires those that their keys still name. The executor finishes a marker as it does an event
with no handler, and loads no code for it. The store decides from the order of its log alone, so it does not matter how
many waves are in flight.

With no event pending in the space the timer fires at once, as before. Otherwise it costs one more wave. The leader's
cache often knows that the pending events are all another program's, but no stored byte may depend on that cache.
Timers without a key wait too, though only a removal can cancel them: that keeps a program's timers in the order of their due times.

Scripts now cancel and replace each other's timers under a shared key. With the marker taken out again, 4 of 60 seeds
report `CancelIgnored`.

## One reply

A failure lost its `replyTo` when it was listed, and could then be retried. The example's ledger paid while the expense stayed
"unpaid". The checker passed this, because it held the reply against the first attempt.

| Option | Verdict |
|---|---|
| A second reply after the retry | Programs count on one, and may have sent again or made up for the error already. |
| Reply only once an operator retries or dismisses | The sender waits for a person, perhaps for ever. |
| List nothing that was replied to | The operator loses the stack and the payload. |
| **List it, and refuse the retry** | The sender knows that nothing happened, so it can safely send again. |

Format 1 did not record whether a failure had been replied to, so its failures can all still be retried.

A rejection was never listed, on the grounds that it is an answer. That holds only if someone gets it, so those of effects
without `replyTo`, of replies and of `onChange` runs are now listed.

With the old rules put back, 7 of 60 seeds report `WrongReply` for a retry, and 43 report `EffectLost` for a rejection.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Programs: replies**

A send or request with `replyTo: "STREAM"` gets exactly one reply on that stream, with the `context` that you gave it. The reply is `{ context, result }` for a send, `{ context, status, headers, body, bodyBase64 }` for a request, or `{ context, error }`. A request's error comes with [`attempts` and `mayHaveArrived`](../docs/requests.md#the-reply).

An error other than a rejection is also listed as a failure. That cannot be retried, so it is for the sender to send again. A [confined](../docs/confinement.md) sender gets only the `code` of a handler's failure. A reply that arrives for a removed program is listed as a failure, even if another has taken its name.
