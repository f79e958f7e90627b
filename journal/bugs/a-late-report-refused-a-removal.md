# A late report refused a removal

**Found by** a test of recoveries, which failed once on an overloaded machine. `cluster remove` gave `node_needed` just after two stores had been added and seen to be up.

**Cause.** By reading, since it did not recur: a store whose report was overdue counted as not running, although no witness had found it silent. The refusal was final.

**Fix.** If only such stores are lacking, the answer is 503, which the command repeats.

**Cost.** A refusal just after a store's death waits for its witness.

**Test.** `control/tests/cluster/liveness.rs`: `late_reports_are_no_final_reason_to_refuse_a_retirement`.
