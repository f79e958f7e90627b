//! The text that says whose a data folder is, and in which format.

use tidewell_model::version::{FIRST, Versions};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::OpenError;

/// Releases 0.1.0 and 0.2.0 both wrote this.
const FIRST_FORMAT: u32 = 1;
/// Those of the releases that ran beside no other.
const EARLY_FORMATS: [u32; 2] = [FIRST_FORMAT, 3];
const FORMAT_PREFIX: &str = "tidewell data format ";
const OWNER_PREFIX: &str = "node ";
const ALLEGIANCE_PREFIX: &str = "of ";

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Label {
    /// The cluster's version. A release refuses one that it does not know, before it opens anything.
    pub format: u32,
    pub owner: String,
    /// One line from the node's member, which tells the data's cluster from others.
    pub allegiance: Option<String>,
}

impl Label {
    pub fn new(format: u32, owner: &str, allegiance: Option<String>) -> Self {
        Self { format, owner: owner.into(), allegiance }
    }

    pub fn parse(text: &str, supported: Versions) -> Result<Self, OpenError> {
        let field = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix));
        let format = field(FORMAT_PREFIX).and_then(|format| format.parse().ok());
        let supported = Versions { oldest: FIRST, ..supported };
        let is_known = |&format: &u32| {
            EARLY_FORMATS.contains(&format) || format.try_into().is_ok_and(|it| supported.contains(it))
        };
        let fitting = |format| {
            let label = Self::new(format, field(OWNER_PREFIX)?, field(ALLEGIANCE_PREFIX).map(Into::into));
            label.to_text().lines().skip(1).eq(text.lines().skip(1)).then_some(label)
        };
        // The checksum may show that only the number is wrong.
        let mut written = EARLY_FORMATS.into_iter().chain((FIRST..=supported.newest).map(u32::from));
        let label = written.clone().filter_map(fitting).find(|label| label.to_text() == text);
        let is_number_damaged = label.is_none() && written.any(|format| fitting(format).is_some());
        match format {
            Some(format) if !is_known(&format) && !is_number_damaged => Err(OpenError::UnknownFormat(format)),
            _ => label.ok_or_else(|| OpenError::Corrupt("its label is damaged".into())),
        }
    }

    /// Whether what is left of one still has this name.
    pub fn names(text: &str, owner: &str) -> bool {
        text.contains(&format!("{OWNER_PREFIX}{owner}\n"))
    }

    /// Release 0.1.0 stored secrets as they were.
    pub fn may_cover_plain_secrets(&self) -> bool {
        self.format == FIRST_FORMAT
    }

    /// Whether the log beside it must have its note of syncs.
    pub fn promises_a_note(&self) -> bool {
        !EARLY_FORMATS.contains(&self.format)
    }

    /// The checksum tells a damaged name from another node's, and from format 5 on a damaged number from a later one.
    pub fn to_text(&self) -> String {
        let Self { format, owner, allegiance } = self;
        let more = allegiance.as_ref().map(|it| format!("\n{ALLEGIANCE_PREFIX}{it}")).unwrap_or_default();
        let checked = format!("{owner}{more}");
        let checksum =
            xxh3_64_with_seed(checked.as_bytes(), if *format <= FIRST.into() { 0 } else { (*format).into() });
        format!("{FORMAT_PREFIX}{format}\n{OWNER_PREFIX}{checked}\nchecksum {checksum:016x}\n")
    }
}
