//! The proxy that the environment names for a node. ureq's own choice would ignore the URL's scheme, and networks in `NO_PROXY`.

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper_util::client::proxy::matcher::Matcher;
use ureq::Proxy;

use super::{Way, encode};

/// A local cluster needs no `NO_PROXY`.
pub(super) fn for_node(url: &str) -> Result<Option<Proxy>> {
    let uri = url.parse().ok().filter(|_| Way::to(url) != Way::PlainOnLoopback);
    let Some(proxy) = uri.and_then(|uri| Matcher::from_env().intercept(&uri)) else { return Ok(None) };
    let (Some(scheme @ ("http" | "https")), Some(address)) =
        (proxy.uri().scheme_str(), proxy.uri().authority())
    else {
        bail!("cannot reach {url} through {}: name an HTTP proxy, or put the host in NO_PROXY", proxy.uri());
    };
    let mut credentials = String::new();
    if let Some(header) = proxy.basic_auth() {
        let pair = String::from_utf8(BASE64_STANDARD.decode(header.to_str()?.trim_start_matches("Basic "))?)?;
        let (user, password) = pair.split_once(':').unwrap_or((&pair, ""));
        credentials = format!("{}:{}@", encode(user), encode(password));
    }
    Proxy::new(&format!("{scheme}://{credentials}{address}"))
        .map(Some)
        .context("the proxy's URL is not valid")
}
