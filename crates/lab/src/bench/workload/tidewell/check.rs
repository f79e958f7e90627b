//! The model of a `tidewell` space.
//!
//! A wave commits only if what it read is still current, so a handler must have seen the last direct
//! write before its commit. Clients never learn when an effect was accepted, so the order in an inbox
//! is taken from the entries that its handler left, and then held against the order that is promised.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use tidewell_model::Seq;

use super::*;

/// The stamps that direct writes gave to the shared documents, in order.
struct Stamps {
    space: u32,
    writes: [Vec<(Seq, u32)>; SHARED as usize],
}

impl Stamps {
    fn of(history: &History) -> Self {
        let mut stamps = Self { space: history.space, writes: Default::default() };
        for write in history.of_kind(Kind::Write) {
            stamps.writes[write.op.subject as usize].push((write.seq, write.op.token));
        }
        stamps
    }

    fn before(&self, seq: Seq, subject: u32) -> u32 {
        let writes = self.writes.get(subject as usize).map_or(&[][..], Vec::as_slice);
        let earlier = &writes[..writes.partition_point(|(written, _)| *written < seq)];
        earlier.last().map_or_else(|| first_stamp(self.space, subject), |(_, stamp)| *stamp)
    }
}

/// An event that a program handled: a client's, or with an index, that effect of `record`.
#[derive(Clone, Copy, Debug)]
struct Handled<'a> {
    record: &'a Record,
    effect: Option<usize>,
}

impl Handled<'_> {
    fn entry(&self, chain: Chain) -> Document {
        let text = content::letters(self.record.op.token, TEXT_LETTERS);
        Document {
            id: entry_id(&self.record.op, self.effect),
            text: format!(r#"{{{},"text":"{text}"}}"#, chain.fields()),
        }
    }
}

pub(super) fn space(workload: &Tidewell, history: &History, found: &mut Found) -> Result<()> {
    let space = history.space;
    let stamps = Stamps::of(history);
    let mut handled = vec![Vec::new(); program_count(space) as usize];
    for record in history.of_kind(Kind::Event) {
        handled[record.op.program as usize].push(Handled { record, effect: None });
    }
    for (record, index) in &history.arrivals {
        handled[target_inbox(&record.op, *index) as usize].push(Handled { record, effect: Some(*index) });
    }

    for (program, events) in (0..).zip(&handled) {
        let replay = if INBOX.programs.contains(&program) {
            inbox
        } else if APPROVAL.programs.contains(&program) {
            approval
        } else {
            counter
        };
        let chain = replay(events, workload.salt(space, program), &stamps, found)?;
        found.take(state(space, program, chain))?;
        if let Some(derived) = family(program).derived {
            found.take(Document {
                id: format!("@{}/{derived}", name(program)),
                text: chain.count.to_string(),
            })?;
        }
    }
    (0..SHARED).try_for_each(|n| found.take(subject(space, n, stamps.before(Seq::MAX, n))))
}

fn counter(events: &[Handled], salt: u32, _: &Stamps, _: &mut Found) -> Result<Chain> {
    let mut chain = Chain::default();
    events.iter().try_for_each(|event| chain.replay(event.record, &[salt]))?;
    Ok(chain)
}

fn approval(events: &[Handled], salt: u32, stamps: &Stamps, found: &mut Found) -> Result<Chain> {
    let mut chain = Chain::default();
    for event in events {
        let Record { op, commit_seq, .. } = *event.record;
        let read = [policy(op.program), op.subject, owner(policy(op.program)), owner(op.subject)];
        let [a, b, c, d] = read.map(|subject| stamps.before(commit_seq, subject));
        chain.replay(event.record, &[a, b, c, d, salt])?;
        found.take(event.entry(chain))?;
    }
    Ok(chain)
}

