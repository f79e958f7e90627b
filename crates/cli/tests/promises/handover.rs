//! Executors and leaders that wake from a pause and do not know that they have been replaced.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use serde_json::json;
use tidewell_lab::chaos::{Links, disturb_loads, end_load_faults, evict, until, wait_until_whole};
use tidewell_lab::client::Client;
use tidewell_lab::local::LocalCluster;
use tokio::time::sleep;

use crate::Layout::{Apart, Together};
use crate::gate::{client_of, metric};
use crate::ledger::Ledger;
use crate::loads::OUTAGE;
use crate::with_cluster;

const PAUSE: Duration = Duration::from_secs(2);

/// A space that sends numbers to one with another leader. Its client talks to the third store.
struct Pair {
    source: Ledger,
    target: Ledger,
    /// The leaders of those two, at first.
    first: String,
    receiver: String,
    sent: usize,
}

impl Pair {
    async fn install(cluster: &LocalCluster, space: &str) -> Result<Self> {
        let source = Ledger::install(&client_of_stores(cluster)?, space).await?;
        let target = target_with_another_leader(&source).await?;
        target.write(json!({ "log/main": [] })).await?;
        let (first, receiver) = (source.status().await?.leader, target.status().await?.leader);
        let third =
            cluster.nodes.iter().find(|it| it.role.stores() && it.name != first && it.name != receiver);
        let client = Client::new(&[&third.unwrap().url], &cluster.token)?;
        let [source, target] = [source, target].map(|it| Ledger { client: client.clone(), ..it });
        let mut pair = Self { source, target, first, receiver, sent: 0 };
        pair.send().await?;
        pair.check().await.map(|()| pair)
    }

    async fn send(&mut self) -> Result<()> {
        let payload = json!({ "to": self.target.space, "items": Vec::from_iter(self.sent..self.sent + 100) });
        self.sent += 100;
        self.source.outcome(&self.source.post("main", "send", payload).await?).await.map(drop)
    }

    async fn until_all_are_taken(&self) -> Result<()> {
        let log = async || self.target.client.get(&self.target.space, "log/main").await;
        until("the effects", async || Ok(log().await?.as_array().map_or(0, Vec::len) >= self.sent)).await
    }

    async fn repeats(&self, cluster: &LocalCluster) -> Result<u64> {
        metric(&client_of(cluster, &self.receiver)?, "tidewell_store_effects_repeated_total").await
    }

    async fn check(&self) -> Result<()> {
        self.source.log("main").await?;
        assert_eq!(self.target.log("main").await?, json!(Vec::from_iter(0..self.sent)));
        Ok(())
    }
}

/// The target's answers are kept from the source's leader, so its rows stay in the outbox although the
/// target has them. It is paused, and its successor empties that same outbox. Then it wakes.
#[test]
fn two_leaders_drain_one_outbox_and_each_effect_is_applied_once_and_in_order() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let mut pair = Pair::install(cluster, "source").await?;
        let (first, receiver) = (pair.first.clone(), pair.receiver.clone());

        links.cut(&[(receiver.clone(), first.clone())]);
        pair.send().await?;
        pair.until_all_are_taken().await?;
        let undrained = pair.source.status().await?;
        assert_eq!((&undrained.leader, undrained.pending_effects), (&first, 100));

        links.cut(&[(first.clone(), receiver)]);
        pair.send().await?;
        cluster.pause(&first);
        pair.send().await?;
        pair.check().await?;
        assert_ne!(pair.source.status().await?.leader, first);

        links.heal();
        cluster.resume(&first);
        pair.send().await?;
        // Its own calls follow whatever else it still sends to the target's leader.
        pair.target.client = client_of(cluster, &first)?;
        pair.check().await?;
        pair.send().await?;
        pair.check().await
    });
}

/// A leader's delivery is held up until its successor has made the same. A silent link is closed after a second, with
/// all that it holds, so the leader has to hand over. That is repeated until the target has counted the late rows.
#[test]
fn a_former_leaders_delivery_that_arrives_after_its_successors_changes_nothing() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let mut round = 0;
        until("a delivery to arrive late", async || {
            round += 1;
            let mut pair = Pair::install(cluster, &format!("source-{round}")).await?;
            links.cut(&[(pair.first.clone(), pair.receiver.clone())]);
            pair.send().await?;
            cluster.ask_to_stop(&pair.first);
            pair.send().await?;
            pair.check().await?;
            let before = pair.repeats(cluster).await?;
            links.heal();

            cluster.restart(&pair.first)?;
            wait_until_whole(&pair.source.client, || cluster.check_health()).await?;
            let has_arrived = pair.repeats(cluster).await? >= before + 100;
            pair.send().await?;
            pair.check().await.map(|()| has_arrived)
        })
        .await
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
