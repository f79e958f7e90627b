//! Deleting a space whose header cannot be decoded.
//!
//! Its tenant and its seq are lost, so it cannot go on. It gets the header of a space that is being erased, with numbers
//! far beyond those that its other rows show.

use tidewell_model::era::Era;
use tidewell_model::storage::Table;
use tidewell_model::{Epoch, Name};

use crate::Context;
use crate::format::rows::{DELETION_KEYS, NextTenant, OUTBOX};
use crate::format::usage::UsagePart;
use crate::format::{
    ColdParts, Deletion, Header, HotPart, Reader, SpacePrefix, Span, Stage, decode, encode, salvage_part,
};
use crate::problem::{Problem, Result};
use crate::shard::Shard;

/// Stands for the key of the last such deletion, so that the next can pass its tenant.
const NO_KEY: [u8; 16] = [0; 16];

impl Shard {
    pub(in crate::shard) fn delete_if_malformed(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
    ) -> Result<()> {
        self.close_edits(context);
        match self.header(context, space) {
            Err(Problem::Malformed(_)) => {}
            other => return other.map(drop),
        }
        let prefix = SpacePrefix::of(space);
        let stored = Reader { view: context.txn, space, prefix: &prefix };
        let mut header = self.header_for_erasure(stored, Era::of(context.route.generation))?;
        tracing::warn!(%space, "deleting a space whose header is malformed, as the admin asked");
        header.age = self.age(context.now);
        let hot = header.store(&Header::default(), |tag, row| {
            row.inspect(|row| context.txn.put(Table::Spaces, &prefix.key(tag, &()), row));
        });
        context.txn.put(Table::Spaces, prefix.bytes(), &encode(hot));
        let key = prefix.key(DELETION_KEYS.tag, &NO_KEY);
        context.txn.put(DELETION_KEYS.table, &key, &encode(&NextTenant(header.seq)));
        self.recorder.record(context.txn, space, (&Header::default(), &header), &[]);
        self.spaces.intake.inherited.remove(space);
        self.take_in(space, &header, context.now.mono);
        self.channels.close_those_watching(space);
        Ok(())
    }

    fn header_for_erasure(&self, stored: Reader<'_>, era: Era) -> Result<Header> {
        let hot: HotPart = salvage_part(stored.view.get(Table::Spaces, stored.prefix.bytes())?)?;
        let old =
            ColdParts::salvage(|tag| Ok(stored.view.get(Table::Spaces, &stored.prefix.key(tag, &()))?))?;
        let leaps = old.life.leapt.into_iter().flatten().map(|(_, to)| to);
        let mut known = leaps.chain(old.life.deletion.map(|it| it.tenant)).fold(hot.seq, u64::max);
        stored.scan(&DELETION_KEYS, &Span::all(), |_, row| {
            known = decode(row).map_or(known, |NextTenant(tenant)| known.max(tenant));
            Ok(true)
        })?;
        let mut outbox_rows = 0;
        for head in stored.outbox_heads(None) {
            let head = head?;
            stored.scan(&OUTBOX, &Span::under(&head.0).from(&head), |_, _| {
                outbox_rows += 1;
                Ok(true)
            })?;
        }
        let (seq, periods, mut cold) =
            (era.beyond_lost_seq(known, self.leadership), stored.periods()?, ColdParts::default());
        cold.life.deletion =
            Some(Deletion { stage: Stage::Erasing, seq, key: None, tenant: seq, tokens_from: 0 });
        cold.life.era = era;
        cold.usage = UsagePart { failing: Vec::new(), ..old.usage };
        cold.expiry.periods = periods.last().copied().zip(periods.first().copied());
        (cold.schedule.last_timer, cold.trouble.last_failure) = (seq, seq);
        let epoch = Epoch { number: seq, leadership: self.leadership };
        let hot = HotPart { seq, epoch, change_floor: seq, outbox_rows, last_log: seq, ..HotPart::default() };
        Ok(Header::new(hot, cold))
    }
}
