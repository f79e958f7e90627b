//! What one build has under way, in the order of its stages. Each stage works on later ids than the next.
//!
//! 1. A page of documents and a page of old entries are loaded, and joined into items.
//! 2. Errands make changes of those, and end in any order.
//! 3. The first changes are merged into a round, for which the old totals are loaded.
//! 4. The round's rows go with a wave. The next round's totals are loaded once that has committed.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tidewell_model::budget::Grant;
use tidewell_model::load::Page;
use tidewell_model::{DocId, Json, Text, mark};

use crate::errands::build::{DoneBuildErrand, Item, Made};
use crate::index::known_totals::{KnownTotals, Total};
use crate::index::{BATCH_BYTES, FIRST_BATCH, MOST_BATCH};
use crate::size::{MIB, Size};

const MOST_PAGE: usize = 4_096;
/// What a page of documents and one of entries count for until they have come.
pub(super) const PAGES_BYTES: usize = 4 * MIB;
/// What a row takes in memory beyond its text, as a multiple of that.
const MEMORY_PER_BYTE: usize = 3;

/// An answer that names a token which is gone is for a former build.
pub type BuildToken = Arc<()>;

fn is_for(token: &BuildToken, answer: &Weak<()>) -> bool {
    Arc::as_ptr(token) == answer.as_ptr()
}

/// A load that goes round the cache.
#[derive(Default)]
pub enum Fetch {
    #[default]
    Due,
    Asked(BuildToken),
    /// It is made again through the cache, whose loader waits out an outage and reports damage.
    Failed,
}

impl Fetch {
    pub fn ask(&mut self) -> Weak<()> {
        let token = BuildToken::default();
        let weak = Arc::downgrade(&token);
        *self = Self::Asked(token);
        weak
    }

    pub(super) fn awaits(&self, answer: &Weak<()>) -> bool {
        matches!(self, Self::Asked(token) if is_for(token, answer))
    }
}

#[derive(Default)]
pub struct Source {
    pub fetch: Fetch,
    pub page: Option<Page<(DocId, Json)>>,
}

enum Part {
    Waiting(Vec<Item>),
    Away { token: BuildToken, items: usize, bytes: usize },
    Made(Made),
}

/// Totals whose old rows are loaded together.
pub struct Lot {
    pub fetch: Fetch,
    pub deltas: Vec<Total>,
}

pub struct Round {
    pub rows: Vec<(DocId, Option<Json>)>,
    pub lots: Vec<Lot>,
    pub last: Option<DocId>,
    pub items: usize,
    pub bytes: usize,
}

impl Round {
    /// Takes the old rows of a lot's first totals.
    pub fn settle(&mut self, lot: usize, old: Vec<Option<Json>>, known: &mut KnownTotals) {
        for (total, old) in self.lots[lot].deltas.drain(..old.len()).zip(old) {
            self.rows.extend(known.change_loaded(&total, old.as_ref()).map(|row| (total.id, row)));
        }
    }
}

/// Whether the store has all that the view had when the build began, and the build's own rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    NotSent,
    InFlight,
    All,
}

pub struct Pipeline {
    /// What the `s` row calls the code.
    pub code: String,
    pub stored: Stored,
    /// Where the next pages start. `None` after the last.
    pub after: Option<Text>,
    /// The documents, and the old entries.
    pub sources: [Source; 2],
    parts: VecDeque<Part>,
    pub round: Option<Round>,
    pub known: KnownTotals,
    /// Its first wave has committed.
    pub may_load: bool,
    pub has_ended: bool,
    /// How many items an errand takes, and what one has lately weighed with its rows.
    batch: usize,
    item_bytes: Option<usize>,
    /// Of the last round, until it is stored.
    pub sent_bytes: usize,
    /// For its stages, and for the pages that it has asked for.
    pub grant: Option<Grant>,
}

