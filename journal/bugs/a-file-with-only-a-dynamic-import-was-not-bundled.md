# A file whose only import was `import()` was not bundled

**Found by** a tester of the clients. The manual says that a file which imports others is bundled, but such a file was refused.

**Cause.** The command bundles a file once the cluster refuses it with "cannot import". The refusal of `import()` had other words.

**Fix.** It now begins with those words. `require()` still causes no bundle: it is an ordinary name, which deployed programs may test for or define.

**Cost.** None.

**Test.** `a_file_whose_only_import_is_a_call_is_bundled`.
