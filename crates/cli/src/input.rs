//! What the commands read: files, standard input and JSON arguments.

use std::borrow::Cow;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail};
use encoding_rs::Encoding;
use tidewell_model::Json;

/// The text of a file, or of standard input for `-`: UTF-8, or what a byte-order mark says.
pub fn text(path: &Path) -> Result<String> {
    decoded(path, |bytes| encoding_rs::UTF_8.decode(bytes))
}

/// Fails unless the file is UTF-8, for one that another tool reads.
pub fn require_utf_8(path: &Path) -> Result<()> {
    let decode: Decode = |bytes| {
        let (text, malformed) = encoding_rs::UTF_8.decode_without_bom_handling(bytes);
        (text, encoding_rs::UTF_8, malformed)
    };
    decoded(path, decode).map(drop)
}

/// How such a file starts, what it is, and how to get its text.
const PACKED: [(&[u8], &str, &str); 5] = [
    (b"\x1f\x8b", "compressed with gzip", "unpack it with `gunzip`"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd", "unpack it with `unzstd`"),
    (b"\xfd7zXZ", "compressed with xz", "unpack it with `unxz`"),
    (b"BZh", "compressed with bzip2", "unpack it with `bunzip2`"),
    (b"PK\x03\x04", "a ZIP archive or a spreadsheet", "unpack it, or save it as CSV"),
];

type Decode = fn(&[u8]) -> (Cow<'_, str>, &'static Encoding, bool);

fn decoded(path: &Path, decode: Decode) -> Result<String> {
    let mut bytes = Vec::new();
    if path == Path::new("-") {
        std::io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
    } else {
        bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    let (text, encoding, malformed) = decode(&bytes);
    if malformed {
        if let Some((_, kind, remedy)) = PACKED.iter().find(|(start, ..)| bytes.starts_with(start)) {
            bail!("{}: this is {kind}, and not text; {remedy}", path.display());
        }
        let line = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count();
        bail!("{}, line {line}: this is not {}; save the file as UTF-8", path.display(), encoding.name());
    }
    Ok(text.into_owned())
}

/// Text that is given in place, as `@FILE`, or as `-` for standard input.
pub fn argument(argument: &str) -> Result<String> {
    match argument.strip_prefix('@') {
        Some(path) => text(Path::new(path)),
        None if argument == "-" => text(Path::new("-")),
        None => Ok(argument.to_owned()),
    }
}

/// JSON that is given so. Numbers stay as written.
pub fn json(argument: &str, what: &str, max_bytes: usize) -> Result<Json> {
    match Json::parse(self::argument(argument)?.as_bytes(), what, max_bytes) {
        Err(error) if argument.starts_with(char::is_alphabetic) => {
            bail!("{error}; a string needs quotes, as in '\"text\"', and a file an @, as in @value.json")
        }
        parsed => Ok(parsed?),
    }
}
