//! A host that requests may go to, as `request:` and `--allow-host` name it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use url::{Host, Url};

/// A host, on one port or on any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostAndPort {
    /// As URLs spell it once parsed: lower case, and addresses in their usual form.
    host: String,
    port: Option<u16>,
}

const HOST_BYTES: usize = 254;
/// Before Punycode, which is slow, and makes at least one byte of each character.
const UNENCODED_BYTES: usize = 4 * HOST_BYTES;

impl FromStr for HostAndPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "expected HOST or HOST:PORT, such as api.example.com or [::1]:8080";
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, Some(port.parse().map_err(|_| EXPECTED)?)),
            None => (text, None),
        };
        if host.len() > UNENCODED_BYTES {
            return Err("the host is too long");
        }
        let host = Host::parse(host).map_err(|_| EXPECTED)?.to_string();
        let is_plain = host.len() <= HOST_BYTES && !host.contains(['*', ',']);
        is_plain.then_some(Self { host, port }).ok_or(EXPECTED)
    }
}

impl fmt::Display for HostAndPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.host)?;
        self.port.map_or(Ok(()), |port| write!(f, ":{port}"))
    }
}

impl HostAndPort {
    pub fn allows(&self, url: &Url) -> bool {
        matches!(url.scheme(), "http" | "https")
            && url.host_str() == Some(&self.host)
            && self.port.is_none_or(|port| url.port_or_known_default() == Some(port))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allows(host: &str, url: &str) -> bool {
        host.parse::<HostAndPort>().unwrap().allows(&url.parse().unwrap())
    }

    #[test]
    fn a_host_allows_itself_and_nothing_that_only_looks_like_it() {
        assert!(allows("API.example.com", "https://api.example.com:8443/a"));
        assert!(allows("api.example.com:443", "https://api.example.com/a"));
        assert!(allows("[::1]:80", "http://[0::1]/"));
        assert!(!allows("api.example.com:443", "http://api.example.com/"));
        assert!(!allows("api.example.com", "https://api.example.com@other.example/"));
        assert!(!allows("example.com", "https://api.example.com/"));
        assert!(!allows("example.com", "ftp://example.com/"));
    }

    #[test]
    fn a_long_host_is_refused_before_it_is_encoded() {
        assert_eq!("一丁.".repeat(1_000).parse::<HostAndPort>(), Err("the host is too long"));
        assert!(allows("一丁.example", "https://一丁.example/"));
    }

    #[test]
    fn anything_but_a_host_and_port_is_refused() {
        for text in [
            "",
            "https://example.com",
            "example.com/a",
            "me@example.com",
            "example.com:99999",
            "*.example.com",
        ] {
            assert!(text.parse::<HostAndPort>().is_err(), "{text}");
        }
    }
}
