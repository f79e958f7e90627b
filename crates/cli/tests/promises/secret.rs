//! Changing the cluster's secret while the checker's clients are at work.

use anyhow::ensure;
use tidewell_lab::chaos::{PATIENCE, Users, change_secret};
use tidewell_lab::client::Request;

use crate::Layout;
use crate::under_load::keeps_every_promise_to;

#[test]
fn a_change_of_the_secret_breaks_no_promise_and_the_former_token_then_opens_nothing() {
    keeps_every_promise_to(
        |_| Ok(Users::default()),
        Layout::Together,
        async |scene| {
            let (client, cluster) = (&scene.clients.client, &mut *scene.injector.cluster);
            let former = client.with_token(&cluster.token)?;
            let mut socket = former.connect(0).await?;
            change_secret(client, cluster).await?;
            ensure!(tokio::time::timeout(PATIENCE, socket.receive()).await?.is_err());
            for node in 0..former.node_count() {
                ensure!(former.send(node, &Request::get("/v1/cluster")).await?.status == 401);
                ensure!(former.connect(node).await.is_err_and(|error| error.to_string().contains("401")));
            }
            scene.make_headway().await
        },
    );
}