impl Pipeline {
    pub fn new(code: String, after: Option<Text>) -> Self {
        let (sources, parts, round, item_bytes) = Default::default();
        let (stored, has_ended, batch) = (Stored::NotSent, after.is_none(), FIRST_BATCH.into());
        Self {
            code,
            stored,
            after,
            sources,
            parts,
            round,
            known: KnownTotals::default(),
            may_load: false,
            has_ended,
            batch,
            item_bytes,
            sent_bytes: 0,
            grant: None,
        }
    }

    pub(super) fn memory(&self) -> usize {
        self.known.bytes() + MEMORY_PER_BYTE * self.stage_bytes()
    }

    pub(super) fn stage_bytes(&self) -> usize {
        let pages = self.sources.iter().filter_map(|it| it.page.as_ref()).map(|page| page.items.len());
        let pages = pages.sum::<usize>() * self.item_bytes.unwrap_or(0);
        pages + self.part_bytes() + self.round.as_ref().map_or(0, |round| round.bytes) + self.sent_bytes
    }

    pub(super) fn has_begun_pages(&self) -> bool {
        self.sources.iter().any(|it| it.page.is_some() || !matches!(it.fetch, Fetch::Due))
    }

    /// Gives back what the pages turn out not to need, and what has been stored.
    pub(super) fn fit_grant(&mut self) {
        let awaits_pages =
            self.sources.iter().any(|it| matches!(it.fetch, Fetch::Asked(_)) && it.page.is_none());
        let bytes = self.stage_bytes() + if awaits_pages { PAGES_BYTES } else { 0 };
        self.grant.take_if(|_| bytes == 0);
        self.grant.iter_mut().for_each(|grant| grant.set(bytes));
    }

    fn part_bytes(&self) -> usize {
        let usual = self.item_bytes.unwrap_or(0);
        let bytes = self.parts.iter().map(|part| match part {
            Part::Waiting(items) if usual == 0 => items.size(),
            Part::Waiting(items) => items.len() * usual,
            Part::Away { items, bytes, .. } => (items * usual).max(*bytes),
            Part::Made(made) => made.item_bytes + made.bytes,
        });
        bytes.sum()
    }

    /// How many ids the next pages may have, if the parts are to stay within `budget`. `None` if it is too early for them.
    pub(super) fn page_limit(&self, budget: usize) -> Option<usize> {
        let is_below_cap = || match self.item_bytes {
            Some(_) => self.part_bytes() <= budget / 2 && !self.has_waiting_items(),
            None => self.parts.is_empty(),
        };
        let limit = self.item_bytes.map_or(MOST_BATCH.into(), |bytes| (budget / 2 / bytes).max(self.batch));
        (self.has_begun_pages() || self.may_load && is_below_cap())
            .then_some(limit.min(MOST_PAGE) / self.batch * self.batch)
    }

    /// Makes items of the two pages once both are there, as far as both reach.
    pub(super) fn join_pages(&mut self) {
        if self.sources.iter().any(|it| it.page.is_none()) {
            return;
        }
        let pages = std::mem::take(&mut self.sources).map(|it| it.page.expect("both are there"));
        let ends = pages.iter().filter(|page| page.more).filter_map(|page| page.items.last());
        let end = ends.map(|(id, _)| id.clone()).min();
        let [mut docs, mut entries] = pages.map(|page| page.items.into_iter().peekable());
        if entries.len() == 0 && self.after.as_deref() == Some("") {
            self.known.begin_empty(end.is_none());
        }
        let mut items = Vec::with_capacity(docs.len());
        while let Some(id) = docs.peek().into_iter().chain(entries.peek()).map(|(id, _)| id).min().cloned()
            && end.as_ref().is_none_or(|end| id <= *end)
        {
            let [value, old_entry] = [&mut docs, &mut entries].map(|it| Some(it.next_if(|it| it.0 == id)?.1));
            items.push(Item { id, value, old_entry });
        }
        self.after = end.map(|id| id.as_str().into());
        self.parts.extend((!items.is_empty()).then_some(Part::Waiting(items)));
    }

