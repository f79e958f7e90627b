//! Takes secrets out of what a server answers.

mod escapes;
mod forms;
mod parts;
mod passages;

use std::collections::BTreeSet;
use std::ops::Range;

use aho_corasick::Anchored;
use aho_corasick::automaton::Automaton;
use aho_corasick::nfa::noncontiguous::NFA;
use encoding_rs::{Encoding, UTF_8};
use tidewell_model::request::Secret;

use self::escapes::Reading;
pub use self::parts::PartRedactor;
use self::passages::{Passages, SHORTEST_IN_BASE64, SHORTEST_RUN};

const MASK: &str = "[secret]";

pub struct Redactor {
    secrets: Vec<Secret>,
}

impl Redactor {
    pub fn new(secrets: Vec<Secret>) -> Self {
        Self { secrets }
    }

    pub fn redact(&self, mut text: String) -> String {
        self.redact_all(std::slice::from_mut(&mut text));
        text
    }

    /// Takes time for the secrets' bytes plus the texts', whatever they hold.
    pub fn redact_all(&self, texts: &mut [String]) {
        if self.secrets.is_empty() {
            return;
        }
        let search = Search::new(&self.secrets, texts.iter().map(String::len).max().unwrap_or(0));
        for text in texts {
            let redacted = masked(text.as_bytes(), search.find_in(escapes::readings(text)));
            *text = String::from_utf8(redacted).expect("whole characters are replaced");
        }
    }

    /// Hides what would be hidden in their text. A file may quote a secret in another charset than it is served in.
    pub fn redact_bytes(&self, bytes: &[u8], charset: &'static Encoding) -> Vec<u8> {
        if self.secrets.is_empty() {
            return bytes.into();
        }
        let charset = Encoding::for_bom(bytes).map_or(charset, |(marked, _)| marked);
        let mut readings = vec![Reading::of_bytes(bytes, 0, |range| range)];
        readings.extend((charset != UTF_8).then(|| Reading::in_charset(bytes, charset)));
        let search = Search::new(&self.secrets, readings.iter().map(|it| it.text.len()).max().unwrap_or(0));
        masked(bytes, search.find_in(readings.into_iter().flat_map(Reading::with_fewer_escapes)))
    }
}

struct Search {
    forms: BTreeSet<String>,
    searcher: NFA,
    passages: Passages,
}

impl Search {
    fn new(secrets: &[Secret], longest_text: usize) -> Self {
        let forms = secrets.iter().flat_map(|secret| forms::forms_of(&secret.0));
        // Base64 of Latin-1 is shorter than the UTF-8 that it stands for.
        let forms = BTreeSet::from_iter(
            forms.filter(|form| (1..=longest_text.saturating_mul(2)).contains(&form.len())),
        );
        let searcher =
            NFA::builder().prefilter(false).dense_depth(1).build(&forms).expect("the secrets are bounded");
        Self { searcher, passages: Passages::new(&forms), forms }
    }

    /// All are found before any is replaced, since they may overlap each other or the mask.
    fn find_in(&self, readings: impl Iterator<Item = Reading>) -> Vec<Range<usize>> {
        let mut found = Vec::new();
        for reading in readings {
            found.extend(find(&self.searcher, &reading.text).map(|range| reading.origin(range)));
            self.passages.for_each_in(&reading, |passage| {
                for inner in passage.with_fewer_escapes() {
                    let ranges =
                        find(&self.searcher, &inner.text).filter(|it| it.len() >= SHORTEST_IN_BASE64);
                    found.extend(
                        ranges.map(|range| inner.origin(range)).filter(|it| it.len() >= SHORTEST_RUN),
                    );
                }
            });
        }
        found
    }
}

/// The longest match that ends at each byte, which covers the others. The library's own searches give all or too few.
fn find(searcher: &NFA, text: &str) -> impl Iterator<Item = Range<usize>> {
    let mut state = searcher.start_state(Anchored::No).expect("an NFA has both kinds of start");
    text.bytes().zip(1..).filter_map(move |(byte, end)| {
        state = searcher.next_state(Anchored::No, state, byte);
        searcher.is_match(state).then(|| end - searcher.pattern_len(searcher.match_pattern(state, 0))..end)
    })
}

