# A refused question for the tenant said that nothing had changed

**Found by** a tester of the clients. A new process repeated a write that had taken effect, with an expired admin token. It was told `mayHaveTakenEffect: false`, or "no event is accepted".

**Cause.** The refusal of that keyless question was passed on as the write's.

**Fix.** Under a key that the caller gave, it leaves the write open, in the command and both packages.

**Test.** The last row of `sdk/test/exchanges.json`.
