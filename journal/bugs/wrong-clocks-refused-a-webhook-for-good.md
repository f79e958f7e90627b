# Wrong clocks refused a webhook for good

Found by the simulator, with `--hooks --seed 92000184` and two wrong clocks. A rightly signed webhook got 401, which its sender takes as final.

**Cause.** Its time was judged by the ends of the doubt, even unproven ones, and whether or not a clock contradicted them.

**Fix.** It gets 503 unless its time is ruled out by proven bounds, and no clock has differed for five minutes.

**Cost.** While a clock is wrong, a stale delivery gets 503 and not 401. That was [narrowed later](a-stale-webhook-got-503-long-after-a-wrong-clock.md).

**Test.** The test of a signature's time in `store/tests/shard/hooks.rs`.
