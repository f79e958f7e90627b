//! The limits on what a space's programs declare together. One small upgrade multiplies a manifest by thousands.

use tidewell_model::ErrorCode;
use tidewell_model::limits::{
    SPACE_DECLARATIONS, SPACE_INDEXES, SPACE_SETTINGS_BYTES, USUAL_DECLARATIONS, USUAL_SETTINGS_BYTES,
};
use tidewell_model::program::{Manifest, Program};

use crate::format::Span;
use crate::format::rows::PROGRAMS;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::rules) struct Declarations {
    unusual: u64,
    indexes: u64,
    settings: u64,
}

impl Declarations {
    fn of(Manifest { streams, derived, triggers, indexes, queries, schedules, hooks }: &Manifest) -> Self {
        let all = streams.len()
            + derived.len()
            + triggers.len()
            + indexes.len()
            + queries.len()
            + schedules.len()
            + hooks.len();
        Self {
            unusual: all.saturating_sub(USUAL_DECLARATIONS) as u64,
            indexes: indexes.len() as u64,
            settings: 0,
        }
    }

    pub(super) fn add(&mut self, manifest: &Manifest, programs: i64) {
        let each = Self::of(manifest);
        self.unusual = self.unusual.saturating_add_signed(programs * each.unusual as i64);
        self.indexes = self.indexes.saturating_add_signed(programs * each.indexes as i64);
    }

    pub(super) fn replace_settings(&mut self, old: Option<&Program>, new: Option<&Program>) {
        self.settings =
            (self.settings + new.map_or(0, unusual_settings)).saturating_sub(old.map_or(0, unusual_settings));
    }
}

fn unusual_settings(program: &Program) -> u64 {
    let accepted: usize = program.accept_from.iter().map(|entry| size_of_val(entry) + entry.len()).sum();
    (program.config.byte_len() + accepted).saturating_sub(USUAL_SETTINGS_BYTES) as u64
}

fn check(now: u64, added: u64, limit: u64, what: &str) -> Result<()> {
    let total = now + added;
    if added == 0 || total <= limit {
        return Ok(());
    }
    let message = format!("the space's programs would have {total} {what}; the limit is {limit}");
    Err(Problem::refused(ErrorCode::LimitExceeded, message))
}

impl Edit<'_, part::Programs> {
    /// For so many programs that change alike.
    pub(super) fn check_declarations(
        &mut self,
        old: &Manifest,
        new: &Manifest,
        programs: usize,
    ) -> Result<()> {
        let [mut before, mut after] = [Declarations::default(); 2];
        before.add(old, programs as i64);
        after.add(new, programs as i64);
        self.check_growth(before, after)
    }

    /// For programs that change together, each from the first to the second.
    pub(super) fn check_totals<'p>(
        &mut self,
        changes: impl Iterator<Item = [Option<&'p Program>; 2]>,
    ) -> Result<()> {
        let mut totals = [Declarations::default(); 2];
        for (side, program) in changes.flat_map(|both| (0..2).zip(both)) {
            program.inspect(|program| totals[side].add(&program.manifest, 1));
            totals[side].replace_settings(None, program);
        }
        self.check_growth(totals[0], totals[1])
    }

    /// A space that is over a limit can still be changed, and restored.
    fn check_growth(&mut self, old: Declarations, new: Declarations) -> Result<()> {
        let [indexes, unusual, settings] =
            [(old.indexes, new.indexes), (old.unusual, new.unusual), (old.settings, new.settings)]
                .map(|(old, new)| new.saturating_sub(old));
        if self.header.cold.life.restoring.is_some() || indexes + unusual + settings == 0 {
            return Ok(());
        }
        let now = self.declarations()?;
        check(now.indexes, indexes, SPACE_INDEXES, "indexes")?;
        let what = format!(
            "handlers, derived values and other entries beyond each one's first {USUAL_DECLARATIONS}"
        );
        check(now.unusual, unusual, SPACE_DECLARATIONS, &what)?;
        let what =
            format!("bytes of `config` and `acceptFrom` beyond each one's first {USUAL_SETTINGS_BYTES}");
        check(now.settings, settings, SPACE_SETTINGS_BYTES, &what)
    }

    fn declarations(&mut self) -> Result<Declarations> {
        if self.cache.declarations.is_none() {
            let mut all = Declarations::default();
            self.stored.scan(&PROGRAMS, &Span::all(), |key, row| {
                if let Some((_, row)) = self.stored.scanned_program(key, row)? {
                    all.add(&row.program.manifest, 1);
                    all.replace_settings(None, Some(&row.program));
                }
                Ok(true)
            })?;
            *self.cache.declarations_mut() = Some(all);
        }
        Ok(self.cache.declarations.unwrap_or_default())
    }
}
