//! `URL` and `URLSearchParams`, on the `url` crate. The guest keeps a URL as its parts.

use std::borrow::Cow;

use url::{Url, form_urlencoded, quirks};

use super::file_url::{FileUrl, after_scheme};
use super::text::bounded;
use super::{Refusal, web_url, within};
use crate::value::{Arguments, Reply};

/// Punycode takes time as the square of a name's length. DNS allows 253 bytes.
const ESCAPED_HOST_BYTES: usize = 4096;

enum Parsed {
    File(FileUrl),
    Other(Url),
}

/// Takes a URL and its base, and gives the parts, or nothing if it is invalid.
pub fn parse(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let text = url_text(args)?;
    let parsed = match args.optional(url_text)? {
        Some(base) => resolve(&base, None).and_then(|base| resolve(&text, Some(base))),
        None => resolve(&text, None),
    };
    parsed.iter().for_each(|url| put(url, reply));
    Ok(())
}

fn resolve(text: &str, base: Option<Parsed>) -> Option<Parsed> {
    match (after_scheme(text, matches!(base, Some(Parsed::File(_)))), base) {
        (Some(rest), Some(Parsed::File(base))) => FileUrl::parse(&rest, Some(base)).map(Parsed::File),
        (Some(rest), _) => FileUrl::parse(&rest, None).map(Parsed::File),
        (None, Some(Parsed::Other(base))) => web_url::resolve(text, Some(&base)).map(Parsed::Other),
        (None, _) => web_url::resolve(text, None).map(Parsed::Other),
    }
}

/// Takes a URL, the name of a part and its new value. As the standard has it, an invalid one is ignored.
pub fn change(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let mut url = resolve(&url_text(args)?, None).ok_or_else(|| Refusal::Misuse("an invalid URL".into()))?;
    let (part, value) = (args.string("a part")?, bounded(args.string("a value")?)?);
    if part.starts_with("host") {
        check_host(&value)?;
    }
    match &mut url {
        Parsed::File(file) if part == "protocol" => {
            url = file.with_protocol(&value).map_or(url, Parsed::Other)
        }
        Parsed::File(file) => file.set(&part, &value),
        Parsed::Other(other) => match (part == "protocol").then(|| FileUrl::of(other, &value)).flatten() {
            Some(file) => url = Parsed::File(file),
            None => set(other, &part, &value),
        },
    }
    put(&url, reply);
    Ok(())
}

fn set(url: &mut Url, part: &str, value: &str) {
    match part {
        "protocol" => _ = quirks::set_protocol(url, value),
        "username" => _ = quirks::set_username(url, value),
        "password" => _ = quirks::set_password(url, value),
        "host" => web_url::set_host(url, value, quirks::set_host),
        "hostname" => web_url::set_host(url, value, quirks::set_hostname),
        "port" => _ = quirks::set_port(url, value),
        "pathname" => web_url::set_pathname(url, value),
        "search" => quirks::set_search(url, value),
        _ => quirks::set_hash(url, value),
    }
}

fn url_text<'a>(args: &mut Arguments<'a>) -> Result<Cow<'a, str>, Refusal> {
    let text = bounded(args.string("a URL")?)?;
    // A host can only stand between the slashes that follow the scheme and the next delimiter.
    let is_slash = |it| it == '/' || it == '\\';
    let rest =
        text.split_once(':').filter(|(scheme, _)| !scheme.contains(is_slash)).map_or(&*text, |it| it.1);
    let rest = rest.trim_start_matches(|it| is_slash(it) || it <= ' ');
    check_host(rest.split(|it| is_slash(it) || it == '?' || it == '#').next().unwrap_or_default())?;
    Ok(text)
}

fn check_host(host: &str) -> Result<(), Refusal> {
    let escaped = host.bytes().filter(|&byte| byte == b'%' || !byte.is_ascii()).count();
    within(escaped, ESCAPED_HOST_BYTES, "bytes beyond ASCII in a URL's host")
}

/// In the order of `PARTS` in `url.js`.
fn put(url: &Parsed, reply: &mut Reply<'_>) {
    use quirks::*;
    let url = match url {
        Parsed::File(file) => {
            let parts = file.parts();
            parts.iter().for_each(|part| reply.string(part));
            return reply.array(parts.len());
        }
        Parsed::Other(url) => url,
    };
    let parts = [protocol, username, password, host, hostname, port, pathname, search, hash];
    reply.string(href(url));
    reply.string(&origin(url));
    parts.iter().for_each(|part| reply.string(part(url)));
    reply.array(2 + parts.len());
}

/// Gives the `[name, value]` pairs of a query.
pub fn parse_query(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let mut count = 0;
    for (name, value) in form_urlencoded::parse(args.string("a query")?.as_bytes()) {
        reply.string(&name);
        reply.string(&value);
        reply.array(2);
        count += 1;
    }
    reply.array(count);
    Ok(())
}
