# Python took an enum's name for a space's

**Found by** a tester of the Python client. With a member of a `(str, Enum)` class that equals `"shop"`, a confirmed `put` landed in a new space, `Name.SHOP`, and a listing under such a prefix was empty.

**Cause.** The value was checked, but f-strings and `urlencode` print `str()` of it.

**Fix.** The check hands back the plain string, and only that is used. Tenants and parts go through `operator.index`.

**Test.** `test_enums_stand_for_their_values`.
