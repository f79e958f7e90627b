//! Taking holders' reports of usage, each at most once.
//!
//! A report is stored as it comes, without a read. Many are then folded into their hours' sums at once. A lease has an
//! account, which outlasts it: so its holder can still report, and is believed only as far as its waves have committed.

use std::collections::BTreeMap;

use tidewell_model::usage::{Counts, HOUR, Hour, Item, REPORT_PATIENCE, Report};
use tidewell_model::{Millis, Name, mark};

use super::Edit;
use crate::format::usage::{Account, FailingQueries, HOURS, REPORTS, Sheet, SheetKey, first_hour_kept};
use crate::format::{Span, number_in};
use crate::part;
use crate::problem::{Result, absent_if_malformed};

/// A space folds after one to two times this many, so that not all do at once.
const REPORTS_IN_A_FOLD: u64 = 24;
const ENTRIES_IN_A_FOLD: u64 = 16_384;
/// These bound a row, however many programs come and go.
const PROGRAMS_IN_AN_HOUR: usize = 100_000;
const OTHER_PROGRAMS: &str = "_others";
const FAILING_PROGRAMS: usize = 16;
const FAILED_QUERIES_SHOW_FOR: Millis = HOUR;
/// After their leases' ends. A holder may learn of the end late, and then tries for long.
const ACCOUNTS_KEPT_FOR: Millis = 2 * REPORT_PATIENCE;
/// Of ended leases, however old, for a holder that has stood still.
const LEAST_ACCOUNTS_KEPT: usize = 2;

fn add_up(Sheet(sheet): &mut Sheet) {
    sheet.sort_by(|one, other| one.0.cmp(&other.0));
    sheet.dedup_by(|next, kept| {
        let is_same = next.0 == kept.0;
        kept.1 += if is_same { next.1 } else { Counts::default() };
        is_same
    });
    if sheet.len() > PROGRAMS_IN_AN_HOUR {
        let mut others = Counts::default();
        sheet.drain(PROGRAMS_IN_AN_HOUR..).for_each(|(_, counts)| others += counts);
        sheet.push((Name::new(OTHER_PROGRAMS).expect("a valid name"), others));
    }
}

