# Reads that starved handlers

## The problem

At 37e8533, `tidewell-lab sim --seed 88400027 --strained` failed every time: one program's oldest event stood still for
11 s while the cluster was healthy. The seed has 16 KiB of executor memory and 200 bytes of derived values for each wave.

The marks pointed at the wrong place. "A job that keeps losing is shielded" came 3,055 times, so the first guess was
that shields kept putting the handler off. A line of log at each wave, with the state of every job, showed that there
was no handler to put off:

| At | Events queued | Handlers begun | Reads waiting for a wave | Derived values in line |
|---|---|---|---|---|
| 8.8 s | 702 | 0 | 277 | 41 |
| 15.6 s | 878 | 0 | 157 | 41 |

## Two causes, which fed each other

1. A space that is short of memory began a handler or a derived value only while it had fewer than 16 jobs. Clients'
   reads are jobs too, and begin without asking. So 16 waiting reads stopped all handlers, and also the derived
   values whose staleness sent reads to the executor in the first place.
2. A read's answer rides with a wave, and so waits until a wave carries every value in it. A read of more values than
   one wave carries waited for as long as they kept changing. With default settings that takes over 4 MiB of them.

Looking for the same kind elsewhere found a third, which this seed does not reach:

3. Jobs that only read always went before handlers, and a wave that held a turn was not cut while any was ready. More
   reads than the thread could answer thus stopped the space's handlers for good.

## The fix

1. Handlers have 16 jobs of their own, and so have the derived values that nobody waits for.
2. A wave carries all that the oldest waiting read needs. An answer is at most 32 MiB, which a wave has room for.
3. Readers go first for 2 ms, and then handlers get as long as the readers had. Reads that come after a wave has begun
   to close do not keep its turn open.

Each was applied to 37e8533 behind a switch, since on later commits the seed means something else:

| Fix | Seed 88400027 |
|---|---|
| None | Fails |
| 1 | Passes |
| 2 | Passes |
| 3 | Fails, as before |
| All | Passes |

One seed proves little, as any change moves all that follows it. So each cause has a scripted test in
`crates/lab/tests/scheduler/fairness.rs`, and all three failed before.

## Turns that never ended

With an index in the simulator's program, seed 117 of 932e66b waited two minutes for an event. A line of log every 100 ms
showed a turn that was always held and a wave that was never allowed, with up to 4,096 reads under way.

- A wave in a turn waited until no job had a shield. Among hundreds of reads, one always had. After 2 s the turn lapsed, and
  the direct writes withdrew every run.
- A new shield also called off a closing that had begun, and handlers then spoiled the reads that were ready for it.
- A shield was renewed whenever any reader was ready, even if its own job waited for a load that hung.
- A handler gave way to every shielded read, also those that came after it.
- The gateway gave a read up after 700 ms and asked again, while the executor kept the first. 50 reads a second became 1,400.

Now a turn waits for one reader, the oldest with a shield, and runs it first. (The one with most losses was mostly a derived
value, and left the reads to starve.) Derived values go before reads. A closing in a turn is not called off.
A shield is renewed only while its own chain of waits can run. A handler gives way only to readers older than itself.
Each try of a read gets as much longer as the earlier ones took.

Two scripted guesses did not reproduce it. It took reads of several values that handlers and a client both keep changing, on
a thread that is nearly full. There, with 300 to 500 reads a second on a thread that does 2,500 steps, events waited over 1.9 s
before, and under 0.4 s in samples afterwards. At 2,000 reads a second they still wait up to 3.3 s, behind the 4,096 that are let in.

## Not chosen

- **Making reads wait for one of the 16 jobs.** A read that waits for a slow load would then hold up other reads.
- **Answering with a value that the wave leaves out.** The value is right, but it has no version yet. If it then changed
  back, the stored one would keep its old version, and a client would see versions fall.

## A turn that waited for its own wave

In strained seeds an event could stand still for 10 s on an idle thread. A line of log at each step showed a held turn, and a shielded
handler that waited for an index. The index had made more rows than a wave carries, and waited for the wave; the turn kept the wave for
the handler, until it lapsed. A turn now waits for no job whose chain of waits ends at the wave. In one seed the longest time without
a wave fell from 2.4 s to 0.7 s, in another from 4.3 s only to 3.3 s, and in a third it stayed at 1.8 s. So other causes remain.
