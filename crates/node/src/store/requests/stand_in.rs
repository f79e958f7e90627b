//! In a test's engine, takes each request to the test instead of its host. No name is looked up.

use std::net::Ipv4Addr;

use http::{Method, Request, Uri};
use hyper_util::rt::TokioIo;
use tidewell_store::{HttpJob, HttpResult};
use tokio::net::TcpStream;
use url::Url;

use super::{Bytes, Full, Patience, request_for};
use crate::store::responses;
use crate::test_engine::Fakes;

pub(super) async fn attempt(fakes: &Fakes, job: &HttpJob) -> HttpResult {
    let mut request = match wrapped(fakes, job) {
        Ok(request) => request,
        Err(error) => return HttpResult::Refused(format!("{error:#}")),
    };
    let patience = Patience::with(&mut request, job.timeout);
    let exchange = async {
        let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, fakes.request_port)).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        anyhow::Ok(sender.send_request(request).await?)
    };
    match patience.wait_for(exchange).await {
        Ok(Ok(response)) => responses::read(response, &patience).await,
        Ok(Err(error)) => responses::missing(error),
        Err(cause) => HttpResult::Failed(cause),
    }
}

/// The request as its host would get it, but for its method and URL, which travel in a header.
fn wrapped(fakes: &Fakes, job: &HttpJob) -> anyhow::Result<Request<Full<Bytes>>> {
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
    Ok(request)
}
