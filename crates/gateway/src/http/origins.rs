//! Which web pages may use the API.

use std::fmt;
use std::str::FromStr;

use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Uri};

/// A value of `--allow-origin`, as browsers write it: `*`, or a scheme, a host and any unusual port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllowedOrigin(String);

impl FromStr for AllowedOrigin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const WRONG: &str = "give `*`, or an origin such as https://app.example.com, without a path";
        if text == "*" {
            return Ok(Self(text.into()));
        }
        let text = text.strip_suffix('/').unwrap_or(text).to_ascii_lowercase();
        let uri: Uri = text.parse().map_err(|_| WRONG)?;
        let (scheme, authority) = uri.scheme_str().zip(uri.authority()).ok_or(WRONG)?;
        if text != format!("{scheme}://{authority}") || text.contains(['@', '*']) {
            return Err(WRONG);
        }
        let is_usual_port = matches!((scheme, uri.port_u16()), ("http", Some(80)) | ("https", Some(443)));
        Ok(Self(if is_usual_port { format!("{scheme}://{}", authority.host()) } else { text }))
    }
}

impl fmt::Display for AllowedOrigin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub struct Origins(pub Vec<AllowedOrigin>);

impl Origins {
    /// Whether a request comes from no page, from one that this node served, or from an allowed one.
    pub fn admit(&self, request: &HeaderMap) -> bool {
        let Some(origin) = request.get(header::ORIGIN) else { return true };
        let host = origin.to_str().ok().and_then(|origin| origin.split_once("://")).map(|(_, host)| host);
        let is_own = host.zip(request.get(header::HOST)).is_some_and(|(host, own)| own == host);
        is_own || self.0.iter().any(|allowed| allowed.0 == "*" || *origin == allowed.0)
    }

    /// Lets an admitted page read the reply, and after a preflight, send its request.
    pub fn share(&self, request: &Parts, reply: &mut HeaderMap) {
        let Some(origin) = request.headers.get(header::ORIGIN) else { return };
        reply.append(header::VARY, HeaderValue::from_static("Origin"));
        if !self.admit(&request.headers) {
            return;
        }
        reply.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
        // Tracing libraries add headers of many names, and no header but the token grants anything.
        for names in request.headers.get_all(header::ACCESS_CONTROL_REQUEST_HEADERS) {
            reply.append(header::ACCESS_CONTROL_ALLOW_HEADERS, names.clone());
        }
        let mut set = |name, value| reply.insert(name, HeaderValue::from_static(value));
        if is_preflight(request) {
            set(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST, PUT, DELETE");
            set(header::ACCESS_CONTROL_MAX_AGE, "7200");
        } else {
            set(header::ACCESS_CONTROL_EXPOSE_HEADERS, "Date, ETag, Retry-After, Tidewell-Leader");
        }
    }
}

pub fn is_preflight(request: &Parts) -> bool {
    request.method == Method::OPTIONS && request.headers.contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_kept_as_browsers_write_them() {
        let parsed = |text: &str| text.parse::<AllowedOrigin>().map(|origin| origin.0);
        assert_eq!(parsed("HTTPS://App.example.com:443/").unwrap(), "https://app.example.com");
        assert_eq!(parsed("http://localhost:5173").unwrap(), "http://localhost:5173");
        for text in
            ["", "example.com", "https://example.com/app", "https://*.example.com", "http://a@b", "null"]
        {
            assert!(parsed(text).is_err(), "{text}");
        }
    }
}
