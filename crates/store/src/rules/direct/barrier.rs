//! Keeping the changes that skip triggers apart from those that fire them.
//!
//! Derived values change in later waves, which cannot say what part each write had in a change. So where triggers
//! follow derived values, those are brought up to date between a change of one kind and one of the other.
//! Only a value that is stuck on an unreadable input is not waited for: see `gaps`.
//!
//! Nothing waits for values that no trigger follows, so they may be behind both kinds. A deploy that is the first to follow
//! one is therefore a third kind: all writes wait until the value has caught up, which fires nothing. If the deploy itself may
//! have changed the value, that is a gap.

use std::collections::BTreeSet;

use tidewell_model::program::{Manifest, Program};
use tidewell_model::request::Request;
use tidewell_model::wave::{ALL_STALE, Input, Wave};
use tidewell_model::{DocId, ErrorCode, Text, mark};

use crate::format::rows::{GRAPH, JOINING, Joining, values_of};
use crate::format::{Barrier, Side, Span};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// What becomes of a followed value's change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::rules) enum Telling {
    Told,
    Silent,
    /// It may be of both kinds of change, so it is listed as a failure.
    Gap,
}

/// A removal, or a deploy that leaves code and config alone.
pub fn can_stop_a_program(request: &Request) -> bool {
    matches!(
        request.unguarded(),
        Request::RemoveProgram(_) | Request::Deploy { code: None, config: None, .. }
    )
}

pub fn values_are_behind(skips_triggers: bool) -> Problem {
    let message = if skips_triggers {
        tidewell_model::backup::VALUES_ARE_CATCHING_UP
    } else {
        "derived values are catching up with writes that skipped triggers"
    };
    Problem::refused(ErrorCode::Unavailable, message)
}

impl<P> Edit<'_, P> {
    /// The barrier behind which a wave's values are stored: they follow from its writes. It comes before the wave has its seq.
    pub(in crate::rules) fn barrier_of(&self, wave: &Wave) -> Barrier {
        let barrier = self.header.barrier();
        if wave.writes.is_empty() { barrier } else { barrier.after(Side::Firing, self.header.seq + 1) }
    }
}

