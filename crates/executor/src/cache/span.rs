//! Stretches of the order of ids.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::LazyLock;

use tidewell_model::wave::IdRange;
use tidewell_model::{Text, limits};

use crate::rare::has_a_blank;

/// Sorts above every id, since none is as long.
static ABOVE_ALL: LazyLock<Text> = LazyLock::new(|| {
    std::iter::repeat_n(char::MAX, limits::DOC_ID_BYTES / char::MAX.len_utf8() + 1).collect()
});

/// The least text above `id`.
pub fn just_above(id: &str) -> Text {
    id.chars().chain(['\0']).collect()
}

/// A short text below `id`, with only its own extensions in between.
pub fn a_little_below(id: &str) -> Text {
    let mut chars = id.chars();
    let lower = chars.next_back().and_then(|last| ('\0'..last).next_back());
    chars.chain(lower).collect()
}

/// A text below `id`, with no id in between.
pub fn just_below(id: &str) -> Text {
    let filler = if id.ends_with('\0') { "" } else { ABOVE_ALL.as_str() };
    a_little_below(id).chars().chain(filler.chars()).collect()
}

fn past_prefix(prefix: &str) -> Text {
    let mut chars = prefix.trim_end_matches(char::MAX).chars();
    match chars.next_back() {
        Some(last) => chars.chain((last..=char::MAX).nth(1)).collect(),
        None => ABOVE_ALL.clone(),
    }
}

/// The ids `from .. to`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from: Text,
    pub to: Text,
}

impl Span {
    pub fn of(range: &IdRange) -> Self {
        let from = range.above.as_deref().map(just_above).unwrap_or_default().max(range.prefix.clone());
        let end = past_prefix(&range.prefix);
        let to = range.below.clone().filter(|below| *below < end).unwrap_or(end);
        Self { to: to.max(from.clone()), from }
    }

    pub fn is_empty(&self) -> bool {
        self.from >= self.to
    }

    pub fn bounds(&self) -> (Bound<&str>, Bound<&str>) {
        (Included(&self.from), Excluded(&self.to))
    }
}

/// Spans that neither overlap nor touch.
#[derive(Default)]
pub struct SpanSet(BTreeMap<Text, Text>);

has_a_blank!(SpanSet);

impl SpanSet {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, id: &str) -> bool {
        self.last_from(Included(id)).is_some_and(|(_, to)| id < to.as_str())
    }

    /// The part of `span` that the set covers from its start, or with `reverse` from its end.
    pub fn covered_part(&self, span: &Span, reverse: bool) -> Span {
        let Span { from, to } = span.clone();
        if reverse {
            let cover = self.last_from(Excluded(&to)).filter(|(_, end)| to <= **end);
            Span { from: cover.map_or(&to, |(start, _)| start.max(&from)).clone(), to }
        } else {
            let cover = self.last_from(Included(&from));
            Span { to: cover.map_or(&from, |(_, end)| end.clamp(&from, &to)).clone(), from }
        }
    }

    /// What is left of `span` without its [`Self::covered_part`].
    pub fn rest_of(&self, span: &Span, reverse: bool) -> Span {
        let Span { from, to } = self.covered_part(span, reverse);
        if reverse {
            Span { from: span.from.clone(), to: from }
        } else {
            Span { from: to, to: span.to.clone() }
        }
    }

    pub fn remove(&mut self, id: &str) {
        if let Some((from, _)) = self.last_from(Included(id)).filter(|(_, to)| id < to.as_str()) {
            let (from, to) = self.0.remove_entry(&from.clone()).expect("it was just found");
            self.insert(Span { from, to: id.into() });
            self.insert(Span { from: just_above(id), to });
        }
    }

    pub fn insert(&mut self, mut span: Span) {
        if span.is_empty() {
            return;
        }
        while let Some((from, _)) = self.last_from(Included(&span.to)).filter(|(_, to)| span.from <= **to) {
            let (from, to) = self.0.remove_entry(&from.clone()).expect("it was just found");
            span = Span { from: from.min(span.from), to: to.max(span.to) };
        }
        self.0.insert(span.from, span.to);
    }

    /// Removes the span that holds `id`, but for the parts of it that are in `keep`.
    pub fn remove_around(&mut self, id: &str, keep: &SpanSet) {
        if let Some((from, _)) = self.last_from(Included(id)) {
            let (from, to) = self.0.remove_entry(&from.clone()).expect("it was just found");
            self.insert_overlap(&Span { from, to }, keep);
        }
    }

    pub fn keep_only(&mut self, keep: &SpanSet) {
        for (from, to) in std::mem::take(&mut self.0) {
            self.insert_overlap(&Span { from, to }, keep);
        }
    }

    fn insert_overlap(&mut self, span: &Span, other: &SpanSet) {
        let before_end = other.0.range::<str, _>((Unbounded, Excluded(span.to.as_str())));
        for (from, to) in before_end.rev().take_while(|(_, to)| span.from < **to) {
            self.insert(Span { from: from.max(&span.from).clone(), to: to.min(&span.to).clone() });
        }
    }

    fn last_from(&self, end: Bound<&str>) -> Option<(&Text, &Text)> {
        self.0.range::<str, _>((Unbounded, end)).next_back()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(from: &str, to: &str) -> Span {
        Span { from: from.into(), to: to.into() }
    }

    #[test]
    fn a_span_holds_the_ids_of_its_range_at_the_edges_of_unicode() {
        let ids =
            ["a", "a\0", "a/", "a\u{d7ff}", "a\u{d7ff}x", "a\u{e000}", "a\u{10ffff}", "a\u{10ffff}z", "b"];
        let bounds = || ids.iter().map(|&id| Some(Text::from(id))).chain([None]);
        for prefix in ids.into_iter().chain([""]) {
            for (above, below) in bounds().flat_map(|above| bounds().map(move |below| (above.clone(), below)))
            {
                let range = IdRange { prefix: prefix.into(), above, below };
                let mut set = SpanSet::default();
                set.insert(Span::of(&range));
                for id in ids {
                    assert_eq!(set.contains(id), range.contains(id), "{id:?} in {range:?}");
                }
            }
        }
        for pair in ids.windows(2) {
            assert!(pair[0] <= just_below(pair[1]).as_str() && just_below(pair[1]).as_str() < pair[1]);
        }
    }

    #[test]
    fn spans_merge_and_keep_what_is_held() {
        let (mut set, mut held) = (SpanSet::default(), SpanSet::default());
        [span("a", "c"), span("e", "g"), span("c", "e"), span("x", "z")]
            .into_iter()
            .for_each(|s| set.insert(s));
        assert_eq!(set.covered_part(&span("b", "y"), false), span("b", "g"));
        assert_eq!(set.covered_part(&span("b", "y"), true), span("x", "y"));
        assert!(set.covered_part(&span("h", "w"), false).is_empty());
        assert!(set.covered_part(&span("h", "w"), true).is_empty());
        held.insert(span("f", "k"));
        set.remove_around("b", &held);
        assert_eq!(["b", "f", "h", "x"].map(|id| set.contains(id)), [false, true, false, true]);
    }
}
