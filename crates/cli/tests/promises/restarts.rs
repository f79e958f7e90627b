//! What must outlast the death of all nodes, and which the checker's clients cannot show.

use anyhow::Result;
use serde_json::{Value, json};
use tidewell_lab::chaos::{PATIENCE, until};
use tidewell_lab::client::{Client, EventReply, Method, Request};
use tidewell_lab::local::{LocalCluster, Role};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::Layout::{Apart, Together};
use crate::with_cluster;

const SPACE: &str = "near";
const RELAYS: [(&str, &str); 2] = [(SPACE, "main"), ("far", "main")];
const HOUR_MS: u64 = 3_600_000;
const SOURCE: &str = r#"import { program } from "tidewell";
export default program({ on: {
    relay: (ctx, url) => ctx.send("far/main/_call", url, { delayMs: 1_000 }),
    _call: (ctx, url) => ctx.request(url),
    arm: (ctx, { key, delayMs }) => ctx.send(`${ctx.program}/_ring`, [key, delayMs], { key, delayMs }),
    disarm: (ctx, key) => ctx.cancel(key),
    _ring: (ctx, bell) => ctx.set("rung", [...(ctx.get("rung") ?? []), bell]),
    draw(ctx) {
        const drawn = `${Math.random()} ${crypto.randomUUID()}`;
        if (ctx.event.attempt === 1) throw new Error(drawn);
        ctx.set("drawn", [...(ctx.get("drawn") ?? []), drawn]);
    },
} });"#;

async fn install(cluster: &LocalCluster, programs: &[(&str, &str)]) -> Result<Client> {
    let client = Client::new(&cluster.urls(), &cluster.token)?;
    for (space, program) in programs {
        client.deploy(space, program, &json!({ "source": SOURCE, "acceptFrom": ["*"] })).await?;
    }
    until("three copies of every shard", async || Ok(client.cluster().await?.under_replicated == 0)).await?;
    Ok(client)
}

fn event(program: &str, stream: &str, payload: Value) -> Request {
    Request::event(SPACE, program, stream).key(format!("{program}-{stream}-{payload}")).json(&payload)
}

fn crash(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill_all()?;
    cluster.restart_killed()
}

fn kill_executors(cluster: &mut LocalCluster) -> Result<()> {
    cluster.names(Role::Executor).iter().try_for_each(|executor| cluster.kill(executor))
}

/// Asking for a space's status grants it a lease, so after the crash nothing asks for anything.
async fn relay_with_no_client(cluster: &mut LocalCluster, client: Client) -> Result<()> {
    let server = TcpListener::bind("127.0.0.1:0").await?;
    client.post(&event("main", "relay", format!("http://{}/done", server.local_addr()?).into())).await?;
    crash(cluster)?;
    let (request, _) = timeout(PATIENCE, server.accept()).await??;
    assert_eq!(BufReader::new(request).lines().next_line().await?.unwrap(), "GET /done HTTP/1.1");
    Ok(())
}

#[test]
fn work_goes_on_with_no_client_in_a_space_whose_holder_has_died() {
    with_cluster(Apart, async |cluster| {
        let client = install(cluster, &RELAYS).await?;
        kill_executors(cluster)?;
        relay_with_no_client(cluster, client).await
    });
}

#[test]
fn work_goes_on_with_no_client_in_a_space_that_found_no_executor() {
    with_cluster(Apart, async |cluster| {
        let client = install(cluster, &[]).await?;
        kill_executors(cluster)?;
        let are_gone = async || Ok(client.cluster().await?.running(Role::Executor).next().is_none());
        until("the executors to count as down", are_gone).await?;
        let client = install(cluster, &RELAYS).await?;
        relay_with_no_client(cluster, client).await
    });
}

#[test]
fn delayed_sends_are_kept_and_can_still_be_replaced_cancelled_or_removed_with_their_program() {
    with_cluster(Together, async |cluster| {
        let client = install(cluster, &[(SPACE, "main"), (SPACE, "removed")]).await?;
        let arm = async |program, key, delay_ms: u64| {
            client.post_and_wait(&event(program, "arm", json!({ "key": key, "delayMs": delay_ms }))).await
        };
        let waiting = async || -> Result<Value> {
            let queue: Value = client.call(&Request::in_space(Method::GET, SPACE, "queue")).await?;
            Ok(queue["delayedSends"].clone())
        };
        for (program, key) in
            [("main", "kept"), ("main", "replaced"), ("main", "cancelled"), ("removed", "kept")]
        {
            arm(program, key, HOUR_MS).await?;
        }
        crash(cluster)?;
        assert_eq!(waiting().await?, 4);

        client.post_and_wait(&event("main", "disarm", "cancelled".into())).await?;
        client.send_retrying(&Request::in_space(Method::DELETE, SPACE, "programs/removed")).await?;
        arm("main", "replaced", 500).await?;
        crash(cluster)?;
        until("the replacement to ring", async || Ok(!client.get(SPACE, "rung").await?.is_null())).await?;
        until("one send to be left", async || Ok(waiting().await? == 1)).await?;
        assert_eq!(client.get(SPACE, "rung").await?, json!([["replaced", 500]]));
        Ok(())
    });
}

#[test]
fn a_key_stays_taken_a_dismissal_stands_and_a_retry_draws_the_same_numbers() {
    with_cluster(Together, async |cluster| {
        let client = install(cluster, &[(SPACE, "main")]).await?;
        let send = async |method, failure: &EventReply, rest| -> Result<u16> {
            let request = Request::in_space(method, SPACE, format_args!("failures/{}{rest}", failure.id));
            Ok(client.send_retrying(&request).await?.status)
        };
        let first = event("main", "draw", 1.into());
        let retried = client.post_and_wait(&first).await?;
        let dismissed = client.post_and_wait(&event("main", "draw", 2.into())).await?;
        send(Method::DELETE, &dismissed, "").await?;
        crash(cluster)?;

        assert_eq!(client.post_and_wait(&first).await?, retried);
        assert_eq!(client.send_retrying(&first.json(&3.into())).await?.status, 409);
        assert_eq!(send(Method::POST, &dismissed, "/retry").await?, 404);
        send(Method::POST, &retried, "/retry").await?;
        until("the retry to commit", async || Ok(!client.get(SPACE, "drawn").await?.is_null())).await?;
        let drawn = client.get(SPACE, "drawn").await?;
        let [Value::String(drawn)] = &drawn.as_array().unwrap()[..] else { panic!("it ran as {drawn}") };
        assert!(retried.error["message"].as_str().unwrap().ends_with(drawn), "{retried:?} drew {drawn}");
        assert_ne!(retried.error["message"], dismissed.error["message"]);
        Ok(())
    });
}
