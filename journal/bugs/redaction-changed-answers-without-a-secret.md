# Redaction changed answers that quoted no secret

Found by a tester of the fix for [missed spellings](redaction-missed-spellings-of-a-secret.md). With a secret URL whose path was `/messages`, the key `unread_messages` reached the program as `unread[secret]`. No release had this.

**Cause.** The search took `_` for `/`, and `-`, `+` and a space for each other, in every form of a secret. Only Base64 needs that.

**Fix.** Only the decoder of Base64 takes them for each other. Forms are matched exactly, with `+` for a space and a space for `+` as further forms.

**Test.** `store/src/redaction/mod.rs`: `other_punctuation_makes_another_text`.
