# One program's slow loads got other programs' posts refused

**Found by** a tester of the event path. With loads of 1 s and two events a second for one program, about 40 of 60 posts to another got 429, on an idle cluster.

**Cause.** Admission was told each event's whole time since its acceptance. A backlog behind slow loads looked like an overloaded space.

**Fix.** Each program's line adds up how long it has waited for loads, also through derived values. A wave marks an event that spent most of its wait so, and admission takes no sign from it. Subtracting that time would not do: what is left still grows with the backlog.

**Cost.** A program whose time goes mostly to loads is limited only by the 100,000 pending events, as the manual says.

**Places.** By review, 64 programs with slow loads could take all 256 places that a space keeps beyond its cap. A program with no load under way may now take one of 1,024, while its thread has room.
A thousand such programs still took all, and we kept that bound because each place could bring 1 MiB.

That reason has gone: a reply now has a bound in bytes from the start, and large documents wait in a line of their own. So a program with no load under way now always has one place, unless memory is short.
A space's loads are then bounded by its waiting jobs. A set of the programs that have nothing in flight spares each round a walk over all the others.
Letting a place lapse after a second was weighed. It would serve programs in the order of their hashes, and a few thousand with loads of two seconds would starve the last.
The cost is that a space with over 3,000 such programs can fill its thread's cap alone, where two spaces could before. Other spaces keep their own places.

**Tests.** `a_backlog_that_slow_loads_cause_gets_no_post_refused`, `any_number_of_programs_with_slow_loads_…`.
