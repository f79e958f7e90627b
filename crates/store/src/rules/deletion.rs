//! Deleting a space.
//!
//! One write shuts clients out, ends the lease and empties the header. The leader then erases the rows in steps,
//! which any successor can begin again, and delivers what is left in the outbox. What stays is a tombstone:
//! the header's counters, the marks and the outbox counters, so that no id recurs and no effect is taken twice, and
//! the number of the name's next tenant. Its usage stays until that expires, since it may have yet to be billed.

use tidewell_model::event::{Event, EventId};
use tidewell_model::message::Issued;
use tidewell_model::outbox::{Letter, Parcel};
use tidewell_model::storage::{Scan, Table};
use tidewell_model::{ErrorCode, HashSet, Name, Seq, Tenant, Text, mark};

use super::effects::outbox::target_and_number;
use super::events::idempotency::KeyClaim;
use super::events::queue::is_for_a_row;
use super::{Edit, check_tenant};
use crate::format::rows::{
    DELETION_KEYS, EARLY_TOKENS, EVENTS, FAILURES, FINGERPRINT_KEYS, FORMER_KEYS, FailureRow, Installed,
    KEYS, MARKS, NextTenant, OLD_MARKS, OUTBOX, OUTBOX_ENDS, OUTBOX_FLOORS, OutboxEnds, PERIODS, PROGRAMS,
    VACATED,
};
use crate::format::usage::{UsagePart, is_usage};
use crate::format::{
    ColdParts, Deletion, Header, HotPart, LifePart, Secrets, Stage, decode, name_in, successor, tables_of,
};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};

const ROWS_PER_STEP: usize = 2_000;
const BYTES_PER_STEP: usize = 2 << 20;
/// Each wakes another space, and one row may call for thousands.
const FAREWELLS_PER_STEP: usize = 128;
/// Beyond so many partners it forgets whom it has told. A second farewell only costs work.
const MOST_TOLD: usize = 1 << 15;

/// How far this leader has got.
#[derive(Debug, Default)]
pub struct Erasure {
    /// The table that is being erased, and the key to go on from.
    at: Option<(Table, Vec<u8>)>,
    told: HashSet<Name>,
}

pub fn being_deleted(space: &Name) -> Problem {
    Problem::not_found(format!("the space {space:?} is being deleted"))
}