impl Edit<'_, part::Followed> {
    /// Refuses a change while followed values catch up with changes of the other kind.
    pub(in crate::rules) fn check_followed_values(&mut self, skips_triggers: bool) -> Result<()> {
        if !self.header.barrier().keeps_off(skips_triggers) || !self.triggers().follows_derived_values()? {
            return Ok(());
        }
        Err(values_are_behind(skips_triggers))
    }

    /// Comes before a commit, a deploy or a removal. Those of a restore skip triggers, and have no holder to wait for.
    pub(in crate::rules) fn begin_change(&mut self, skips_triggers: bool) -> Result<()> {
        let is_restore = self.header.cold.life.restoring.is_some();
        if !is_restore {
            self.check_followed_values(skips_triggers)?;
        }
        let side = Side::of(skips_triggers || is_restore);
        self.set_barrier(self.header.barrier().after(side, self.header.seq + 1));
        Ok(())
    }

    /// A confined program's values may never catch up, so it can be stopped all the same, once that has waited in line.
    /// What this changes cannot be told from what came before, so the values that are behind have gaps.
    pub(in crate::rules) fn begin_deploy(
        &mut self,
        old: Option<&Program>,
        new: Option<&Program>,
    ) -> Result<()> {
        let keeps_code =
            |old: &Program| new.is_none_or(|new| (old.code, &old.config) == (new.code, &new.config));
        // Without a holder there is no line.
        let stopped =
            old.filter(|old| old.bounds.can.is_some() && keeps_code(old) && self.header.lease.is_some());
        match (self.begin_change(false), stopped) {
            (Err(Problem::Refused(_)), Some(old)) => {
                if !new.is_some_and(|new| old.computes_as(new)) {
                    self.set_barrier(self.header.barrier().after(Side::Unknown, self.header.seq + 1));
                }
                Ok(())
            }
            (begun, _) => begun,
        }
    }

    fn set_barrier(&mut self, barrier: Barrier) {
        if self.header.barrier.side.is_joining() && !barrier.side.is_joining() {
            self.delete(&JOINING, &());
        }
        *self.header.barrier_mut() = barrier;
    }

    /// Comes before `new` replaces `old`. It is `None` unless a value that it first follows may be behind a skipping commit.
    pub(in crate::rules) fn joining(
        &mut self,
        old: Option<&Manifest>,
        new: &Manifest,
    ) -> Result<Option<(Joining, Side)>> {
        if self.header.cold.life.restoring.is_some() || self.header.barrier().crossed_at == 0 {
            return Ok(None);
        }
        let mut prefixes = Vec::new();
        for prefix in new.triggers.iter().filter(|prefix| prefix.starts_with('@')) {
            if !self.triggers().is_followed(prefix)? {
                prefixes.push(prefix.clone());
            }
        }
        let mut values = Vec::new();
        for prefix in &prefixes {
            for id in self.nodes_under(prefix)? {
                if !id.is_index() && !self.triggers().is_followed(&id)? && !self.has_caught_up(&id)? {
                    values.push(id);
                }
            }
        }
        let may_be_behind = !prefixes.is_empty()
            && (self.header.stale_count == ALL_STALE
                || self.changes().has_skipping_change()?
                || self.rest_on_a_stale_mark(values)?);
        let replaced = old.map(|old| old.triggers.to_vec()).unwrap_or_default();
        let derives = new.derives() || old.is_some_and(Manifest::derives);
        Ok(may_be_behind.then_some((Joining { prefixes, replaced }, Side::Joining { derives })))
    }

    /// Whether the stored value is known to be of a state after all changes that skip triggers.
    fn has_caught_up(&self, id: &DocId) -> Result<bool> {
        let Some(seen_at) = self.header.barrier().skips_seen_at else { return Ok(false) };
        let value = absent_if_malformed(self.stored.get(values_of(id), id))?;
        Ok(value.is_some_and(|value| value.version >= seen_at))
    }

    /// The header cannot tell, since a value that nobody reads may stay stale for ever.
    fn rest_on_a_stale_mark(&self, mut next: Vec<DocId>) -> Result<bool> {
        let (mut ids, mut prefixes) = (BTreeSet::new(), BTreeSet::new());
        while let Some(id) = next.pop() {
            if !ids.insert(id.clone()) {
                continue;
            }
            let node = match self.stored.get(&GRAPH, &id) {
                Err(Problem::Malformed(_)) => return Ok(true),
                row => row?.unwrap_or_default().node,
            };
            if node.stale {
                return Ok(true);
            }
            for input in node.inputs {
                match input {
                    Input::Doc(id) if id.is_derived() => next.push(id),
                    Input::Range(range)
                        if range.prefix.starts_with('@') && prefixes.insert(range.prefix.clone()) =>
                    {
                        next.append(&mut self.nodes_under(&range.prefix)?);
                    }
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    fn nodes_under(&self, prefix: &Text) -> Result<Vec<DocId>> {
        let mut ids = Vec::new();
        self.stored.scan(&GRAPH, &Span::under(prefix), |key, _| {
            ids.extend(str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok()));
            Ok(true)
        })?;
        Ok(ids)
    }

    /// Comes after the deploy.
    pub(in crate::rules) fn begin_joining(&mut self, joining: Option<(Joining, Side)>) {
        if let Some((joining, side)) = joining {
            mark!("a deploy follows values that are behind a skipping commit");
            self.put(&JOINING, &(), &joining);
            self.header.barrier_mut().side = side;
        }
    }

    pub(in crate::rules) fn must_wait_for_followed_values(&mut self, wave: &Wave) -> Result<bool> {
        let barrier = self.header.barrier();
        let would_keep_it_closed = barrier.is_closed && (wave.asks_to_write || !wave.spares_followed);
        let is_in_the_way = barrier.keeps_off(false) || self.setting.skipping_is_next && would_keep_it_closed;
        let must_wait = is_in_the_way
            && (wave.asks_to_write || !wave.writes.is_empty())
            && self.triggers().follows_derived_values()?;
        if must_wait {
            mark!("a wave's writes wait for values that skip triggers");
        }
        Ok(must_wait)
    }

    pub(in crate::rules) fn telling(&mut self, barrier: Barrier, id: &DocId) -> Result<Telling> {
        if let Side::Joining { derives } = barrier.side {
            let Some(Joining { prefixes, replaced }) = absent_if_malformed(self.stored.get(&JOINING, &()))?
            else {
                return Ok(Telling::Gap);
            };
            if !replaced.iter().any(|prefix| id.starts_with(prefix.as_str()))
                && self.triggers().is_followed_only_by(id, &prefixes)?
                && !self.has_caught_up(id)?
            {
                return Ok(if derives { Telling::Gap } else { Telling::Silent });
            }
        }
        Ok(match barrier.side {
            Side::Unknown => Telling::Gap,
            _ if self.was_stuck_before(id, barrier.crossed_at)? => Telling::Gap,
            Side::Skipping => Telling::Silent,
            Side::Firing | Side::Joining { .. } => Telling::Told,
        })
    }

    /// Takes the wave's changes off the record, and notes how it leaves the derived values.
    pub(in crate::rules) fn advance_derived_values(&mut self, wave: &Wave, barrier: Barrier) -> Result<()> {
        let is_closed = !wave.followed_are_current || self.header.derived_change > wave.seen;
        self.changes().consume_changes(wave.seen)?;
        *self.header.stale_count_mut() = wave.stale_count;
        let all_are_current = self.header.derived_values_are_current();
        let mut barrier = if all_are_current { Barrier::default() } else { Barrier { is_closed, ..barrier } };
        if barrier.crossed_at > 0
            && barrier.skips_seen_at.is_none()
            && !self.changes().has_skipping_change()?
        {
            barrier.skips_seen_at = Some(self.header.seq);
        }
        self.set_barrier(barrier);
        Ok(())
    }
}
