//! Executors and leaders that wake from a pause and do not know that they have been replaced.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use serde_json::json;
use tidewell_lab::chaos::{Links, disturb_loads, end_load_faults, evict, until};
use tidewell_lab::client::Client;
use tidewell_lab::local::LocalCluster;
use tokio::time::sleep;

use crate::Layout::{Apart, Together};
use crate::ledger::Ledger;
use crate::loads::OUTAGE;
use crate::with_cluster;

const PAUSE: Duration = Duration::from_secs(2);

/// The target's answers are kept from the source's leader, so its rows stay in the outbox although the
/// target has them. It is paused, and its successor empties that same outbox. Then it wakes.
#[test]
fn two_leaders_drain_one_outbox_and_each_effect_is_applied_once_and_in_order() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let source = Ledger::install(&client_of_stores(cluster)?, "source").await?;
        let target = target_with_another_leader(&source).await?;
        let (first, leader) = (source.status().await?.leader, target.status().await?.leader);
        let third = cluster.nodes.iter().find(|it| it.role.stores() && it.name != first && it.name != leader);
        let client = Client::new(&[&third.unwrap().url], &cluster.token)?;
        let [source, target] = [source, target].map(|it| Ledger { client: client.clone(), ..it });
        let mut next_item = 0;
        let mut send = async |target: &Ledger| -> Result<usize> {
            let items: Vec<_> = (next_item..next_item + 100).collect();
            next_item += items.len();
            source
                .outcome(&source.post("main", "send", json!({ "to": target.space, "items": items })).await?)
                .await?;
            Ok(next_item)
        };

        let taken = async || -> Result<usize> {
            Ok(client.get(&target.space, "log/main").await?.as_array().map_or(0, Vec::len))
        };
        let sent = send(&target).await?;
        source.log("main").await?;
        until("the first effects", async || Ok(taken().await? == sent)).await?;

        links.cut(&[(leader.clone(), first.clone())]);
        send(&target).await?;
        until("the first leader to deliver", async || Ok(taken().await? > sent)).await?;
        let undrained = source.status().await?;
        assert_eq!((&undrained.leader, undrained.pending_effects), (&first, 100));

        // What it sends from now on arrives after its successor's.
        links.cut(&[(first.clone(), leader)]);
        send(&target).await?;
        cluster.pause(&first);
        send(&target).await?;
        tokio::join!(source.log("main"), sleep(PAUSE)).0?;
        assert_ne!(source.status().await?.leader, first);

        links.heal();
        cluster.resume(&first);
        tokio::join!(send(&target), sleep(PAUSE)).0?;
        let sent = send(&target).await?;
        source.log("main").await?;
        assert_eq!(target.log("main").await?, json!((0..sent).collect::<Vec<_>>()));
        Ok(())
    });
}

/// The first executor's second wave is held up. Its successor commits one wave and leaves that event
/// pending, so the late wave has the next number and a pending event, and only its epoch is wrong.
#[test]
fn a_wave_that_arrives_after_its_lease_has_moved_does_not_commit() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let ledger = Ledger::install(&client_of_stores(cluster)?, "fenced").await?;
        ledger.write(json!({ "cold/a": "a", "b": "b" })).await?;
        ledger.client.read("fenced", &["@main/pointed", "@other/pointed", "@copy/pointed"]).await?;
        evict(&ledger.client, "fenced").await?;
        ledger.outcome(&ledger.post("main", "share", "cold/a".into()).await?).await?;
        disturb_loads(&ledger.client, "fenced", "cold/", OUTAGE).await?;

        let before = ledger.status().await?;
        links.cut(&[(before.executor.unwrap(), before.leader)]);
        ledger.post("main", "share", "cold/a".into()).await?;
        until("the lease to move", async || Ok(ledger.status().await?.epoch > before.epoch)).await?;
        ledger.outcome(&ledger.post("other", "share", "b".into()).await?).await?;
        links.heal();
        sleep(PAUSE).await;
        end_load_faults(&ledger.client).await?;
        assert_eq!(ledger.log("shared").await?, json!(["a", "b", "a"]));
        Ok(())
    });
}

/// The reads wait in the old leader's sockets, and it has heard nothing of its successor when it wakes.
#[test]
fn a_replaced_leader_answers_no_read_from_its_old_state() {
    with_cluster(Together, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let everyone = Client::new(&cluster.urls(), &cluster.token)?;
        everyone.commit("quiet", &json!({ "set": { "doc": "old" } }), "first").await?;
        let leader = everyone.status("quiet").await?.leader;
        let (old, others): (Vec<_>, Vec<_>) = cluster.nodes.iter().partition(|node| node.name == leader);
        let at_old = Client::new(&[&old[0].url], &cluster.token)?;
        let read_all = || try_join_all((0..20).map(|_| at_old.get("quiet", "doc")));
        assert_eq!(read_all().await?, ["old"; 20]);

        cluster.pause(&leader);
        links.cut(&others.iter().map(|node| (node.name.clone(), leader.clone())).collect::<Vec<_>>());
        let at_others =
            Client::new(&others.iter().map(|node| &node.url).collect::<Vec<_>>(), &cluster.token)?;
        at_others.commit("quiet", &json!({ "set": { "doc": "new" } }), "second").await?;
        let (seen, ()) = tokio::join!(read_all(), async {
            sleep(PAUSE / 10).await;
            cluster.resume(&leader);
            sleep(PAUSE).await;
            links.heal();
        });
        assert_eq!(seen?, ["new"; 20]);
        Ok(())
    });
}

/// Its requests pass through no executor, which may be paused or cut off.
pub fn client_of_stores(cluster: &LocalCluster) -> Result<Client> {
    let stores = cluster.nodes.iter().filter(|node| node.role.stores());
    Client::new(&stores.map(|node| &node.url).collect::<Vec<_>>(), &cluster.token)
}

pub async fn target_with_another_leader(source: &Ledger) -> Result<Ledger> {
    let mut number = 0;
    until("a space that another store leads", async || {
        number += 1;
        Ok(source.client.status(&format!("target-{number}")).await?.leader != source.status().await?.leader)
    })
    .await?;
    Ledger::install(&source.client, &format!("target-{number}")).await
}
