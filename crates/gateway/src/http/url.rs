//! Strict reading of paths and queries.

use std::borrow::Cow;
use std::num::NonZeroU64;
use std::str::FromStr;

use tidewell_model::ids::excerpt;
use tidewell_model::{ApiError, ErrorCode};

use super::bad_request;

const DEFAULT_PAGE: u32 = 1_000;
const MAX_PAGE: u32 = 10_000;

/// Undoes percent-encoding.
pub fn decode(text: &str) -> Result<Cow<'_, str>, ApiError> {
    if !text.as_bytes().contains(&b'%') {
        return Ok(text.into());
    }
    let starts_with_hex = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    // The library leaves a stray '%' as it is, which would give one id two spellings.
    let decoded = percent_encoding::percent_decode_str(text).decode_utf8().ok();
    decoded.filter(|_| text.split('%').skip(1).all(starts_with_hex)).ok_or_else(|| {
        bad_request(format!("{:?} is not percent-encoded UTF-8; write '%' as %25", excerpt(text)))
    })
}

/// Decodes an id that may span several segments. Most clients and proxies resolve `.` and `..` there
/// (RFC 3986, 5.2.4), even as `%2E`, so a path that has one means different documents on different ways.
pub fn decode_path(path: &str) -> Result<Cow<'_, str>, ApiError> {
    if path.split('/').any(|segment| matches!(decode(segment).as_deref(), Ok("." | ".."))) {
        let message = format!(
            "{:?} has a `.` or `..` segment, which most clients and proxies remove; give the id as in `doc?id=ID`",
            excerpt(path)
        );
        return Err(ApiError::new(ErrorCode::InvalidId, message));
    }
    decode(path)
}

/// Each parameter's place among `names`, and its value. Any other is refused.
pub fn query_pairs<'a>(
    query: &'a str,
    names: &[&str],
) -> impl Iterator<Item = Result<(usize, Cow<'a, str>), ApiError>> {
    query.split('&').filter(|pair| !pair.is_empty()).map(move |pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        let Some(index) = names.iter().position(|&known| known == name) else {
            let known = if names.is_empty() { "none".into() } else { names.join(", ") };
            let name = excerpt(name);
            return Err(bad_request(format!("unknown query parameter {name:?}; this request takes {known}")));
        };
        let value = match value.contains('+') {
            true => decode(&value.replace('+', " "))?.into_owned().into(),
            false => decode(value)?,
        };
        Ok((index, value))
    })
}

/// The values of the named parameters. Any other, or a repeated one, is refused.
pub fn query_params<'a, const N: usize>(
    query: &'a str,
    names: [&str; N],
) -> Result<[Option<Cow<'a, str>>; N], ApiError> {
    let mut values = [const { None }; N];
    for pair in query_pairs(query, &names) {
        let (index, value) = pair?;
        if values[index].replace(value).is_some() {
            return Err(bad_request(format!("the query parameter {:?} is given twice", names[index])));
        }
    }
    // As in `?prefix=&after=&limit=`, an empty value counts as none.
    Ok(values.map(|value| value.filter(|value: &Cow<'_, str>| !value.is_empty())))
}

/// `expected` completes "`name` must be".
pub fn parse_param<T: FromStr>(
    name: &str,
    value: Option<Cow<'_, str>>,
    expected: &str,
) -> Result<Option<T>, ApiError> {
    let wrong = |value: &str| bad_request(format!("`{name}` must be {expected}, not {:?}", excerpt(value)));
    value.map(|value| value.parse().map_err(|_| wrong(&value))).transpose()
}

/// The size of a page. It may be smaller than was asked, since `next` leads on.
pub fn page_limit(limit: Option<Cow<'_, str>>) -> Result<u32, ApiError> {
    let limit: Option<NonZeroU64> = parse_param("limit", limit, "a whole number above 0")?;
    Ok(limit.map_or(DEFAULT_PAGE, |limit| limit.get().min(MAX_PAGE.into()) as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_once_and_refuses_broken_escapes() {
        assert_eq!(decode("a%2Fb+%C3%A9%2541").unwrap(), "a/b+é%41");
        for text in ["%", "100%", "%4", "%zz", "%%41", "%ff"] {
            assert!(decode(text).is_err(), "{text}");
        }
    }

    #[test]
    fn reads_queries_as_forms_write_them() {
        let [a, b] = query_params("b=x+y%2B&a=", ["a", "b"]).unwrap();
        assert_eq!((a.as_deref(), b.as_deref()), (None, Some("x y+")));
        assert!(query_params("a=1&a=2", ["a"]).is_err());
        assert!(query_params("c=1", ["a"]).is_err());
    }
}