impl Edit<'_, part::Usage> {
    fn open_account(&mut self) -> &mut Account {
        let (epoch, tenant, age) = (self.header.epoch, self.tenant(), self.setting.age);
        let accounts = &mut self.header.usage_mut().accounts;
        if accounts.last().is_none_or(|newest| newest.epoch != epoch) {
            // A restore brings ages from another clock.
            let is_over =
                |it: &Account| it.ended_at.is_none_or(|(_, at)| at.abs_diff(age) > ACCOUNTS_KEPT_FOR);
            let older = &accounts[..accounts.len().saturating_sub(LEAST_ACCOUNTS_KEPT)];
            let over = older.iter().take_while(|it| is_over(it)).count();
            accounts.drain(..over);
            accounts.push(Account { epoch, tenant, ended_at: None, taken: Default::default() });
        }
        accounts.last_mut().expect("this lease has one")
    }

    /// Comes before a lease ends or is replaced.
    pub(super) fn close_account(&mut self) {
        if self.header.lease.is_some() {
            self.open_account().ended_at = Some((self.before.seq, self.setting.age));
        }
    }

    pub fn take_usage(&mut self, report: &Report) -> Result<()> {
        if self.header.is_leased_at(report.epoch) {
            self.open_account();
        }
        let is_news = |it: &&mut Account| {
            it.epoch == report.epoch && report.number > it.taken[0] && !it.taken.contains(&report.number)
        };
        let Some(account) = self.header.usage_mut().accounts.iter_mut().find(is_news) else {
            mark!("a report of usage comes again, or too late");
            return Ok(());
        };
        account.taken[0] = report.number;
        account.taken.sort_unstable();
        let Account { tenant, ended_at, .. } = *account;
        let mut sheet = Vec::with_capacity(report.items.len());
        for item in &report.items {
            if ended_at.is_some_and(|(end, _)| item.rests_on > end) {
                mark!("usage is reported for a wave that was lost");
                continue;
            }
            if item.counts.failed_queries > 0 && tenant == self.tenant() {
                self.note_failed_queries(item)?;
            }
            sheet.push((item.program.clone(), item.counts));
        }
        // It would not expire in time, if the holder's clock is ahead.
        let hour = report.hour.min(self.setting.now.wall / HOUR + 1);
        let usage = self.header.usage_mut();
        usage.oldest_hour = Some(usage.oldest_hour.map_or(hour, |oldest| oldest.min(hour)));
        (usage.reports, usage.entries) = (usage.reports + 1, usage.entries + sheet.len() as u64);
        let (reports, entries) = (usage.reports, usage.entries);
        let new = ((hour, tenant), Sheet(sheet));
        if reports < REPORTS_IN_A_FOLD + self.space().space_hash() % REPORTS_IN_A_FOLD
            && entries < ENTRIES_IN_A_FOLD
        {
            self.put(&REPORTS, &(reports - 1), &new);
            return Ok(());
        }
        self.fold_usage(BTreeMap::from([new])).map(drop)
    }

    /// Adds the stored reports to `sheets`, and all to their hours. Returns the first hour that it has written.
    fn fold_usage(&mut self, mut sheets: BTreeMap<SheetKey, Sheet>) -> Result<Option<Hour>> {
        for (key, sheet) in self.stored.unfolded_reports(&self.before.cold.usage)? {
            sheets.entry(key).or_default().0.extend(sheet.0);
        }
        let mut sheets = sheets.split_off(&(first_hour_kept(self.setting.now.floor()), 0));
        for (key, sheet) in &mut sheets {
            sheet.0.extend(absent_if_malformed(self.stored.get(&HOURS, key))?.unwrap_or_default().0);
            add_up(sheet);
            self.put(&HOURS, key, sheet);
        }
        let usage = self.header.usage_mut();
        (usage.reports, usage.entries) = (0, 0);
        Ok(sheets.keys().next().map(|&(hour, _)| hour))
    }

    pub fn expire_usage(&mut self) -> Result<()> {
        let (now, stored) = (self.setting.now.floor(), self.stored);
        self.header.usage_mut().failing.retain(|it| it.shown_until > now);
        if self.header.cold.usage.sweep_at().is_none_or(|at| at > now) {
            return Ok(());
        }
        let (folded, mut kept) = (self.fold_usage(BTreeMap::new())?, None);
        stored.scan(&REPORTS, &Span::all(), |key, _| {
            self.delete_scanned(&REPORTS, key);
            Ok(true)
        })?;
        stored.scan(&HOURS, &Span::all(), |key, _| {
            kept = number_in(key).filter(|&hour| hour >= first_hour_kept(now));
            if kept.is_none() {
                self.delete_scanned(&HOURS, key);
            }
            Ok(kept.is_none())
        })?;
        self.header.usage_mut().oldest_hour = folded.into_iter().chain(kept).min();
        Ok(())
    }

    fn note_failed_queries(&mut self, Item { program, counts, query_failed_at, .. }: &Item) -> Result<()> {
        if absent_if_malformed(self.program(program))?.is_none_or(|row| row.version > *query_failed_at) {
            return Ok(());
        }
        let failing = &mut self.header.usage_mut().failing;
        let earlier: u64 = failing.extract_if(.., |it| it.program == *program).map(|it| it.count).sum();
        let shown_until = self.setting.now.wall + FAILED_QUERIES_SHOW_FOR;
        failing.insert(
            0,
            FailingQueries { program: program.clone(), count: earlier + counts.failed_queries, shown_until },
        );
        failing.truncate(FAILING_PROGRAMS);
        Ok(())
    }

    /// For a program that has been deployed or removed.
    pub(super) fn forget_failed_queries(&mut self, program: &Name) {
        self.header.usage_mut().failing.retain(|it| it.program != *program);
    }
}
