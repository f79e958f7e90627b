//! Programs' logs: a ring of the last lines of each space.
//!
//! A confined program must not erase what others have logged, so it moves their lines aside as it overwrites them.
//! If there is no room for that, its own are left out.

use tidewell_model::Name;
use tidewell_model::event::{LogLevel, LogLine};
use tidewell_model::request::LogEntry;
use tidewell_model::trace::Author;

use crate::format::encoded_size;
use crate::format::rows::{LOG_LINES, LOGS, SPARED_LOGS, SPARED_NUMBERS};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

const LINE_BYTES: usize = 8 << 10;
/// For each program.
const SPARED_LINES: usize = 100;

fn shortened(LogLine { level, text }: &LogLine) -> LogLine {
    LogLine { level: *level, text: text[..text.floor_char_boundary(LINE_BYTES)].to_owned() }
}

impl Edit<'_, part::Logs> {
    pub(in crate::rules) fn log(
        &mut self,
        program: &Name,
        author: impl FnOnce() -> Author,
        lines: &[LogLine],
    ) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let (author, spares) = (author(), self.is_confined(program)?);
        lines.iter().for_each(|line| self.note_line(program, &author, || shortened(line)));
        let overwritten = lines.len().saturating_sub(LOG_LINES as usize);
        let mut last_kept = self.header.last_log;
        *self.header.last_log_mut() += overwritten as u64;
        for line in &lines[overwritten..] {
            *self.header.last_log_mut() += 1;
            let entry = LogEntry {
                number: self.header.last_log,
                at: self.setting.now.wall,
                program: program.clone(),
                origin: author.to_string().into(),
                line: shortened(line),
            };
            let slot = entry.number % LOG_LINES;
            // A line that cannot be read must not fail a run.
            if spares
                && let Ok(Some(old)) = self.get(&LOGS, &slot)
                && old.program != *program
            {
                let bytes = encoded_size(&old) as u64;
                if !self.quota().fits_share(bytes)? || !self.quota().may_risk(bytes)? {
                    *self.header.last_log_mut() = last_kept;
                    break;
                }
                self.spare(old)?;
            }
            self.put(&LOGS, &slot, &entry);
            last_kept = entry.number;
        }
        Ok(())
    }

    pub fn log_query_error(&mut self, program: &Name, query: &Name, text: String) -> Result<()> {
        let author = || Author::Other(format!("query {query}").into());
        self.log(program, author, &[LogLine { level: LogLevel::Error, text }])
    }

    fn spare(&mut self, entry: LogEntry) -> Result<()> {
        if absent_if_malformed(self.program(&entry.program))?.is_some() {
            let mut numbers = self.keep_spared_lines(&entry.program, SPARED_LINES - 1)?;
            numbers.push(entry.number);
            self.put(&SPARED_NUMBERS, &entry.program, &numbers);
            self.put(&SPARED_LOGS, &entry.number, &entry);
        }
        Ok(())
    }

    /// Deletes all but the last ones, and returns their numbers.
    fn keep_spared_lines(&mut self, program: &Name, most: usize) -> Result<Vec<u64>> {
        let mut numbers = absent_if_malformed(self.get(&SPARED_NUMBERS, program))?.unwrap_or_default();
        numbers
            .drain(..numbers.len().saturating_sub(most))
            .for_each(|number| self.delete(&SPARED_LOGS, &number));
        Ok(numbers)
    }

    pub(in crate::rules) fn forget_spared_lines(&mut self, program: &Name) -> Result<()> {
        self.keep_spared_lines(program, 0).map(|_| self.delete(&SPARED_NUMBERS, program))
    }
}
