# One program's slow loads got other programs' posts refused

**Found by** a tester of the event path. With loads of 1 s and two events a second for one program, about 40 of 60 posts to another got 429, on an idle cluster.

**Cause.** Admission was told each event's whole time since its acceptance. A backlog behind slow loads looked like an overloaded space.

**Fix.** Each program's line adds up how long it has waited for loads, also through derived values. A wave marks an event that spent most of its wait so, and admission takes no sign from it. Subtracting that time would not do: what is left still grows with the backlog.

**Cost.** A program whose time goes mostly to loads is limited only by the 100,000 pending events, as the manual says.

**Places.** By review, 64 programs with slow loads could take all 256 places that a space keeps beyond its cap. A program with no load under way may now take one of 1,024, while its thread has room.
A thousand such programs still take all. Each place may bring 1 MiB, so some bound must stay.

**Tests.** `a_backlog_that_slow_loads_cause_gets_no_post_refused`, `hundreds_of_programs_with_slow_loads_…`, `known_issue_a_thousand_programs_with_slow_loads_…`.
