# A kept refusal was never final

**Found by** a tester of the clients. After one lost answer, each repeat of a post to a missing program was an `UnavailableError`, 50 times of 50. [The table of exchanges](../one-table-of-exchanges.md) showed the like in the command.

**Cause.** They knew final refusals by a list of codes or statuses, which was older than `kept`.

**Fix.** A kept refusal settles every attempt. Three tests of the npm package had expected the doubt after a kept 404, and now get one that is not kept.

**Test.** The row `lost, not_found` of `sdk/test/exchanges.json`.
