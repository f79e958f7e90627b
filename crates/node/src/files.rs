//! The files that an operator gives a node, however an editor has saved them.

use std::path::Path;

use anyhow::{Context, ensure};
use tidewell_net::MIN_SECRET_BYTES;

/// Text comes as UTF-8 without a byte-order mark, and anything else as it is.
pub(crate) fn read(file: &Path) -> anyhow::Result<Vec<u8>> {
    let bytes = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    Ok(if is_malformed { bytes } else { text.into_owned().into() })
}

/// The secret is the file's text without the white space around it, so an editor cannot change it.
pub fn read_secret(file: &Path) -> anyhow::Result<Vec<u8>> {
    let secret = read(file).context("the cluster's secret is needed")?.trim_ascii().to_vec();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "the secret in {} must be at least {MIN_SECRET_BYTES} bytes long; `openssl rand -hex 32` makes one",
        file.display()
    );
    Ok(secret)
}
