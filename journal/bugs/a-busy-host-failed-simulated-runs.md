# A busy host failed simulated runs

**Found by** running the simulator's tests at a load average of 200. In two seeds, small handlers exceeded their 1,000 ms of CPU time. Both seeds passed alone.

**Cause.** The simulator hid the sandbox's preemption, but left its limit, which goes by the real thread's CPU clock. What ran that clock up for so long was not traced.

**Fix.** Simulated runs have no such limit. No scenario relies on it.

**Tests.** None shows it at will.
