//! Requests to a host that answers, while many spaces call hosts that hang.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use hyper::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Finding;
use crate::bench::{Latency, Plan, Run, Stage};
use crate::client::{EventState, Request};

const SPACES: f64 = 400.0;
/// Half of the spaces call the first.
const HANGING_HOSTS: u32 = 8;
const HANGING_PER_SPACE: usize = 64;
const SPACES_AT_ONCE: usize = 32;
const PROBES: u32 = 100;
const PROBE_GAP: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(300);
const TARGET_MS: f64 = 100.0;
const SOURCE: &str = "import { program } from 'tidewell';
export default program({ on: { call: (ctx, urls: string[]) => urls.forEach((url) => ctx.request(url)) } });";

/// A server on loopback. It answers the paths that are awaited, and hangs on any other.
struct Server {
    url: String,
    awaited: Arc<Mutex<BTreeMap<String, oneshot::Sender<Instant>>>>,
    _serving: JoinSet<()>,
}

impl Server {
    async fn start() -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let mut server = Self { url, awaited: Arc::default(), _serving: JoinSet::new() };
        let awaited = server.awaited.clone();
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let waiter = awaited.lock().remove(request.uri().path());
            async {
                match waiter {
                    Some(waiter) => _ = waiter.send(Instant::now()),
                    None => pending().await,
                }
                Ok::<_, Infallible>(Response::new(String::new()))
            }
        });
        server._serving.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                connections
                    .spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service.clone()));
            }
        });
        Ok(server)
    }

    /// The p99 from a post until its request arrives here, over the given spaces in turn.
    async fn probe(&self, run: &Run, spaces: &[String]) -> Result<Option<f64>> {
        let probes = (0..PROBES).zip(spaces.iter().cycle()).map(async |(number, space)| {
            sleep(PROBE_GAP * number).await;
            let (path, (sender, arrival)) = (format!("/{:x}", rand::random::<u64>()), oneshot::channel());
            self.awaited.lock().insert(path.clone(), sender);
            let posted = Instant::now();
            call(run, space, &[format!("{}{path}", self.url)]).await?;
            anyhow::Ok(timeout(PATIENCE, arrival).await.context("a request did not arrive")?? - posted)
        });
        let mut latency = Latency::default();
        try_join_all(probes).await?.into_iter().for_each(|wait| latency.record(wait));
        Ok(latency.quantile(0.99))
    }
}

async fn call(run: &Run, space: &str, urls: &[String]) -> Result<()> {
    let event =
        Request::event(space, "caller", "call").json(&json!(urls)).key(rand::random::<u64>().to_string());
    let reply = run.client.post_and_wait(&event).await?;
    ensure!(reply.status == EventState::Done, "{event}: {reply:?}");
    Ok(())
}

/// The callers have spaces of their own, beside the workload.
pub async fn measure(run: &Arc<Run>, plan: Plan, scale: f64) -> Result<Stage> {
    let (count, salt) = ((SPACES * scale).ceil() as u32, rand::random::<u32>());
    let name = |number| format!("callers-{salt:08x}-{number}");
    let [blocked, others] = [0..count, count..2 * count].map(|numbers| numbers.map(name).collect::<Vec<_>>());
    let deploy = |run: Arc<Run>, number| {
        let space = name(number);
        async move { run.client.deploy(&space, "caller", &json!({ "source": SOURCE })).await.map(drop) }
    };
    run.for_each(0..2 * count, SPACES_AT_ONCE, deploy).await?;
    let (quick, hanging) =
        (Server::start().await?, try_join_all((0..HANGING_HOSTS).map(|_| Server::start())).await?);

    let warm_up = plan.warm_up;
    let strike = async {
        sleep(warm_up).await;
        let before = quick.probe(run, &others).await?;
        let hang = |run: Arc<Run>, number: u32| {
            let host = if number.is_multiple_of(2) { 0 } else { number / 2 % HANGING_HOSTS };
            let (space, urls) = (name(number), vec![hanging[host as usize].url.clone(); HANGING_PER_SPACE]);
            async move { call(&run, &space, &urls).await }
        };
        run.for_each(0..count, SPACES_AT_ONCE, hang).await?;
        let (same, other) = tokio::try_join!(quick.probe(run, &blocked), quick.probe(run, &others))?;
        Ok(vec![
            Finding::count("hanging requests", u64::from(count) * HANGING_PER_SPACE as u64),
            Finding::new("p99 before", before, " ms"),
            Finding::new("p99, same spaces", same, " ms").at_most(TARGET_MS),
            Finding::new("p99, the others", other, " ms").at_most(TARGET_MS),
        ])
    };
    let plan = Plan { name: format!("{}, and other spaces call hosts that hang", plan.name), ..plan };
    let (stage, findings) = tokio::try_join!(run.stage(plan), strike)?;
    Ok(Stage { findings, ..stage })
}