fn masked(bytes: &[u8], mut found: Vec<Range<usize>>) -> Vec<u8> {
    found.sort_by_key(|range| range.start);
    let (mut redacted, mut end) = (Vec::new(), 0);
    for range in found {
        if range.start > end || end == 0 {
            redacted.extend(&bytes[end..range.start]);
            redacted.extend(MASK.as_bytes());
        }
        end = end.max(range.end);
    }
    redacted.extend(&bytes[end..]);
    redacted
}

#[cfg(test)]
mod tests {
    use super::*;

    fn redact(secrets: &[&str], text: &str) -> String {
        let secrets: Vec<_> = secrets.iter().map(|&secret| Secret(secret.into())).collect();
        Redactor::new(secrets).redact(text.into())
    }

    #[test]
    fn hexadecimal_digits_are_hidden() {
        assert_eq!(
            redact(&["Bearer klmnklmn"], "0a6b6c6d6e6b6c6d6e 6B6C6D6E6B6C6D6E"),
            "0a[secret] [secret]"
        );
        assert_eq!(redact(&["klm"], "6b6c6d"), "6b6c6d");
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
        let token = "sig=c2ln&sr=https://bus.test/q";
        assert_eq!(redact(&[&format!("Signature {token}")], &format!("no {token}")), "no [secret]");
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
    fn a_secret_is_hidden_whatever_charset_it_is_misread_in() {
        assert_eq!(redact(&["Süß"], "SÃ¼ÃŸ"), "[secret]");
        assert_eq!(redact(&["Süß0123456789"], "S\u{fffd}\u{fffd}0123456789"), "S\u{fffd}\u{fffd}[secret]");
    }

    #[test]
    fn a_secret_is_hidden_in_a_form_in_html_and_under_escapes_that_nest() {
        for spelling in
            ["a+%3Cb%3E%26%27%C3%A9", "a &lt;b&#62;&amp;&#x27;&eacute;", r"a%2520\u0026lt;b>\u0026amp;'é"]
        {
            assert_eq!(redact(&["a <b>&'é"], &format!("&amp;{spelling}\n&x;")), "&amp;[secret]\n&x;");
        }
    }

    #[test]
    fn a_secret_is_hidden_anywhere_in_base64() {
        use base64::prelude::*;
        let token = "???>>>~~~ and a key";
        assert_eq!(redact(&[token], &BASE64_STANDARD.encode(token)), "[secret]");
        for (before, alphabet) in
            ["", "{", "{{"].into_iter().flat_map(|it| [(it, BASE64_STANDARD), (it, BASE64_URL_SAFE)])
        {
            let mut digits = alphabet.encode(format!("{before}{token}}}"));
            digits.insert_str(12, "\r\n");
            let redacted = redact(&[&format!("Bearer {token}")], &digits);
            assert!(redacted.contains(MASK) && redacted.len() <= MASK.len() + 8, "{redacted}");
        }
    }

    #[test]
    fn a_secret_that_ends_in_a_backslash_is_hidden_before_a_quote() {
        assert_eq!(redact(&[r"abcd&efgh\"], r#"value="abcd&amp;efgh\">"#), r#"value="[secret]\">"#);
        assert_eq!(redact(&[r"a&b\"], r#"a&b value="a&amp;b\">"#), r#"a&b value="[secret]>"#);
        assert_eq!(redact(&[r"\"], r#""a""#), r#""a""#);
    }

    #[test]
    fn other_punctuation_makes_another_text() {
        let text = r#"{"open_invoices":2,"tag":"blue-green"}"#;
        assert_eq!(redact(&["https://hooks.test/invoices?key=12345", "blue green"], text), text);
        assert_eq!(redact(&["https://hooks.test/?key=abcd+efgh"], "no key=abcd efgh"), "no [secret]");
    }

    #[test]
    fn a_secret_is_hidden_in_base64_of_json_and_of_urls() {
        use base64::prelude::*;
        for spelling in
            [r#"ab/cd \"ef\"~"#, r#"ab\/cd \"ef\"~"#, "ab%2Fcd%20%22ef%22~", "ab%2Fcd+%22ef%22%7E"]
        {
            assert_eq!(redact(&[r#"ab/cd "ef"~"#], &BASE64_URL_SAFE.encode(spelling)), MASK, "{spelling}");
        }
    }

    #[test]
    fn a_secret_is_hidden_in_base64_under_any_escape_and_in_latin_1() {
        use base64::prelude::*;
        let spellings: [&[u8]; _] = [
            b"a&lt;b&gt;&amp;&#39;&eacute;z",
            b"a&#60;b&#x3E;&#38;&apos;&#233;z",
            br"a\u003cb\u003e\u0026'\u00E9z",
            br"a\u0026lt;b%253e&'\u00c3\u00a9z",
            b"a<b>&'\xe9z",
            "a<b>&'Ã©z".as_bytes(),
        ];
        for spelling in spellings {
            let alone = BASE64_STANDARD.encode(spelling);
            assert_eq!(redact(&["a<b>&'éz"], &format!("see /x/{alone}.")), "see /x/[secret].");
            for before in 0..3 {
                let digits =
                    BASE64_URL_SAFE.encode([&b"\0\xff\xc3{{"[..3 + before], spelling, b"}}}}}}"].concat());
                let redacted = redact(&["a<b>&'éz"], &digits);
                let (start, end) = redacted.split_once(MASK).expect(&digits);
                assert!(digits.starts_with(start) && digits.ends_with(end), "{redacted}");
                assert!(start.len() == 4 + before && (7..=10).contains(&end.len()), "{redacted}");
            }
        }
    }

    #[test]
    fn a_short_secret_is_hidden_in_base64_only_where_it_cannot_be_chance() {
        assert_eq!(redact(&["abcd"], "YWJjZA== eHh4YWJjZHh4"), "[secret] eHh4YWJjZHh4");
        assert_eq!(redact(&["abcdef"], "eHh4YWJjZGVmeHh4"), "eHh4[secret]eHh4");
    }

    #[test]
    fn base64_of_other_bytes_is_left_as_it_is() {
        use base64::prelude::*;
        let noise = (0..20_000u64).flat_map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()).to_le_bytes());
        let text = BASE64_STANDARD.encode(Vec::from_iter(noise.chain(*b"hunter3 blue-green")));
        assert!(redact(&["hunter2", "blue green", "<>", "é"], &text) == text);
    }

    #[test]
    fn a_secret_is_hidden_among_bytes_which_stay_as_they_are() {
        let redactor = Redactor::new(vec![Secret("clé/7".into())]);
        let noise = Vec::from_iter(0..=255);
        let spellings: [&[u8]; _] = ["clé/7".as_bytes(), b"cl\xe9/7", b"cl%C3%A9%2F7", b"Y2zDqS83"];
        for spelling in spellings {
            let redacted = redactor.redact_bytes(&[&noise, spelling, &noise].concat(), UTF_8);
            assert_eq!(redacted, [&noise, MASK.as_bytes(), &noise].concat());
        }
    }

    #[test]
    fn a_secret_is_hidden_among_bytes_in_the_charset_that_is_named_or_marked() {
        let redactor = Redactor::new(vec![Secret("鍵42".into())]);
        let redact = |bytes: &[u8], charset| redactor.redact_bytes(bytes, charset);
        assert_eq!(redact(b"\xff<\x8c\xae42>", encoding_rs::SHIFT_JIS), b"\xff<[secret]>");
        assert_eq!(redact(b"\0<\x93\x75\x004\x002\xd8", encoding_rs::UTF_16BE), b"\0<[secret]\xd8");
        assert_eq!(redact(b"\xff\xfe<\0\x75\x934\x002\0\xd8", UTF_8), b"\xff\xfe<\0[secret]\xd8");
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
