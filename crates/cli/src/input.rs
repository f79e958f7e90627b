//! What the commands read: files, standard input and JSON arguments.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail};
use tidewell_model::Json;

/// The text of a file, or of standard input for `-`: UTF-8, or what a byte-order mark says.
pub fn text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    if path == Path::new("-") {
        std::io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
    } else {
        bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    let (text, encoding, malformed) = encoding_rs::UTF_8.decode(&bytes);
    if malformed {
        let line = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count();
        bail!("{}, line {line}: this is not {}; save the file as UTF-8", path.display(), encoding.name());
    }
    Ok(text.into_owned())
}

/// JSON that is given in place, as `@FILE`, or as `-` for standard input. Numbers stay as written.
pub fn json(argument: &str, what: &str, max_bytes: usize) -> Result<Json> {
    let text = match argument.strip_prefix('@') {
        Some(path) => text(Path::new(path))?,
        None if argument == "-" => text(Path::new("-"))?,
        None => argument.to_owned(),
    };
    match Json::parse(text.as_bytes(), what, max_bytes) {
        Err(error) if argument.starts_with(char::is_alphabetic) => {
            bail!("{error}; a string needs quotes, as in '\"text\"', and a file an @, as in @value.json")
        }
        parsed => Ok(parsed?),
    }
}
