//! `URL` and `URLSearchParams`, on the `url` crate. The guest keeps a URL as its parts.

use url::{Url, form_urlencoded, quirks};

use super::Refusal;
use super::text::bounded;
use crate::value::{Arguments, Reply};

/// Takes a URL and its base, and gives the parts, or nothing if it is invalid.
pub fn parse(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let text = bounded(args.string("a URL")?)?;
    let parsed = match args.optional(|args| bounded(args.string("a base")?))? {
        Some(base) => Url::parse(&base).and_then(|base| base.join(&text)),
        None => Url::parse(&text),
    };
    parsed.iter().for_each(|url| put(url, reply));
    Ok(())
}

/// Takes a URL, the name of a part and its new value. As the standard has it, an invalid one is ignored.
pub fn change(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let url =
        &mut Url::parse(&bounded(args.string("a URL")?)?).map_err(|it| Refusal::Misuse(it.to_string()))?;
    let (part, value) = (args.string("a part")?, bounded(args.string("a value")?)?);
    match &*part {
        "protocol" => _ = quirks::set_protocol(url, &value),
        "username" => _ = quirks::set_username(url, &value),
        "password" => _ = quirks::set_password(url, &value),
        "host" => _ = quirks::set_host(url, &value),
        "hostname" => _ = quirks::set_hostname(url, &value),
        "port" => _ = quirks::set_port(url, &value),
        "pathname" => quirks::set_pathname(url, &value),
        "search" => quirks::set_search(url, &value),
        _ => quirks::set_hash(url, &value),
    }
    put(url, reply);
    Ok(())
}

/// In the order of `PARTS` in `url.js`.
fn put(url: &Url, reply: &mut Reply<'_>) {
    use quirks::*;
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
