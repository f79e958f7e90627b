//! The outside server on a loopback port, for a cluster of real processes.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::outside::Outside;
use super::{Api, Callers, Load, Recorder, Trial, Users, callers};
use crate::check::script::Following;
use crate::client::Client;

/// It serves until it is dropped.
pub struct Mock {
    /// The nodes must allow it.
    pub address: SocketAddr,
    listener: Arc<TcpListener>,
    serving: JoinSet<()>,
}

impl Mock {
    pub async fn bind() -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        Ok(Self { address: listener.local_addr()?, listener: listener.into(), serving: JoinSet::new() })
    }

    /// Starts a trial whose programs make requests to this server.
    pub async fn start_trial(
        &mut self,
        client: Client,
        users: Users,
        load: Load,
        recorder: Recorder,
    ) -> Result<Trial> {
        let url = format!("http://{}/", self.address).into();
        let trial =
            Trial::start_with_outside(client, load, recorder, Some(url), Following::OneValue, users).await?;
        let outside = Arc::new(Outside::new(trial.clients.clone()));
        self.serving.spawn(serve(self.listener.clone(), move |request| answer(outside.clone(), request)));
        Ok(trial)
    }

    /// The same for [`Callers`], in place of a trial.
    pub async fn install_callers(&mut self, client: Client, seed: u64) -> Result<Callers> {
        let (api, url) = (Api::new(), format!("http://{}/", self.address));
        let callers = Callers::install(client, api.clone(), &url, seed).await?;
        self.serving.spawn(serve(self.listener.clone(), move |it| callers::mock::answer(api.clone(), it)));
        Ok(callers)
    }
}

async fn serve<B, F>(
    listener: Arc<TcpListener>,
    answer: impl Fn(Request<Incoming>) -> F + Clone + Send + 'static,
) where
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
    F: Future<Output = Result<Response<B>>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        // A node may die while it connects.
        let Ok((stream, _)) = listener.accept().await else { continue };
        _ = stream.set_nodelay(true);
        let service = service_fn(answer.clone());
        connections.spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        while connections.try_join_next().is_some() {}
    }
}

/// An error ends the connection.
async fn answer(outside: Arc<Outside>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let header = |name: &str| head.headers.get(name)?.to_str().ok();
    let url = format!("http://{}{}", header("host").unwrap_or_default(), head.uri);
    let treatment = outside.treat(&url, header, &body);
    tokio::time::sleep(treatment.delay).await;
    Ok(Response::builder().status(treatment.status.context("it hangs up")?).body(treatment.body.into())?)
}
