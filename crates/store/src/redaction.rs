//! Takes secrets out of what a server answers.

use std::collections::BTreeSet;
use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use percent_encoding::percent_decode_str;
use tidewell_model::request::Secret;
use url::{Position, Url};

const MASK: &str = "[secret]";
/// A shorter part, such as the path `/api`, is more likely to be in an answer for another reason.
const SHORTEST_PART: usize = 8;

pub struct Redactor {
    hidden: BTreeSet<String>,
}

impl Redactor {
    pub fn new(secrets: &[Secret]) -> Self {
        let mut hidden = BTreeSet::new();
        for Secret(whole) in secrets.iter().filter(|secret| !secret.0.is_empty()) {
            let url = Url::parse(whole).ok().filter(Url::has_host);
            let (basic, parts) = url.as_ref().map(forms_as_sent).unwrap_or_default();
            let parts = parts.iter().map(String::as_str).chain(parts_of(whole));
            let parts = parts.filter(|part| part.len() >= SHORTEST_PART);
            for text in parts.chain([whole.as_str()]).chain(basic.as_deref()) {
                // Many servers read a header's bytes as Latin-1.
                let misread = text.bytes().map(char::from).collect();
                hidden.extend([text.to_owned(), Unescaped::of(text).text, misread]);
            }
        }
        Self { hidden }
    }

    pub fn redact(&self, text: String) -> String {
        if self.hidden.is_empty() {
            return text;
        }
        // All are found before any is replaced, since they may overlap each other or the mask.
        let mut is_hidden = vec![false; text.len()];
        self.find_in(&text).for_each(|found| is_hidden[found].fill(true));
        if text.contains(['\\', '%']) {
            let Unescaped { text, origins } = Unescaped::of(&text);
            self.find_in(&text)
                .for_each(|found| is_hidden[origins[found.start]..origins[found.end]].fill(true));
        }
        let (mut redacted, mut start) = (String::new(), 0);
        for run in is_hidden.chunk_by(|a, b| a == b) {
            redacted += if run[0] { MASK } else { &text[start..start + run.len()] };
            start += run.len();
        }
        redacted
    }

    fn find_in(&self, text: &str) -> impl Iterator<Item = Range<usize>> {
        let matches = self.hidden.iter().flat_map(|hidden| text.match_indices(hidden.as_str()));
        matches.map(|(start, found)| start..start + found.len())
    }
}

