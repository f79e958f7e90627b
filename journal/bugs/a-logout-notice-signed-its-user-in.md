# A logout notice signed its user in

Found by a tester of identity providers. A back-channel logout token without the optional `typ` could write.

**Cause.** Only `typ` told such notices from ID tokens.

**Fix.** A token whose `events` names an event by a URI, as RFC 8417 has it, is refused.

**Test.** `sdk/test/odd-providers.test.ts`: `a notice of a logout …`.
