# Closures shared a variable between a loop's turns

**Found by** a tester of programs. A ledger that made a callback in each turn of `for (let i …)`, and ended a turn with `continue`, credited the wrong accounts. The same happened to a block's `const` when a throw left the block.

**Cause.** The engine cuts a scope's closures loose with an instruction where the scope ends. `continue` jumped past that of a `for`, and a throw passes all of them. Reading that code showed two more: the jump to a `catch` skipped the entry of its scope, and a `for…of` pattern could read the last turn's value of a name that should have had none yet.

**Fix.** `build/corrections/variables.rs`: `continue` leaves the loop's scope, and every entry of a scope cuts the last entry's closures loose. The engine's crate had no newer release, so these are patches.

**Cost.** An instruction for each captured variable as a block is entered, and one for each variable in a turn of `for…of`. Not measured.

**Test.** `random_statements_give_what_node_gives` runs 4,000 random functions of loops, labels, `try`, closures and generators.