/// What a server sees or quotes of a secret, if not the whole: a URL's target, path and query, or the
/// credentials after a scheme such as `Bearer`.
fn parts_of(secret: &str) -> Vec<&str> {
    let Some((_, rest)) = secret.split_once("://") else {
        return secret.split_once(' ').map(|(_, credentials)| credentials.trim_start()).into_iter().collect();
    };
    let sent = rest.split_once('#').map_or(rest, |(sent, _)| sent);
    let target = sent.find(['/', '?']).map_or("", |start| &sent[start..]);
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    vec![target, path, query]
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

/// A text whose characters are freed of the escapes of JSON and of URLs.
struct Unescaped {
    text: String,
    /// Where each byte of it, and its end, lie in the original.
    origins: Vec<usize>,
}

impl Unescaped {
    fn of(original: &str) -> Self {
        let (mut text, mut origins, mut at) = (String::new(), Vec::new(), 0);
        while let Some(next) = original[at..].chars().next() {
            let (character, length) = escape_at_start_of(&original[at..]).unwrap_or((next, next.len_utf8()));
            text.push(character);
            origins.resize(text.len(), at);
            at += length;
        }
        origins.push(at);
        Self { text, origins }
    }
}

/// The character, and the length of its escape.
fn escape_at_start_of(text: &str) -> Option<(char, usize)> {
    // The numbers in the escapes of one kind that follow each other, as many as a character can have.
    let units = |mark: &'static str, digits: usize| {
        let width = mark.len() + digits;
        let unit = move |at: usize| text.get(at * width..(at + 1) * width)?.strip_prefix(mark);
        (0..4).map_while(move |at| u16::from_str_radix(unit(at)?, 16).ok())
    };
    match text.as_bytes() {
        [b'%', ..] => {
            let bytes: Vec<_> = units("%", 2).map(|unit| unit as u8).collect();
            let character = bytes.utf8_chunks().next()?.valid().chars().next()?;
            Some((character, 3 * character.len_utf8()))
        }
        [b'\\', b'u', ..] => {
            let character = char::decode_utf16(units("\\u", 4)).next()?.ok()?;
            Some((character, 6 * character.len_utf16()))
        }
        [b'\\', b't', ..] => Some(('\t', 2)),
        &[b'\\', quoted @ (b'"' | b'\\' | b'/'), ..] => Some((quoted.into(), 2)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn redact(secrets: &[&str], text: &str) -> String {
        let secrets: Vec<_> = secrets.iter().map(|&secret| Secret(secret.into())).collect();
        Redactor::new(&secrets).redact(text.into())
    }

    #[test]
    fn secrets_that_overlap_each_other_or_the_mask_leave_nothing_behind() {
        assert_eq!(redact(&["abcd", "cdef", "bc", ""], "1 abcdef 2 bc"), "1 [secret] 2 [secret]");
        assert_eq!(redact(&["key", "secret", "e"], "é key"), "é [secret]");
    }

    #[test]
    fn a_secret_is_found_under_the_escapes_of_json_and_urls() {
        let secret = r#"a/b+"é"=%41"#;
        for spelling in [secret, r#"a\/b\u002B\"é\"\u003d%41"#, "a%2Fb%2b%22é%22%3D%2541"] {
            assert_eq!(redact(&[secret], &format!(r"%20é\/{spelling}\u00")), r"%20é\/[secret]\u00");
        }
    }

    #[test]
    fn the_part_that_a_server_quotes_is_hidden_unless_it_is_short() {
        assert_eq!(redact(&["Bearer hunter22"], "no token hunter22"), "no token [secret]");
        let url = "https://hooks.test/services/T0KEN?key=12345#top";
        assert_eq!(redact(&[url], "Cannot POST /services/T0KEN?key=12345"), "Cannot POST [secret]");
        assert_eq!(
            redact(&[url], r"hooks.test: \/services\/T0KEN, key=12345"),
            "hooks.test: [secret], [secret]"
        );
        assert_eq!(redact(&["https://hooks.test/api", "Bearer a"], "a page of /api"), "a page of /api");
    }

    #[test]
    fn a_url_is_hidden_as_it_is_sent_and_as_a_server_decodes_that() {
        let url = "https://key-of-ada:pass%20word@hooks.test/a/../clé 😀?q='é'";
        for form in [
            "Basic a2V5LW9mLWFkYTpwYXNzIHdvcmQ=",
            "a2V5LW9mLWFkYTpwYXNzIHdvcmQ",
            "a2V5LW9mLWFkYTpwYXNzIHdvcmQ%3D",
            "key-of-ada",
            "pass word",
            "/cl%C3%A9%20%F0%9F%98%80?q=%27%C3%A9%27",
            "%2Fcl%25C3%25A9%2520%25F0%259F%2598%2580",
            "/cl%c3%a9%20%f0%9f%98%80",
            r"\/cl\u00e9 \ud83d\ude00",
        ] {
            assert_eq!(redact(&[url], &format!("<{form}>")), "<[secret]>", "{form}");
        }
        assert_eq!(redact(&["https://a:b@hooks.test"], "Basic YTpi, a b"), "[secret], a b");
    }

    #[test]
    fn a_header_is_hidden_when_its_bytes_are_read_as_latin_1() {
        assert_eq!(redact(&["José"], r"JosÃ©, Jos\u00c3\u00a9, Jos\u00e9"), "[secret], [secret], [secret]");
    }

    #[test]
    fn any_text_is_left_without_its_secret_and_otherwise_as_it_was() {
        bolero::check!().with_type::<(String, String, String)>().for_each(|(before, secret, after)| {
            let secret = format!("<{secret}>");
            assert!(!redact(&[&secret], &format!("{before}{secret}{after}")).contains(&secret));
            assert_eq!(&redact(&["the absent secret"], before), before);
        });
    }
}
