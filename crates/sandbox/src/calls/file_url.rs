//! `file:` URLs. The `url` crate follows an earlier standard for them, and cannot even hold some of today's paths.
//! It still parses their hosts and escapes their parts.

use url::{Host, Position, Url, quirks};

pub const SLASHES: [char; 2] = ['/', '\\'];

#[derive(Clone, Default)]
pub struct FileUrl {
    host: String,
    // These are escaped only as they are shown.
    path: Vec<String>,
    query: Option<String>,
    fragment: Option<String>,
}

pub fn without_line_breaks(text: &str) -> String {
    text.replace(['\t', '\n', '\r'], "")
}

fn scheme_in(protocol: &str) -> String {
    without_line_breaks(split_off(protocol, ':').0).to_ascii_lowercase()
}

fn split_off(text: &str, mark: char) -> (&str, Option<String>) {
    text.split_once(mark).map_or((text, None), |(before, after)| (before, Some(after.into())))
}

pub fn is_drive(segment: &str) -> bool {
    matches!(segment.as_bytes(), [letter, b':' | b'|'] if letter.is_ascii_alphabetic())
}

fn first_segment(path: &str) -> &str {
    path.split(SLASHES).next().unwrap_or_default()
}

fn host_of(text: &str) -> Option<String> {
    let host = if text.is_empty() { String::new() } else { Host::parse(text).ok()?.to_string() };
    Some(if host == "localhost" { String::new() } else { host })
}

pub fn trimmed(text: &str) -> String {
    without_line_breaks(text.trim_matches(|it| it <= ' '))
}

pub fn split_scheme(text: &str) -> Option<(&str, &str)> {
    let is_scheme = |name: &str| {
        name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
    };
    text.split_once(':').filter(|(name, _)| is_scheme(name))
}

/// What follows the scheme, if the text names a file: by its scheme, or for lack of one by its base.
pub fn after_scheme(text: &str, base_is_file: bool) -> Option<String> {
    let text = trimmed(text);
    match split_scheme(&text) {
        Some((scheme, rest)) => scheme.eq_ignore_ascii_case("file").then(|| rest.into()),
        None => base_is_file.then_some(text),
    }
}

impl FileUrl {
    /// Takes what [`after_scheme`] gave.
    pub fn parse(text: &str, base: Option<Self>) -> Option<Self> {
        let (text, fragment) = split_off(text, '#');
        let (mut path, query) = split_off(text, '?');
        let base = base.unwrap_or_default();
        if path.is_empty() && !base.path.is_empty() {
            return Some(Self { query: query.or(base.query), fragment, ..base });
        }
        let mut url = Self { query, fragment, ..base };
        match path.strip_prefix(SLASHES).map(|rest| (rest, rest.strip_prefix(SLASHES))) {
            Some((_, Some(rest))) => {
                let host = Some(first_segment(rest)).filter(|it| !is_drive(it)).unwrap_or_default();
                url.host = host_of(host)?;
                url.set_path(&rest[host.len()..]);
                return Some(url);
            }
            Some((rest, None)) => {
                path = rest;
                url.path.truncate(url.path.first().is_some_and(|it| is_drive(it)).into());
            }
            None => url.shorten(),
        }
        if is_drive(first_segment(path)) {
            url.path.clear();
        }
        url.append(path);
        Some(url)
    }

    fn shorten(&mut self) {
        if !matches!(&self.path[..], [only] if is_drive(only)) {
            self.path.pop();
        }
    }

    fn set_path(&mut self, path: &str) {
        self.path.clear();
        self.append(path.strip_prefix(SLASHES).unwrap_or(path));
    }

    fn append(&mut self, path: &str) {
        let mut segments = path.split(SLASHES).peekable();
        while let Some(segment) = segments.next() {
            match &*segment.to_ascii_lowercase().replace("%2e", ".") {
                dots @ ("." | "..") => {
                    if dots == ".." {
                        self.shorten();
                    }
                    self.path.extend(segments.peek().is_none().then(String::new));
                }
                _ if self.path.is_empty() && is_drive(segment) => self.path.push(segment.replace('|', ":")),
                _ => self.path.push(segment.into()),
            }
        }
    }

    /// As the standard has it, an invalid value is ignored.
    pub fn set(&mut self, part: &str, value: &str) {
        let after = |mark| (!value.is_empty()).then(|| value.strip_prefix(mark).unwrap_or(value).into());
        match part {
            "host" | "hostname" => {
                let host = without_line_breaks(value.split(['/', '\\', '?', '#']).next().unwrap_or_default());
                host_of(&host).into_iter().for_each(|host| self.host = host);
            }
            "pathname" => self.set_path(&without_line_breaks(value)),
            "search" => self.query = after('?'),
            "hash" => self.fragment = after('#'),
            _ => {}
        }
    }

    /// The same under one of the web's protocols, if that is what the value names. They all need a host.
    pub fn with_protocol(&self, value: &str) -> Option<Url> {
        let [href, ..] = self.parts();
        let scheme = scheme_in(value);
        let is_allowed = ["ftp", "http", "https", "ws", "wss"].contains(&&*scheme) && !self.host.is_empty();
        Url::parse(&href.replacen("file", &scheme, 1)).ok().filter(|_| is_allowed)
    }

    /// What setting its protocol makes of a URL of the web, if that is `file`.
    pub fn of(url: &Url, protocol: &str) -> Option<Self> {
        let is_bare = url.is_special() && Some(url.authority()) == url.host_str();
        Self::parse(&url[Position::AfterScheme..][1..], None)
            .filter(|_| is_bare && scheme_in(protocol) == "file")
    }

    /// In the order of `PARTS` in `url.js`.
    pub fn parts(&self) -> [String; 11] {
        // A letter before each segment keeps the crate from reading anything into it.
        let mut escaped = Url::parse("ws://host").expect("it is a URL");
        escaped.set_path(&String::from_iter(self.path.iter().flat_map(|segment| ["/x", segment])));
        escaped.set_query(self.query.as_deref());
        escaped.set_fragment(self.fragment.as_deref());
        let (host, path) = (&self.host, escaped.path().replace("/x", "/"));
        let href = format!("file://{host}{path}{}", &escaped[Position::AfterPath..]);
        let [search, hash] = [quirks::search(&escaped), quirks::hash(&escaped)];
        [&href, "null", "file:", "", "", host, host, "", &path, search, hash].map(String::from)
    }
}
