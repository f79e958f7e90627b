//! Clients of a node that has lost touch with all others.

use anyhow::Result;
use serde_json::json;
use tidewell_lab::chaos::Links;
use tidewell_lab::client::{Carrier, Client, Method, Request};
use tidewell_lab::local::Role;
use tokio::time::Instant;

use crate::Layout::Apart;
use crate::ledger::Ledger;
use crate::with_cluster;

/// Its patience would end them too, but much later and for another reason.
#[test]
fn a_node_that_is_cut_off_refuses_requests_and_serves_again_afterwards() {
    with_cluster(Apart, async |cluster| {
        let links = Links::interpose(cluster).await?;
        let everyone = Client::new(&cluster.urls(), &cluster.token)?;
        let ledger = Ledger::install(&everyone, "cut").await?;
        ledger.write(json!({ "doc": 1 })).await?;
        for victim in cluster.names(Role::Store).into_iter().chain(cluster.names(Role::Executor).pop()) {
            let client = Client::new(&[&cluster.node(&victim).url], &cluster.token)?;
            for space in 0..30 {
                client.status(&format!("led-by-any-store-{space}")).await?;
            }
            let others = cluster.nodes.iter().map(|node| node.name.clone());
            links.cut(&Vec::from_iter(
                others.flat_map(|it| [(it.clone(), victim.clone()), (victim.clone(), it)]),
            ));

            let post = Request::event("cut", "main", "look").json(&json!("doc")).key(&victim);
            let read = Request::doc(Method::GET, "cut", "doc");
            let refusal = async |carrier, request| -> Result<()> {
                let began = Instant::now();
                let answer = client.over(carrier).send(0, request).await?;
                println!("{victim}: {request} was refused after {:?}", began.elapsed());
                assert!(answer.status == 503 && answer.to_string().contains("this node cannot"), "{answer}");
                Ok(())
            };
            tokio::try_join!(refusal(Carrier::Shared, &post), refusal(Carrier::Http, &read))?;
            refusal(Carrier::Http, &post).await?;

            links.heal();
            client.post_and_wait(&post).await?;
        }
        assert_eq!(ledger.log("main").await?.as_array().map(Vec::len), Some(4), "one run for each key");
        Ok(())
    });
}