impl Edit<'_, part::Deletion> {
    /// Begins a deletion or joins one, and returns the tenant that follows it. Its key keeps that answer for good.
    pub fn ask_for_deletion(
        &mut self,
        named: Option<Tenant>,
        seen: Seq,
        key: Option<&Text>,
    ) -> Result<Tenant> {
        let claim = key.map(KeyClaim::bare);
        if let Some((key, claim)) = key.zip(claim.as_ref()) {
            if let Some(NextTenant(next)) = self.stored.get(&DELETION_KEYS, &claim.digest)? {
                return Ok(next);
            }
            match self.header.cold.life.deletion.and_then(|last| last.key) {
                Some(hash) if self.keys().is_keyed_hash(hash, key.as_bytes())? => return Ok(0),
                _ => self.check_is_young(claim)?,
            }
        }
        let LifePart { is_in_use, vacant_until, deletion, restoring, .. } = self.header.cold.life;
        let (seq, present) = (self.header.seq, self.tenant());
        // Whoever names a former tenant may just have left the number out, and must not hear that data is gone which is not.
        let is_done = !is_in_use && restoring.is_none() && named.is_some_and(|named| named < present);
        if !is_done && deletion.is_none_or(|last| last.seq <= seen && last.stage == Stage::Complete) {
            check_tenant(Issued::For(named.unwrap_or(present)), present)?;
            // An empty name already has the number of its next tenant, so that cannot tell these apart.
            if is_in_use && seen <= vacant_until && seen < seq {
                let message =
                    "the space was empty when this deletion was asked for, and has been written to since";
                return Err(Problem::refused(ErrorCode::VersionMismatch, message));
            }
            self.begin_deletion();
        }
        let next = self.tenant();
        claim.inspect(|claim| self.put(&DELETION_KEYS, &claim.digest, &NextTenant(next)));
        Ok(next)
    }

    fn begin_deletion(&mut self) {
        mark!("a deletion begins");
        self.usage().close_account();
        let (seq, old, mut cold) = (self.next_seq(), &self.header.cold, ColdParts::default());
        let key = old.life.deletion.and_then(|last| last.key);
        cold.life.deletion = Some(Deletion { stage: Stage::Erasing, seq, key, tenant: seq, tokens_from: 0 });
        cold.life.era = old.life.era;
        cold.usage = UsagePart { failing: Vec::new(), ..old.usage.clone() };
        cold.setup.secrets = if key.is_some() { old.setup.secrets } else { Secrets::None };
        cold.expiry.periods = old.expiry.periods;
        cold.schedule.last_timer = old.schedule.last_timer;
        cold.trouble.last_failure = old.trouble.last_failure;
        let HotPart { epoch, outbox_rows, last_log, age, .. } = self.header.hot;
        let hot = HotPart { seq, epoch, change_floor: seq, outbox_rows, last_log, age, ..HotPart::default() };
        *self.header.whole_mut() = Header::new(hot, cold);
        self.cache.clear();
    }

    /// Erases some rows of one table. After the last it lets the outbox drain.
    pub fn erase(&mut self, Erasure { at, mut told }: Erasure) -> Result<Erasure> {
        // Queues come first, since their events add to the outbox. Periods come last and in order, as some may expire.
        let mut tables = vec![Table::Queues, Table::Data, Table::History];
        tables.extend(self.expiry().periods()?.into_iter().rev().flat_map(tables_of).map(Table::Period));
        let prefix = self.stored.prefix.bytes();
        let (table, start) = at.unwrap_or((Table::Queues, prefix.to_vec()));
        // The outbox has steps of its own, since its rows can be named, and so deleted, unread.
        let outbox = self.stored.prefix.key(OUTBOX.tag, &());
        let outbox = outbox.clone()..successor(outbox);
        let stop = [&outbox.start, &outbox.end].into_iter().find(|it| table == OUTBOX.table && start < **it);
        let end = stop.cloned().unwrap_or_else(|| successor(prefix.to_vec()));
        let (mut rows, mut bytes, mut is_cut) = (Vec::new(), 0, false);
        let scan = Scan { table, start: &start, end: Some(&end), reverse: false };
        let scanned = self.stored.view.scan(scan, &mut |key, row| {
            rows.push((key.to_vec(), row.to_vec()));
            bytes += row.len();
            is_cut = rows.len() >= ROWS_PER_STEP || bytes >= BYTES_PER_STEP;
            !is_cut
        });
        if stop != Some(&outbox.end) {
            scanned?;
        }
        let mut farewells = 0;
        for (key, row) in &rows {
            for partner in self.partners_in(table, key, row) {
                if told.contains(&partner) {
                    continue;
                }
                if farewells == FAREWELLS_PER_STEP {
                    return Ok(Erasure { at: Some((table, key.clone())), told });
                }
                self.outbox().bid_farewell(&partner)?;
                told.insert(partner);
                farewells += 1;
            }
            self.erase_row(table, key, row)?;
            if told.len() > MOST_TOLD {
                told.clear();
            }
        }
        if let Some((last, _)) = rows.last().filter(|_| is_cut) {
            return Ok(Erasure { at: Some((table, [&last[..], &[0]].concat())), told });
        }
        if stop.is_some() {
            let rest = Erasure { at: Some((table, end)), told };
            return if rows.is_empty() { self.erase(rest) } else { Ok(rest) };
        }
        let next = match table {
            Table::Period(_) => tables.iter().find(|&&other| other > table),
            _ => tables.iter().skip_while(|&&other| other != table).nth(1),
        };
        if next.is_none() {
            self.enter_stage(Stage::Draining);
            self.cache.clear();
        }
        Ok(Erasure { at: next.map(|&next| (next, prefix.to_vec())), told })
    }

    /// Those that are owed a farewell for the sake of this row.
    fn partners_in(&self, table: Table, key: &[u8], row: &[u8]) -> Vec<Name> {
        let mut partners = Vec::new();
        let Some((&tag, own_key)) = key[self.stored.prefix.bytes().len()..].split_first() else {
            return partners;
        };
        if (table, tag) == (MARKS.table, MARKS.tag) {
            partners.extend(name_in(own_key));
        }
        // Their first letter may be on its way.
        if (table, tag) == (PROGRAMS.table, PROGRAMS.tag)
            && let Some(Installed { program, .. }) = decode(row)
        {
            let senders = program.accept_from.iter().filter_map(|entry| entry.split(['@', '/']).next());
            partners.extend(senders.flat_map(Name::new));
        }
        partners.retain(|partner| self.exchanges_farewells_with(partner));
        partners
    }

    fn erase_row(&mut self, table: Table, key: &[u8], row: &[u8]) -> Result<()> {
        crate::format::check_format(row)?;
        let (tag, own_key) = key[self.stored.prefix.bytes().len()..].split_first().unzip();
        let is = |family_table, family_tag| (table, tag) == (family_table, Some(&family_tag));
        if is(OUTBOX_ENDS.table, OUTBOX_ENDS.tag) {
            if let Some((target, ends)) = own_key.and_then(name_in).zip(decode::<OutboxEnds>(row)) {
                self.outbox().set_outbox_ends(&target, OutboxEnds { disowned: ends.last.number, ..ends });
            }
            return Ok(());
        }
        if is(PROGRAMS.table, PROGRAMS.tag)
            && self.has_farewells()
            && let Some(Installed { program, .. }) = decode(row)
            && program.accept_from.iter().any(|entry| entry == "*")
        {
            self.inbox().outlast_strangers_letters();
        }
        let is_mark = is(MARKS.table, MARKS.tag) || is(OLD_MARKS.table, OLD_MARKS.tag);
        let effect = own_key.filter(|_| is(OUTBOX.table, OUTBOX.tag));
        if let Some(key) = effect {
            if self.stored.is_set_aside(key)? {
                let (target, number) = target_and_number(key)?;
                self.outbox().give_up_effect(&target, number, true)?;
            }
            return Ok(());
        }
        // Its row may have been behind a bad block.
        if is(FAILURES.table, FAILURES.tag)
            && let Some(FailureRow { failure, .. }) = decode(row)
            && let (EventId::Effect { target, place, .. }, true) = (&failure.id, is_for_a_row(&failure))
        {
            self.outbox().give_up_effect(target, place.number, true)?;
        }
        if is_mark || is(OUTBOX_FLOORS.table, OUTBOX_FLOORS.tag) || is(PERIODS.table, PERIODS.tag) {
            return Ok(());
        }
        if is_usage(table, &key[self.stored.prefix.bytes().len()..]) {
            return Ok(());
        }
        let has_hashed_key = self.header.cold.life.deletion.is_some_and(|it| it.key.is_some());
        if is(DELETION_KEYS.table, DELETION_KEYS.tag)
            || is(VACATED.table, VACATED.tag)
            || (is(EARLY_TOKENS.table, EARLY_TOKENS.tag) && self.tenant() == 0)
            || (is(FINGERPRINT_KEYS.table, FINGERPRINT_KEYS.tag) && has_hashed_key)
        {
            return Ok(());
        }
        if let Some(period) = table.period() {
            let (keys, former) = (KEYS.of(period), FORMER_KEYS.of(period));
            if is(former.table, former.tag) {
                return Ok(());
            }
            if let Some(digest) = own_key.filter(|_| is(keys.table, keys.tag)) {
                self.put_foreign(&former, digest, &());
            }
        }
        if is(EVENTS.table, EVENTS.tag)
            && let Some(event) = decode(row)
        {
            self.return_to_sender(event)?;
        }
        self.write_encoded(table, &key[self.stored.prefix.bytes().len()..], &[]);
        Ok(())
    }

    /// Another space's effect must not vanish unhandled, least of all one that awaits a reply.
    fn return_to_sender(&mut self, event: Event) -> Result<()> {
        let Event { id, source, program, stream, payload, reply_to, attempt, hops, cause, .. } = event;
        let (EventId::Effect { place, .. }, Some((space, _, sender)), Ok(stream)) =
            (id, source.sender(), Name::new(&stream))
        else {
            return Ok(());
        };
        if space == self.space() {
            return Ok(());
        }
        let letter = Letter { tenant: None, program, stream, payload, reply_to };
        let reason = format!("the space {:?} was deleted before it handled the effect", self.space());
        self.outbox()
            .send(
                space,
                hops.through_send(),
                cause,
                Parcel::Bounce { place, sender: sender.clone(), attempt, letter, reason },
            )
            .map(drop)
    }

    /// Bounces that were made later are not waited for, since a sender may never stop.
    pub fn complete_deletion_if_drained(&mut self) -> Result<()> {
        for head in self.stored.outbox_heads(None) {
            let (target, first) = head?;
            if absent_if_malformed(self.outbox().outbox_ends(&target))?
                .is_some_and(|ends| first <= ends.disowned)
            {
                return Ok(());
            }
        }
        if self.inbox().vacate()? {
            mark!("a deletion completes");
            self.enter_stage(Stage::Complete);
        }
        Ok(())
    }

    fn enter_stage(&mut self, stage: Stage) {
        *self.header.deletion_mut() =
            self.header.cold.life.deletion.map(|deletion| Deletion { stage, ..deletion });
    }

    /// Whether a parcel from `source` is meant for a tenant that has been deleted, and nobody is left to tell.
    pub(super) fn is_for_former_tenant(&mut self, source: &Name, parcel: &Parcel) -> Result<bool> {
        if self.header.cold.life.deletion.is_none() && self.tenant() == 0 {
            return Ok(false);
        }
        let number = match parcel {
            Parcel::Letter { .. } | Parcel::Retry { .. } => {
                return Ok(self.header.is_being_deleted() && source == self.space());
            }
            Parcel::Reply { answers, .. } => *answers,
            Parcel::Bounce { place, .. } => place.number,
            Parcel::Missed { last, .. } => *last,
            Parcel::Inquiry
            | Parcel::Farewell(_)
            | Parcel::GivenUp { .. }
            | Parcel::Knock(_)
            | Parcel::LetterOfTenant { .. } => return Ok(false),
        };
        let disowned = self.outbox().outbox_ends(source)?.unwrap_or(self.first_outbox_ends()).disowned;
        Ok(self.header.is_being_deleted() || (disowned > 0 && number <= disowned))
    }
}
