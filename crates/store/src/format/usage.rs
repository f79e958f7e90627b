//! A space's usage: its holders' latest reports, and the sums for each hour that earlier ones were folded into.

use serde::{Deserialize, Serialize};
use tidewell_model::storage::Table;
use tidewell_model::usage::{Counts, HOUR, Hour};
use tidewell_model::{ApiError, Epoch, Millis, Name, Seq, Tenant, Text, UnixMs};

use super::{Family, Reader, Row, Span, decode};
use crate::part;
use crate::problem::Result;

/// By their place, from 0. Those beyond the header's count have been folded, and wait to be overwritten.
pub const REPORTS: Family<u64, (SheetKey, Sheet), part::Usage> =
    Family::new(Table::Data, b'R', "report of usage");
pub const HOURS: Family<SheetKey, Sheet, part::Usage> = Family::new(Table::Data, b'U', "hour of usage");

const HOURS_KEPT: Hour = 35 * 24;
/// So that a space is not written to each hour, long after its last use.
const HOURS_SWEPT_AT_ONCE: Hour = 24;

pub type SheetKey = (Hour, Tenant);
/// By program, in order.
#[derive(Debug, Default, Deserialize)]
#[serde(try_from = "Vec<Entry<Text>>")]
pub struct Sheet(pub Vec<(Name, Counts)>);

/// Half the size of a name with its counts.
#[derive(Serialize, Deserialize)]
struct Entry<Rest> {
    /// How much of its name is that of the one before.
    shared: u8,
    rest: Rest,
    usual: [u64; 3],
    rare: Option<[u64; 4]>,
}

impl Serialize for Sheet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let mut last = "";
        serializer.collect_seq(self.0.iter().map(|(program, counts)| {
            let Counts { runs, failed, queries, failed_queries, cpu_micros, requests, bytes_written } =
                *counts;
            let shared = program.bytes().zip(last.bytes()).take_while(|(one, other)| one == other).count();
            last = program;
            let rare = Some([failed, queries, failed_queries, requests]).filter(|rare| *rare != [0; 4]);
            Entry {
                shared: shared as u8,
                rest: &program[shared..],
                usual: [runs, cpu_micros, bytes_written],
                rare,
            }
        }))
    }
}

impl TryFrom<Vec<Entry<Text>>> for Sheet {
    type Error = ApiError;

    fn try_from(entries: Vec<Entry<Text>>) -> std::result::Result<Self, ApiError> {
        let mut name = String::new();
        let read = |Entry { shared, rest, usual: [runs, cpu_micros, bytes_written], rare }: Entry<Text>| {
            let [failed, queries, failed_queries, requests] = rare.unwrap_or_default();
            name.truncate(shared.into());
            name.push_str(&rest);
            Ok((
                Name::new(&name)?,
                Counts { runs, failed, queries, failed_queries, cpu_micros, requests, bytes_written },
            ))
        };
        entries.into_iter().map(read).collect::<std::result::Result<_, _>>().map(Self)
    }
}

impl Row for Sheet {}

impl Row for (SheetKey, Sheet) {}

pub fn first_hour_kept(now: UnixMs) -> Hour {
    (now / HOUR).saturating_sub(HOURS_KEPT)
}

/// `key` is what follows the space's name.
pub fn is_usage(table: Table, key: &[u8]) -> bool {
    REPORTS.own_key(table, key).or(HOURS.own_key(table, key)).is_some()
}

/// Its part of the header.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsagePart {
    /// Of the leases whose holders may still report, the newest last.
    pub accounts: Vec<Account>,
    /// Those that have yet to be folded, and their programs.
    pub reports: u64,
    pub entries: u64,
    pub oldest_hour: Option<Hour>,
    pub failing: Vec<FailingQueries>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub epoch: Epoch,
    pub tenant: Tenant,
    /// Once that lease has ended: the last seq under it, and what the age clock showed.
    pub ended_at: Option<(Seq, Millis)>,
    /// The highest numbers of the reports that were taken, in order. While a holder repeats one, it sends five more at
    /// their times, one at an hour's end and its last, and all may overtake it.
    pub taken: [u64; 8],
}

/// Those of one program, since its last deploy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingQueries {
    pub program: Name,
    pub count: u64,
    pub shown_until: UnixMs,
}

impl UsagePart {
    pub fn failed_queries(&self) -> u64 {
        self.failing.iter().map(|it| it.count).sum()
    }

    pub fn sweep_at(&self) -> Option<UnixMs> {
        self.oldest_hour.map(|hour| (hour + HOURS_KEPT + HOURS_SWEPT_AT_ONCE).saturating_mul(HOUR))
    }

    pub fn next_expiry(&self) -> Option<UnixMs> {
        self.failing.iter().map(|it| it.shown_until).chain(self.sweep_at()).min()
    }
}

impl Reader<'_> {
    /// Leaves out those that are malformed.
    pub fn unfolded_reports(&self, usage: &UsagePart) -> Result<Vec<(SheetKey, Sheet)>> {
        let mut reports = Vec::new();
        self.scan(&REPORTS, &Span::all().before(Some(&usage.reports)), |_, row| {
            reports.extend(decode::<(SheetKey, Sheet)>(row));
            Ok(true)
        })?;
        Ok(reports)
    }
}
