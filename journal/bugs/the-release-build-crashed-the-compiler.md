# The release build crashed the compiler

**Found by** a benchmark's build at commit `95055c20`. Rust 1.95 died of a segmentation fault while it optimized the linked program, in two builds of two, so `make run` could not have worked.
The tests use debug builds, and the trials of the allocator's [spares](../trails.md) had been built without link-time optimization.

**Cause.** The crash is in LLVM, as it looks up a global's symbol. It goes away when the allocator's methods that use a thread-local are not inlined. We did not reduce it further.
The first guess was the allocator's assembly, but it crashed without that too.

**Fix.** Those two methods are never inlined. What the call costs has not been timed.

**Tests.** `.ci/run` ends with a release build, and runs the examples on it.
