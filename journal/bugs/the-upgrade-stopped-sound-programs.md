# The upgrade stopped sound programs

**Found by** a tester of the fix for [programs that stayed miscompiled](deployed-programs-stayed-miscompiled.md). 0.2.0 ran `ctx.get<1 | 2 | 3>("tier")` rightly, and the new compiler refused it as [ambiguous](a-comparison-was-read-as-a-type.md). Seconds after the nodes started, the program's derived value became an error, and another program's `onChange` took it for absent and deleted a document. No release had it.

**Cause.** When a deployed source was compiled again, a refusal became the outcome of each of its runs. A space with a trigger computes its values as the nodes start, so nobody could step in.

**Fix.** Compiling again never fails (`compile/renewal.rs`). An ambiguous source is read as TypeScript, as it was when it was deployed. After any other refusal the stored JavaScript runs. And a deploy no longer doubts the type arguments of a method named `get`, `getMany` or `list`.

**Cost.** A deployed program with one of the refused forms of namespaces and enums runs as it did before, rightly or not, and without the compiler's other fixes. Nothing says so until its next deploy, which is refused with the line.

**Tests.** `a_deployed_program_that_a_deploy_would_now_refuse_keeps_running` and `numbers_as_the_type_of_a_read_are_no_comparison`. The first replaces the part of `what_an_earlier_release_compiled_is_compiled_again` that expected the failure.
