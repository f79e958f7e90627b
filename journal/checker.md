# Checking the promises from outside

## The problem

The promises are about things that must never happen, during faults that last milliseconds at the wrong
place. A test that counts to 1,000 through a crash misses most of them: a lost event and a doubled one
cancel out, a stale read leaves no trace, and an effect of a withdrawn run looks like any other. The check
also has to cope with an hour's record, and must not share the system's reasoning, so it sees only HTTP.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Search for a legal order, as linearizability checkers do | Exponential in the number of concurrent requests. While a shard has no leader, hundreds are open at once. |
| Infer the order from append-only lists, and look for cycles | Needs documents that only grow. It has no natural place for deletions, ranges or derived values, which is where a cache and a graph go wrong. |
| One hash chain for each space | Every run then depends on every other, so a conflict withdraws all of them, and the code that keeps unaffected runs is never tried. A broken chain also does not say what broke. |
| **Take the system's seqs as a claim, and verify the claim** | Chosen. One sort and one pass. |

## How it works

One program interprets small random scripts: reads of documents, ranges and derived values, writes, deletions
and sends of further scripts, ending in a return, a rejection or a throw. Whatever a run writes, sends or
returns is a digest of all it has read, so no two writes are alike and a wrong read spreads.

Every run writes a receipt with its event's id and seq and the answer to each read. Every direct commit
writes one too. A receipt exists if and only if its writer committed, and its version is the seq of that
commit. That settles each request whose answer was lost, which is what makes a search unnecessary.

A wave's runs share one seq. So a space is divided into rooms, whose runs count themselves in one document.
Within a room the order is then known; between rooms it does not matter, and a conflict in one room leaves
the others' runs standing.

After the cluster has healed and drained, the receipts are read out. The checker replays each space on a
plain map, working out derived values from scratch, and demands:

1. Every read, by a run or a client, equals the map at its place.
2. The order of seqs agrees with real time. With 1, that is strict serializability.
3. Each accepted post, and each send of a committed run, has exactly one run or a failure that has a cause.
   Nothing else has any.

The system cannot pass by reporting false seqs: if any order satisfies 1 and 2, the history is serializable,
and a wrong claim can only cause an alarm.

## Choices in the injector

- **Links are cut by proxies**, not by a firewall, so the tests need no root. A cut holds bytes back instead
  of dropping the connection, which is harsher: old messages arrive after the cut ends.
- **Corruption can stay hidden** in a file that nobody reads while the cluster reports three good copies.
  Damaging a second store then would leave the fault model. So a corrupted store must first heal by itself,
  and is then wiped before any other disk is touched.
- **A full disk is a limit on file size.** A small tmpfs gives the true error code, but needs root and stays
  mounted if the test is killed.
- **Two drainers are forced, not hoped for.** A pause alone rarely catches an executor with rows in flight.
  The test keeps the target's answers from the first executor, sees that the target has the rows while the
  source still lists them, pauses that executor, and sees its successor empty the same outbox.