    pub(super) fn has_waiting_items(&self) -> bool {
        self.parts.iter().any(|part| matches!(part, Part::Waiting(_)))
    }

    /// The items for one more errand. Without `is_below_cap`, only those that all others wait for.
    pub(super) fn next_errand(&mut self, is_below_cap: bool, budget: usize) -> Option<(Weak<()>, Vec<Item>)> {
        let at = self.parts.iter().position(|part| matches!(part, Part::Waiting(_)))?;
        let is_due = at == 0 || is_below_cap && self.item_bytes.is_some() && self.part_bytes() <= 2 * budget;
        let Part::Waiting(items) = self.parts.get_mut(at).filter(|_| is_due)? else { return None };
        let (taken, token) =
            (Vec::from_iter(items.drain(..self.batch.min(items.len()))), BuildToken::default());
        if items.is_empty() {
            self.parts.remove(at);
        }
        let weak = Arc::downgrade(&token);
        self.parts.insert(at, Part::Away { token, items: taken.len(), bytes: taken.size() });
        Some((weak, taken))
    }

    pub fn take_back(&mut self, DoneBuildErrand { sender, made, left }: DoneBuildErrand) {
        let is_it = |part: &Part| matches!(part, Part::Away { token, .. } if is_for(token, &sender.token));
        let Some(at) = self.parts.iter().position(is_it) else { return };
        if self.parts.iter().take(at).any(|part| matches!(part, Part::Away { .. })) {
            mark!("an errand overtakes an earlier one");
        }
        if let Some(made) = &made {
            let bytes = (made.item_bytes + made.bytes) / made.items;
            let is_first = self.item_bytes.replace(bytes).is_none() && self.batch == usize::from(FIRST_BATCH);
            let most = if is_first { usize::MAX } else { 2 * self.batch };
            self.batch = (BATCH_BYTES / bytes).clamp(1, usize::from(MOST_BATCH).min(most));
        } else {
            self.batch = (left.len() / 2).max(1);
        }
        self.parts.remove(at);
        let parts = [(!left.is_empty()).then_some(Part::Waiting(left)), made.map(Part::Made)];
        parts.into_iter().flatten().for_each(|part| self.parts.insert(at, part));
    }

    /// Merges the first changes, until they have `most_bytes`.
    pub(super) fn begin_round(&mut self, most_bytes: usize, totals_in_a_lot: usize) {
        let mut round = Round { rows: Vec::new(), lots: Vec::new(), last: None, items: 0, bytes: 0 };
        let mut totals = Vec::new();
        while round.bytes < most_bytes.max(1)
            && let Some(Part::Made(made)) = self.parts.pop_front_if(|part| matches!(part, Part::Made(_)))
        {
            round.rows.extend(made.rows);
            totals.extend(made.totals);
            (round.last, round.items, round.bytes) =
                (Some(made.last), round.items + made.items, round.bytes + made.bytes);
        }
        if self.after.is_none() && self.parts.is_empty() {
            round.last = None;
        } else if round.items == 0 {
            return;
        }
        totals.iter().for_each(|it| self.known.prefetch(it));
        totals.sort_by_key(|it| it.hash);
        totals.dedup_by(|later, first| {
            (later.hash == first.hash).then(|| first.delta.absorb(&later.delta)).is_some()
        });
        let mut unknown = Vec::new();
        for total in totals.into_iter().filter(|it| !it.delta.is_nothing()) {
            match self.known.change(&total) {
                Some(row) => round.rows.push((total.id, row)),
                None => unknown.push(total),
            }
        }
        unknown.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        while !unknown.is_empty() {
            let deltas = unknown.split_off(unknown.len().saturating_sub(totals_in_a_lot));
            round.lots.push(Lot { fetch: Fetch::Due, deltas });
        }
        self.round = Some(round);
    }
}
