//! The forms in which a server may quote a secret.

use std::collections::BTreeSet;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE};
use encoding_rs::WINDOWS_1252;
use encoding_rs::mem::decode_latin1;
use percent_encoding::percent_decode_str;
use url::{Position, Url};

use super::escapes::readings;
use super::passages::SHORTEST_IN_BASE64;

/// A shorter part, such as the path `/api`, is more likely to be in an answer for another reason.
const SHORTEST_PART: usize = 8;

pub(super) fn forms_of(whole: &str) -> BTreeSet<String> {
    let url = Url::parse(whole).ok().filter(Url::has_host);
    let (basic, parts) = url.as_ref().map(forms_as_sent).unwrap_or_default();
    let parts = parts.iter().map(String::as_str).chain(parts_of(whole));
    let parts = parts.filter(|part| part.len() >= SHORTEST_PART);
    let is_long = |form: &String| form.len() >= SHORTEST_PART;
    let mut forms = BTreeSet::new();
    for text in parts.chain([whole]).chain(basic.as_deref()).collect::<BTreeSet<_>>() {
        // As in a dump of a request's bytes.
        forms.extend([hex::encode(text), hex::encode_upper(text)].into_iter().filter(is_long));
        // Many servers read a header's bytes as Latin-1, and that label stands for Windows-1252 in their answers.
        let misread =
            [decode_latin1(text.as_bytes()), WINDOWS_1252.decode_without_bom_handling(text.as_bytes()).0];
        // Any other mistake of charsets leaves its ASCII.
        let stretches = text.split(|it: char| !it.is_ascii()).map(String::from).filter(is_long);
        for form in readings(text).map(|it| it.text).chain(misread.map(String::from)).chain(stretches) {
            // A last backslash makes an escape with what follows it, such as the quote that ends an attribute.
            let start = form.trim_end_matches('\\');
            if (1..form.len()).contains(&start.len()) {
                forms.insert(if start.len() >= SHORTEST_PART { start.into() } else { format!("{start}\"") });
            }
            // A form's writer makes `+` of a space, and its reader a space of `+`.
            forms.extend([form.replace(' ', "+"), form.replace('+', " "), form]);
        }
    }
    // Too short to look for within Base64, but its padding may make it long enough.
    if whole.len() < SHORTEST_IN_BASE64 {
        forms.extend(
            [BASE64_STANDARD, BASE64_URL_SAFE].map(|it| it.encode(whole)).into_iter().filter(is_long),
        );
    }
    forms
}

/// What a server sees or quotes of a secret, if not the whole: a URL's target, path and query, and the
/// credentials after a scheme such as `Bearer`.
fn parts_of(secret: &str) -> [&str; 4] {
    let (_, credentials) = secret.split_once(' ').unwrap_or_default();
    let (_, rest) = secret.split_once("://").unwrap_or_default();
    let sent = rest.split_once('#').map_or(rest, |(sent, _)| sent);
    let target = sent.find(['/', '?']).map_or("", |start| &sent[start..]);
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    [target, path, query, credentials.trim_start()]
}

/// A URL goes out normalised and percent-encoded, and its user and password as `Authorization`. Gives that header's
/// value, and the parts that the server gets.
fn forms_as_sent(url: &Url) -> (Option<String>, Vec<String>) {
    let target = &url[Position::BeforePath..Position::AfterQuery];
    let mut parts = [target, url.path(), url.query().unwrap_or_default()].map(String::from).to_vec();
    if url.username().is_empty() && url.password().is_none() {
        return (None, parts);
    }
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let (user, password) = (decoded(url.username()), decoded(url.password().unwrap_or_default()));
    let pair = format!("{user}:{password}");
    let encoded = BASE64_STANDARD.encode(&pair);
    let basic = format!("Basic {encoded}");
    parts.extend([user, password, pair, encoded.trim_end_matches('=').into(), encoded]);
    (Some(basic), parts)
}
