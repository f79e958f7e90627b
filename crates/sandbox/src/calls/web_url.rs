//! Where the `url` crate departs from the standard in the paths and hosts of URLs other than `file:`.
//!
//! It lets no `..` remove a segment such as `C:`, as if every URL named a file.
//! So a path is resolved a second time, with a zero after each such segment. What only looks like one, a host with
//! an empty port, stays valid that way. Segments that already end in zeros get one more, so all can be told back.

use url::{Position, Url, quirks};

use super::file_url::{SLASHES, is_drive, split_scheme, trimmed, without_line_breaks};

fn map_drives(path: &str, change: fn(&str) -> String) -> String {
    let pieces = path.split_inclusive(SLASHES).map(|piece| {
        let (segment, slash) = piece.split_at(piece.trim_end_matches(SLASHES).len());
        if is_drive(segment.trim_end_matches('0')) { change(segment) + slash } else { piece.into() }
    });
    pieces.collect()
}

fn disguised(path: &str) -> String {
    map_drives(path, |segment| format!("{segment}0"))
}

fn with_path(url: &Url, path: &str) -> Option<Url> {
    // Without this, a path would be read as a host.
    let guard = if !url.has_authority() && path.starts_with("//") { "/." } else { "" };
    let (before, after) = (&url[..Position::AfterPort], &url[Position::AfterPath..]);
    Url::parse(&format!("{before}{guard}{path}{after}")).ok()
}

fn with_path_of(url: Url, disguised: &Url) -> Option<Url> {
    let path = map_drives(disguised.path(), |segment| segment.strip_suffix('0').unwrap_or(segment).into());
    if path == url.path() { Some(url) } else { with_path(&url, &path) }
}

/// The same reference, with a start that the crate reads rightly.
fn respelt(text: String, base: &Url) -> String {
    if base.is_special() && text.len() - text.trim_start_matches(SLASHES).len() > 2 {
        format!("{}:{text}", base.scheme())
    } else if !base.is_special() && text.starts_with('\\') {
        format!("./{text}")
    } else if !base.is_special() && text.starts_with("/\\") {
        format!("/.{text}")
    } else {
        text
    }
}

pub fn resolve(text: &str, base: Option<&Url>) -> Option<Url> {
    let text = base.into_iter().fold(trimmed(text), respelt);
    let url = Url::options().base_url(base).parse(&text).ok()?;
    if url.cannot_be_a_base() {
        return Some(url);
    }
    let rest = split_scheme(&text).map_or(&*text, |(_, rest)| rest);
    let (scheme, path) = (&text[..text.len() - rest.len()], rest.split(['?', '#']).next()?);
    let base = base.and_then(|base| with_path(base, &disguised(base.path())));
    // The `?` keeps spaces at the path's end.
    let again = Url::options().base_url(base.as_ref()).parse(&format!("{scheme}{}?", disguised(path)));
    with_path_of(url, &again.ok()?)
}

pub fn set_pathname(url: &mut Url, value: &str) {
    if url.cannot_be_a_base() {
        return;
    }
    // Without a host, the crate mistakes an empty path, and one that starts with two slashes.
    let mut changed = if url.has_host() { url.clone() } else { Url::parse("x://host").expect("it is a URL") };
    let value = without_line_breaks(value);
    quirks::set_pathname(
        &mut changed,
        &disguised(if value.is_empty() && !url.has_authority() { "/" } else { &value }),
    );
    with_path_of(url.clone(), &changed).into_iter().for_each(|plain| *url = plain);
}

pub fn set_host(url: &mut Url, value: &str, set: fn(&mut Url, &str) -> Result<(), ()>) {
    // The crate takes what stands before this port for an empty host.
    if without_line_breaks(value).starts_with(':') {
        return;
    }
    if url.has_authority() || !url.path().starts_with("//") {
        _ = set(url, value);
    } else if let Some(mut changed) = with_path(url, "/")
        && set(&mut changed, value).is_ok()
        // Beside a host, such a path loses the `/.` before it.
        && let Some(changed) = with_path(&changed, url.path())
    {
        *url = changed;
    }
}
