//! The stamps that a shard's leaders have found may be early. A node forgets that as it ends, and another may never have seen it.

use serde::{Deserialize, Serialize};
use tidewell_model::{Millis, UnixMs};

const MOST_SPANS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EarlySpan {
    pub from: UnixMs,
    pub until: UnixMs,
    pub by: Millis,
}

impl EarlySpan {
    fn covers(self, other: Self) -> bool {
        self.from <= other.from && self.until >= other.until && self.by >= other.by
    }
}

/// In order. Several leaders may have seen one fault, so spans that overlap do not add up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyStamps(Vec<EarlySpan>);

impl super::Row for EarlyStamps {}

impl EarlyStamps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How early that stamp may be.
    pub fn of(&self, stamp: UnixMs) -> Millis {
        self.0.iter().filter(|it| (it.from..=it.until).contains(&stamp)).map(|it| it.by).max().unwrap_or(0)
    }

    /// Returns whether that is news. For lack of room, the oldest two spans become one.
    pub fn add(&mut self, new: EarlySpan) -> bool {
        if self.0.iter().any(|it| it.covers(new)) {
            return false;
        }
        self.0.retain(|&it| !new.covers(it));
        self.0.insert(self.0.partition_point(|&it| it < new), new);
        if self.0.len() > MOST_SPANS {
            let (first, second) = (self.0.remove(0), self.0[0]);
            self.0[0] =
                EarlySpan { until: first.until.max(second.until), by: first.by.max(second.by), ..first };
        }
        true
    }

    pub fn and(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|span| _ = self.add(span));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_span_is_forgotten_or_news_twice() {
        let spans = (0..40).map(|it| EarlySpan {
            from: it * 7 % 40 * 100,
            until: it * 7 % 40 * 100 + 10,
            by: 60 + it,
        });
        let mut all = EarlyStamps::default();
        spans.clone().for_each(|span| _ = all.add(span));
        assert!(
            spans.clone().all(|span| all.of(span.from).min(all.of(span.until)) >= span.by && !all.add(span))
        );
        assert_eq!((all.0.len(), all.of(3_850), all.of(3_911)), (MOST_SPANS, 0, 0));
    }
}
