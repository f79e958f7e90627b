//! Stores that come back from snapshots, while executors and watchers keep running.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Mirror, Request};
use tidewell_lab::local::{LocalCluster, Role};
use tokio::time::timeout;

use crate::Layout::Apart;
use crate::under_load::keeps_every_promise;
use crate::with_cluster;

const PROGRAM: &str = "import { program } from 'tidewell';
    export default program({ on: {
        add(ctx, item: string) {
            ctx.set('items', [...(ctx.get('items') ?? []), item]);
            ctx.send('target/p/_take', item);
            return crypto.randomUUID();
        },
        _take: (ctx, item: string) => ctx.set('items', [...(ctx.get('items') ?? []), item]),
    } });";

fn restore(cluster: &mut LocalCluster) -> Result<()> {
    let stores = cluster.names(Role::Store);
    stores.iter().try_for_each(|store| cluster.kill(store))?;
    stores.iter().try_for_each(|store| cluster.roll_back(store))
}

#[test]
fn work_accepted_after_a_restore_from_staggered_snapshots_keeps_every_promise() {
    keeps_every_promise(Apart, async |scene| {
        let since = scene.clients.recorder.now();
        for store in scene.injector.cluster.names(Role::Store) {
            scene.injector.cluster.save(&store)?;
            scene.injector.cluster.restart(&store)?;
            scene.injector.wait_until_whole().await?;
        }
        for _ in 0..2 {
            scene.make_headway().await?;
            restore(scene.injector.cluster)?;
            scene.clients.note_restore(since);
            scene.injector.cluster.restart_killed()?;
            scene.injector.wait_until_whole().await?;
        }
        scene.make_headway().await
    });
}

/// Gives the event's id and the UUID that it drew.
async fn add(client: &Client, item: &str) -> Result<(String, Value)> {
    let event = Request::event("source", "p", "add").json(&json!(item)).key(item);
    let reply = client.post_and_wait(&event).await?;
    let has_arrived = |items: Value| items.as_array().is_some_and(|items| items.contains(&json!(item)));
    until("the effect", async || client.get("target", "items").await.map(has_arrived)).await?;
    Ok((reply.id, reply.result))
}

#[test]
fn a_restore_repeats_no_id_leaves_no_lost_value_on_show_and_is_reported() {
    with_cluster(Apart, async |cluster| {
        let client = Client::new(&[&cluster.node(&cluster.names(Role::Executor)[0]).url], &cluster.token)?;
        for space in ["source", "target"] {
            client.deploy(space, "p", &json!({ "source": PROGRAM, "acceptFrom": ["*"] })).await?;
        }
        add(&client, "kept").await?;
        let stores = cluster.names(Role::Store);
        stores.iter().try_for_each(|store| cluster.kill(store))?;
        stores.iter().try_for_each(|store| cluster.save(store))?;
        cluster.restart_killed()?;
        let lost = [add(&client, "lost 1").await?, add(&client, "lost 2").await?];

        let (mut socket, mut mirror, mut watches) = (client.connect(0).await?, Mirror::default(), 0);
        let mut see = async |items: Value| -> Result<()> {
            while *mirror.value("items") != items {
                if mirror.seq.is_none() {
                    watches += 1;
                    socket
                        .send(json!({ "id": watches, "watch": { "space": "source", "ids": ["items"] } }))
                        .await?;
                }
                let update = timeout(Duration::from_secs(60), socket.receive()).await??;
                // A watch ends with 503 if a slow machine makes the outage last.
                if update.status == Some(503) { mirror = Mirror::default() } else { mirror.apply(update)? }
            }
            Ok(())
        };
        see(json!(["kept", "lost 1", "lost 2"])).await?;
        ensure!(client.status("source").await?.rollback_noticed_at.is_none());
        restore(cluster)?;
        cluster.restart_killed()?;
        see(json!(["kept"])).await?;

        for (id, uuid) in [add(&client, "new 1").await?, add(&client, "new 2").await?] {
            ensure!(lost.iter().all(|lost| lost.0 != id && lost.1 != uuid), "{id} {uuid} after {lost:?}");
        }
        see(json!(["kept", "new 1", "new 2"])).await?;
        ensure!(client.get("target", "items").await? == json!(["kept", "new 1", "new 2"]));
        ensure!(client.event("source", &lost[0].0).await?.is_none());

        let status = client.status("source").await?;
        ensure!(status.rollback_noticed_at.is_some(), "{status:?}");
        let mut is_reported = false;
        for store in &stores {
            let client = Client::new(&[&cluster.node(store).url], &cluster.token)?;
            let metrics = client.send_retrying(&Request::get("/metrics")).await?.body;
            let counted = |line: &str| {
                line.starts_with("tidewell_store_rollbacks_noticed_total") && !line.ends_with(" 0")
            };
            is_reported |= str::from_utf8(&metrics)?.lines().any(counted)
                && fs::read_to_string(cluster.log_path(store))?.contains("has been rolled back");
        }
        ensure!(is_reported, "no store has counted and logged it");
        Ok(())
    });
}
