# `==` said that equal long strings differ

**Found by** a tester of programs. A notice of over 512 characters that was built with `+` was never `==` to the stored one.

**Cause.** The engine keeps such a sum as its parts, under a tag of its own, and `==` compared strings only if their tags agreed. `<` with a BigInt rounded such a string to a double. The differential test had long strings, but never compared two equal ones with `==`.

**Fix.** Both take either tag. We read the engine's other tests of a string's tag, and found no further gap.

**Tests.** `no_built_in_can_tell_how_a_long_string_was_made` gives both forms to the operators and to the common built-ins. `random_expressions_give_what_node_gives` has the comparisons.
