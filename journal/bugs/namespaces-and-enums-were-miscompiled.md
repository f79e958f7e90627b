# Namespaces and string enums were miscompiled

**Found by** a tester of programs. A namespace's `export let` kept its first value, a second block took an outer variable for the first block's export, and `enum S { Open = OPEN }` got a reverse entry for its string.

**Cause.** oxc's transformer leaves the names in a namespace alone, and only warns of `export let`. It takes an enum's member for a number unless it can work the string out, and it follows no `const`.

**Fix.** Two passes around the transformer, `compile/namespaces.rs` and `compile/enums.rs`. The first finds the uses that `tsc` would send through the namespace's object, and does so. The second tests a member's value when the enum is made. Refusing all of it would have been shorter, but would have stopped deployed programs. A newer oxc was not tried.

Five rare forms are refused with their line; [the manual](../../docs/programs.md) lists them. The new test found one of them: the transformer garbles half a surrogate pair in an enum.

A tester of the bundler later found that `typeof N` before `namespace N` threw. `tsc` declares a file's own namespaces with `var`, and the transformer with `let`. The first pass now changes that word, and the random programs ask for each name's type too early.

Those passes kept being wrong, and [swc has replaced them](../enums-and-namespaces.md).

**Tests.** `random_namespaces_and_enums_give_what_tsc_gives` and `a_bad_source_is_refused_with_its_place`.
