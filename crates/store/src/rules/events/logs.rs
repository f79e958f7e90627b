//! Programs' logs: a ring of the last lines of each space.

use std::fmt::Display;

use tidewell_model::Name;
use tidewell_model::event::LogLine;
use tidewell_model::request::LogEntry;

use crate::format::rows::{LOG_LINES, LOGS};
use crate::rules::Edit;

const LINE_BYTES: usize = 8 << 10;

impl Edit<'_> {
    pub(in crate::rules) fn log(&mut self, program: &Name, origin: &impl Display, lines: &[LogLine]) {
        let overwritten = lines.len().saturating_sub(LOG_LINES as usize);
        self.header.last_log += overwritten as u64;
        for LogLine { level, text } in &lines[overwritten..] {
            self.header.last_log += 1;
            let entry = LogEntry {
                number: self.header.last_log,
                at: self.setting.now.wall,
                program: program.clone(),
                origin: origin.to_string().into(),
                line: LogLine {
                    level: *level,
                    text: text[..text.floor_char_boundary(LINE_BYTES)].to_owned(),
                },
            };
            self.put(&LOGS, &(entry.number % LOG_LINES), &entry);
        }
    }
}