fn inbox(events: &[Handled], salt: u32, stamps: &Stamps, found: &mut Found) -> Result<Chain> {
    let mut entries = Vec::new();
    for event in events {
        let (left, version) = found.peek(&entry_id(&event.record.op, event.effect))?;
        entries.push((left.count, version, event));
    }
    entries.sort_by_key(|(count, ..)| *count);

    let mut chain = Chain::default();
    let mut order = Order::default();
    for (_, commit_seq, event) in entries {
        order.follow(event)?;
        let Record { op, result, .. } = *event.record;
        match event.effect {
            None => chain.replay(event.record, &[stamps.before(commit_seq, op.subject), salt])?,
            Some(_) => {
                chain.push(&[result.digest, stamps.before(commit_seq, TOPICS + op.token % GROUP), salt])
            }
        }
        found.take(event.entry(chain))?;
    }
    Ok(chain)
}

/// The latest that an inbox has handled of each sequence that must stay in order.
#[derive(Default)]
struct Order {
    /// By sending space, the commit.
    commits: HashMap<u32, Seq>,
    /// By space and program, which for clients' events are the inbox's own: the seq and the effect.
    events: HashMap<(u32, u32), (Seq, Option<usize>)>,
}

impl Order {
    fn follow(&mut self, event: &Handled) -> Result<()> {
        let Record { op, seq, commit_seq, .. } = *event.record;
        let in_order = self.commits.insert(op.space, commit_seq) <= Some(commit_seq)
            && self.events.insert((op.space, op.program), (seq, event.effect)) < Some((seq, event.effect));
        ensure!(in_order, "handled after one that should follow it: {event:?}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SALT: u32 = 5;

    fn record(kind: Kind, token: u32, seq: Seq, commit_seq: Seq) -> Record {
        let op = Op {
            due_ms: 0,
            kind,
            number: token,
            space: 0,
            program: 0,
            token,
            subject: 0,
            targets: [None; 2],
            probed: false,
        };
        Record { op, seq, commit_seq, result: Chain::default(), timing: Timing::default() }
    }

    /// Replays the events, in acceptance order, as if they had run in the given one.
    fn counter_after(order: &[usize]) -> Result<Chain> {
        let mut records = [record(Kind::Event, 7, 1, 3), record(Kind::Event, 9, 2, 3)];
        let mut chain = Chain::default();
        for index in order {
            chain.push(&[records[*index].op.token, SALT]);
            records[*index].result = chain;
        }
        let events = records.each_ref().map(|record| Handled { record, effect: None });
        counter(&events, SALT, &Stamps::of(&History::default()), &mut Found::default())
    }

    #[test]
    fn a_swapped_doubled_or_lost_run_is_caught() {
        assert_eq!(counter_after(&[0, 1]).unwrap().count, 2);
        for wrong in [&[1, 0][..], &[0, 0, 1], &[1]] {
            assert!(counter_after(wrong).is_err(), "{wrong:?}");
        }
    }

    #[test]
    fn a_handler_must_have_seen_the_last_write_before_its_commit() {
        let records = vec![record(Kind::Write, 70, 4, 4), record(Kind::Write, 80, 9, 9)];
        let stamps = Stamps::of(&History { records, ..History::default() });
        assert_eq!([3, 5, 8, 10].map(|seq| stamps.before(seq, 0)), [first_stamp(0, 0), 70, 70, 80]);
    }

    #[test]
    fn effects_must_keep_the_order_of_their_commits_and_of_their_sends() {
        let (first, second) = (record(Kind::Event, 1, 1, 5), record(Kind::Event, 2, 2, 6));
        let follows = |arrivals: &[(&Record, usize)]| {
            let mut order = Order::default();
            arrivals
                .iter()
                .all(|&(record, index)| order.follow(&Handled { record, effect: Some(index) }).is_ok())
        };
        assert!(follows(&[(&first, 0), (&first, 1), (&second, 0)]));
        assert!(!follows(&[(&second, 0), (&first, 0)]));
        assert!(!follows(&[(&first, 1), (&first, 0)]));
    }
}
