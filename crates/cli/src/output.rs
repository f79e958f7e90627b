//! What the commands print. Results go to standard output, everything else to standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tabwriter::TabWriter;
use tidewell_model::UnixMs;

/// RFC 3339 ends before it.
const YEAR_10_000: UnixMs = 253_402_300_800_000;

/// The other end of standard output has closed, as after `| head`. That is no failure.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub struct ReaderLeft;

static ENDS_WITH_READER: AtomicBool = AtomicBool::new(false);

/// For a command that is run for its output alone. Any other goes on unread, since it may have more to write, or a
/// failure to end with.
pub fn end_when_reader_leaves() {
    ENDS_WITH_READER.store(true, Ordering::Relaxed);
}

/// For such a command while it has nothing to write.
pub fn check_reader() -> Result<()> {
    let mut output = libc::pollfd { fd: libc::STDOUT_FILENO, events: 0, revents: 0 };
    // SAFETY: the array has the one element that is stated, and outlives the call.
    let has_left = unsafe { libc::poll(&mut output, 1, 0) } > 0;
    if has_left && ENDS_WITH_READER.load(Ordering::Relaxed) { Err(ReaderLeft.into()) } else { Ok(()) }
}

/// In one write, or a reader that has had all the text could leave before the line's end.
pub fn line(text: impl Display) -> Result<()> {
    match io::stdout().write_all(format!("{text}\n").as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            if ENDS_WITH_READER.load(Ordering::Relaxed) { Err(ReaderLeft.into()) } else { Ok(()) }
        }
        written => Ok(written?),
    }
}

/// Users' text with its control characters spelled out, so that it cannot drive the terminal.
pub fn printable(text: &str) -> String {
    escape(text, |character| character.is_control() && character != '\n')
}

/// The same, on one line.
pub fn one_line(text: &str) -> String {
    escape(text, char::is_control)
}

/// The same, with further lines indented, so that none can pass for an entry of its own.
pub fn indented(text: &str) -> String {
    printable(text).replace('\n', "\n    ")
}

fn escape(text: &str, is_unsafe: impl Fn(char) -> bool) -> String {
    text.chars().fold(String::new(), |mut shown, character| {
        if is_unsafe(character) {
            shown.extend(character.escape_default())
        } else {
            shown.push(character)
        }
        shown
    })
}

/// Prints rows in aligned columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let mut table = TabWriter::new(Vec::new());
    for row in rows {
        writeln!(table, "{}", row.map(|cell| one_line(&cell)).join("\t"))?;
    }
    String::from_utf8(table.into_inner()?)?.lines().try_for_each(line)
}

pub fn time(at: UnixMs) -> String {
    if at >= YEAR_10_000 {
        return format!("{at} ms after 1970");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(at)).to_string()
}

/// Shown only on a terminal, and gone when dropped.
pub fn progress(message: &'static str, total: Option<usize>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total as u64), "{msg} {wide_bar} {human_pos}/{human_len} {eta}"),
        None => (ProgressBar::no_length(), "{spinner} {msg} {human_pos}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    bar.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear)
}
