//! A handler runs ahead of a commit that never comes. Nothing of that run may get out.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;

use serde_json::{from_value, json};
use tidewell_lab::chaos::{Links, LoadMode, disturb_loads, until};
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Role};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::Layout::{self, Apart, Together};
use crate::handover::{client_of_stores, target_with_another_leader};
use crate::ledger::Ledger;
use crate::with_cluster;

const SPACE: &str = "ahead";
const LOAD: Duration = Duration::from_millis(600);
/// How long clients listen to the leader that is cut off.
const CUT_OFF: Duration = Duration::from_secs(2);

/// The ids of events that have been heard of, each with the way in which it was.
#[derive(Clone, Default)]
struct Heard(Arc<Mutex<BTreeSet<(String, &'static str)>>>);

impl Heard {
    fn note(&self, way: &'static str, text: &[u8]) {
        let text = String::from_utf8_lossy(text);
        let ids = text.split(['"', '/', ' ']).filter(|word| word.starts_with(&format!("{SPACE}~")));
        self.0.lock().unwrap().extend(ids.map(|id| (id.to_owned(), way)));
    }

    async fn ask(&self, client: &Client, way: &'static str, request: &Request) {
        if let Ok(Ok(response)) = timeout(CUT_OFF, client.send(0, request)).await {
            self.note(way, &response.body);
        }
    }

    async fn serve(self, listener: TcpListener) {
        while let Ok((stream, _)) = listener.accept().await {
            let mut lines = BufReader::new(stream).lines();
            while let Some(line) = lines.next_line().await.ok().flatten().filter(|line| !line.is_empty()) {
                if line.starts_with("GET ") {
                    self.note("a request", line.as_bytes());
                }
            }
            lines.get_mut().write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n").await.ok();
        }
    }
}

pub fn client_of(cluster: &LocalCluster, node: &str) -> Result<Client> {
    Client::new(&[&cluster.node(node).url], &cluster.token)
}

pub async fn metric(node: &Client, name: &str) -> Result<u64> {
    let page = node.send(0, &Request::get("/metrics")).await?.success()?.body;
    let page = String::from_utf8_lossy(&page);
    let count = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(count.with_context(|| format!("the node has no {name}"))?.parse()?)
}

async fn runs_on(executor: &Client) -> Result<u64> {
    metric(executor, "tidewell_executor_runs_total").await
}

/// Cuts the leader off from the other copies, asks it for all that could tell of a new event, and kills it. Returns
/// whether the handler ran before it stepped down, or `None` if the space had no executor and nothing was tried.
async fn lose_a_run(
    cluster: &mut LocalCluster,
    links: &Links,
    (source, tell): (&Ledger, &Request),
    (heard, round): (&Heard, u32),
) -> Result<Option<bool>> {
    until("three copies", async || Ok(source.client.cluster().await?.is_settled())).await?;
    // Its holder loads all that the handler needs.
    source.client.post_and_wait(&tell.clone().key(format!("kept-{round}"))).await?;
    source.log("main").await?;
    let status = source.status().await?;
    let (Some(holder), leader) = (status.executor, status.leader) else { return Ok(None) };
    let (executor, client) = (client_of(cluster, &holder)?, client_of(cluster, &leader)?);
    let others = Vec::from_iter(status.replicas.into_iter().filter(|store| *store != leader));
    let cut = others.iter().flat_map(|it| [(leader.clone(), it.clone()), (it.clone(), leader.clone())]);
    let mut socket = client.connect(0).await?;
    socket.send(json!({ "id": 1, "watch": { "space": SPACE, "ids": ["told", "@teller/echo"] } })).await?;
    socket.receive().await?;
    source.write(json!({ "pointer": format!("cold/{round}") })).await?;
    let runs = runs_on(&executor).await?;

    let get = |path: &str| Request::in_space(Method::GET, SPACE, path);
    let post = tell.clone().key(format!("lost-{round}"));
    let posts = [("a 202", post.clone()), ("a result", post.wait(Duration::from_secs(1)))];
    let reads = [
        ("a read", get("docs/told")),
        ("a derived read", get("docs/@teller/echo")),
        ("a log line", get("logs")),
        ("the queue", get("queue")),
    ];
    let late = get("docs/@teller/late");
    tokio::join!(
        // The leader passes this one on before the cut, so only the executor can hold its answer back.
        heard.ask(&client, "a derived read that waited for a load", &late),
        timeout(CUT_OFF, async {
            while let Ok(text) = socket.receive_text().await {
                heard.note("a watch", &text);
            }
        }),
        async {
            sleep(LOAD / 3).await;
            links.cut(&Vec::from_iter(cut));
            tokio::join!(join_all(posts.iter().map(|(way, post)| heard.ask(&client, way, post))), async {
                sleep(LOAD / 3).await;
                let asks = posts.iter().chain(&reads).map(|(way, request)| heard.ask(&client, way, request));
                join_all(asks).await
            })
        }
    )
    .1
    .ok();
    let has_run = runs_on(&executor).await? > runs;

    cluster.kill(&leader)?;
    // Its last entries still wait in the proxies, and must find a newer term.
    client_of(cluster, &others[0])?
        .commit(SPACE, &json!({ "set": { "x": round } }), &round.to_string())
        .await?;
    links.heal();
    cluster.restart_killed()?;
    Ok(Some(has_run))
}

#[derive(Clone, Copy, PartialEq)]
enum CutFrom {
    /// The leader still hears a fourth store.
    OtherCopies,
    EveryStore,
}

fn nothing_gets_out(layout: Layout, cut: CutFrom) {
    with_cluster(layout, async |cluster| {
        if cut == CutFrom::OtherCopies {
            cluster.add(if matches!(layout, Together) { Role::Both } else { Role::Store })?;
        }
        let links = Links::interpose(cluster).await?;
        let (heard, listener) = (Heard::default(), TcpListener::bind("127.0.0.1:0").await?);
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(heard.clone().serve(listener));
        let source = Ledger { client: client_of_stores(cluster)?, space: SPACE.into() };
        source.client.deploy(SPACE, "teller", &json!({ "source": include_str!("gate.ts") })).await?;
        let target = target_with_another_leader(&source).await?;
        let slow = LoadMode::Delay { ms: LOAD.as_millis() as u64 };
        disturb_loads(&source.client, SPACE, "cold/", slow).await?;
        let tell = Request::event(SPACE, "teller", "tell").json(&json!({ "to": target.space, "url": url }));

        let mut round = 0;
        until("a handler to run while its leader is cut off", async || {
            round += 1;
            let has_run = lose_a_run(cluster, &links, (&source, &tell), (&heard, round)).await?;
            Ok(has_run == Some(true))
        })
        .await?;

        // This effect follows all that the proxies held back.
        source.client.post_and_wait(&tell.key("last")).await?;
        source.log("main").await?;
        let told: Vec<String> = from_value(source.client.get(SPACE, "told").await?)?;
        assert_eq!(target.log("main").await?, json!(told), "the effects are not those of the committed runs");
        let heard = heard.0.lock().unwrap();
        let escaped = Vec::from_iter(heard.iter().filter(|(id, _)| !told.contains(id)));
        assert!(escaped.is_empty(), "{escaped:?} told of a run that is not among {told:?}");
        assert!(told.iter().all(|id| heard.contains(&(id.clone(), "a request"))), "{heard:?} of {told:?}");
        Ok(())
    });
}

#[test]
fn nothing_tells_of_a_run_that_is_lost_with_its_node() {
    nothing_gets_out(Together, CutFrom::OtherCopies);
}

/// The executor still reaches every store, and outlives the leader.
#[test]
fn nothing_tells_of_a_run_that_is_lost_with_its_leader() {
    nothing_gets_out(Apart, CutFrom::OtherCopies);
}

#[test]
fn a_leader_that_is_cut_off_from_every_store_tells_of_no_lost_run() {
    nothing_gets_out(Together, CutFrom::EveryStore);
}
