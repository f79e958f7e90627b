//! In a test's engine, takes each request to the test instead of its host. No name is looked up.

use http::{Method, Request, Uri};
use tidewell_store::HttpJob;
use url::Url;

use super::{Bytes, Full, Reach, Route, request_for};
use crate::test_engine::Fakes;

/// The request as its host would get it, but for its method and URL, which travel in a header.
pub(super) fn wrapped(fakes: &Fakes, job: &HttpJob) -> anyhow::Result<(Route, Request<Full<Bytes>>)> {
    let url = Url::parse(&job.url.0).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let (Some(url), Ok(method)) = (url, job.method.parse()) else {
        anyhow::bail!("the request's URL or method is not valid");
    };
    let mut request = request_for(job, method, url)?;
    let envelope = serde_json::json!({
        "method": std::mem::replace(request.method_mut(), Method::POST).as_str(),
        "url": std::mem::replace(request.uri_mut(), Uri::from_static("/")).to_string(),
        "space": job.ticket.space,
        "now": fakes.time.wall(),
    });
    request.headers_mut().try_insert("tidewell-envelope", envelope.to_string().try_into()?)?;
    let origin = format!("http://127.0.0.1:{}", fakes.request_port).parse()?;
    Ok((Route { reach: Reach::Any, origin }, request))
}
