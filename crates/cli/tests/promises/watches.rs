//! A watch whose node stays up, while the nodes behind it fail.

use anyhow::Result;
use serde_json::json;
use tidewell_lab::chaos::{Links, until};
use tidewell_lab::client::{Client, Mirror, Socket};
use tidewell_lab::local::{LocalCluster, Role};

use crate::Layout::Apart;
use crate::with_cluster;

const SPACE: &str = "watched";
const PROGRAM: &str = "import { program } from 'tidewell';
    export default program({ derive: { double: (ctx) => 2 * (ctx.get('n') ?? 0) } });";

struct Watch {
    client: Client,
    socket: Socket,
    mirror: Mirror,
    written: u64,
    /// A watch may end with 503 if a slow machine makes an outage last. It is then begun again.
    id: u64,
}

fn client_of(cluster: &LocalCluster, node: &str) -> Result<Client> {
    Client::new(&[&cluster.node(node).url], &cluster.token)
}

impl Watch {
    /// Watches and writes through one node.
    async fn at(cluster: &LocalCluster, node: &str) -> Result<Self> {
        let client = client_of(cluster, node)?;
        client.deploy(SPACE, "p", &json!({ "source": PROGRAM })).await?;
        let socket = client.connect(0).await?;
        let mut watch = Self { client, socket, mirror: Mirror::default(), written: 0, id: 0 };
        watch.begin().await?;
        watch.write_and_see().await?;
        Ok(watch)
    }

    async fn begin(&mut self) -> Result<()> {
        (self.id, self.mirror) = (self.id + 1, Mirror::default());
        self.socket
            .send(json!({ "id": self.id, "watch": { "space": SPACE, "ids": ["n", "@p/double"] } }))
            .await
    }

    async fn write(&mut self, client: &Client) -> Result<()> {
        self.written += 1;
        client
            .commit(SPACE, &json!({ "set": { "n": self.written } }), &self.written.to_string())
            .await
            .map(drop)
    }

    async fn see(&mut self) -> Result<()> {
        while self.mirror.value("n") != self.written {
            let update = self.socket.receive().await?;
            if update.status == Some(503) {
                self.begin().await?;
                continue;
            }
            self.mirror.apply(update)?;
            assert_eq!(self.mirror.value("@p/double"), 2 * self.mirror.value("n").as_u64().unwrap_or(0));
        }
        Ok(())
    }

    async fn write_and_see(&mut self) -> Result<()> {
        self.write(&self.client.clone()).await?;
        self.see().await
    }
}

#[test]
fn the_last_write_arrives_though_the_executor_is_paused_or_killed() {
    with_cluster(Apart, async |cluster| {
        let mut watch = Watch::at(cluster, "store-1").await?;
        let first = watch.client.status(SPACE).await?.executor.unwrap();
        cluster.pause(&first);
        watch.write_and_see().await?;
        cluster.resume(&first);
        cluster.kill(&watch.client.status(SPACE).await?.executor.unwrap())?;
        watch.write_and_see().await?;
        cluster.restart_killed()
    });
}

#[test]
fn the_last_write_arrives_though_the_leader_is_paused_or_killed() {
    with_cluster(Apart, async |cluster| {
        let mut watch = Watch::at(cluster, "executor-1").await?;
        let first = watch.client.status(SPACE).await?.leader;
        cluster.pause(&first);
        watch.write_and_see().await?;
        cluster.resume(&first);
        watch.write_and_see().await?;
        cluster.kill(&watch.client.status(SPACE).await?.leader)?;
        watch.write_and_see().await?;
        cluster.restart_killed()
    });
}

/// The old leader still hears the watcher's node, and has nothing to tell it.
#[test]
fn a_leader_that_is_cut_off_from_the_other_stores_leaves_no_watcher_waiting() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let mut watch = Watch::at(cluster, "executor-1").await?;
        let leader = watch.client.status(SPACE).await?.leader;
        let others: Vec<_> =
            cluster.names(Role::Store).into_iter().filter(|store| *store != leader).collect();
        for other in &others {
            links.cut(&[(leader.clone(), other.clone()), (other.clone(), leader.clone())]);
        }
        watch.write(&client_of(cluster, &others[0])?).await?;
        watch.see().await
    });
}

#[test]
fn a_node_that_is_cut_off_tells_its_watchers_and_serves_them_again_afterwards() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let mut watch = Watch::at(cluster, "executor-1").await?;
        for store in cluster.names(Role::Store) {
            links.cut(&[(store, "executor-1".into())]);
        }
        watch.write(&client_of(cluster, "store-1")?).await?;
        until("the watch to end", async || Ok(watch.socket.receive().await?.status == Some(503))).await?;
        links.heal();
        watch.begin().await?;
        watch.see().await
    });
}
