//! The time that each handler was shown, against the true time of its event's acceptance.

use super::history::{Entry, Record};
use super::index::Index;
use super::script::Cause;
use super::verdict::{Verdict, Violation};

pub fn check(history: &[Record], Index { clocks, .. }: &Index, verdict: &mut Verdict) {
    for Record { space, entry, .. } in history {
        let Entry::RunReceipt { receipt, .. } = entry else { continue };
        // A trigger that was deferred has the time of its commit, and a later seq.
        if matches!(receipt.cause, Cause::Change { .. }) {
            continue;
        }
        let (seq, shown) = (receipt.seq, receipt.accepted_at);
        match clocks.may_show(space, seq, shown) {
            Some(true) => verdict.count("times that handlers were shown"),
            Some(false) => {
                let truly = clocks.stamp(space, seq, shown).truly;
                verdict.flag(
                    Violation::WrongTime,
                    space,
                    format_args!("{receipt:?} was accepted at {truly}"),
                );
            }
            None => {}
        }
    }
}
