# A guarded shorthand set the prototype

**Found by** a tester of the clients' fixes. In a lazily loaded module, `{ __proto__ }` lost its key.

**Cause.** The check of a dead zone spelt the shorthand out as `__proto__: …`, which sets the prototype.

**Fix.** The key is computed. That costs nothing.

**Test.** A case in `dead_zones_are_as_in_node_however_a_module_is_loaded`.
