//! Finds out which nodes listen at the seeds' addresses.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_model::NodeId;
use tidewell_model::cluster::NodeInfo;

use super::inbox::Membership;
use crate::switchboard::Switchboard;

const SEED_RETRY_MIN: Duration = Duration::from_millis(25);
const SEED_RETRY_MAX: Duration = Duration::from_secs(2);
/// How long each seed has before the next one is tried as well.
const SEED_STAGGER: Duration = Duration::from_secs(2);

/// Founding a cluster needs all seeds to reach each other. Any other node needs one, and spares the rest
/// a connection for as long as it can.
pub(crate) async fn find_seeds(
    membership: &Arc<Membership>,
    switchboard: &Arc<Switchboard>,
    me: &NodeInfo,
    seeds: &[String],
) {
    let is_seed = seeds.iter().any(|address| *address == me.address);
    let first = rand::random_range(0..seeds.len());
    for (index, address) in seeds.iter().enumerate() {
        if *address == me.address {
            membership.seed_found(index, me.id()).await;
        } else {
            let turn = if is_seed { 0 } else { (index + first) % seeds.len() };
            tokio::spawn(find_seed(membership.clone(), switchboard.clone(), index, address.clone(), turn));
        }
    }
}

/// Keeps trying one seed address until it is known which node listens there.
async fn find_seed(
    membership: Arc<Membership>,
    switchboard: Arc<Switchboard>,
    index: usize,
    address: String,
    turn: usize,
) {
    for _ in 0..turn.min(2) {
        tokio::time::sleep(SEED_STAGGER).await;
    }
    while turn > 0 && membership.is_in_touch.load(Ordering::Relaxed) {
        tokio::time::sleep(SEED_STAGGER).await;
    }
    let mut pause = SEED_RETRY_MIN;
    let node = loop {
        match switchboard.parts().transport.identify(&address).await {
            Ok((peer, _)) => break NodeId(peer),
            Err(error) if pause < SEED_RETRY_MAX && pause * 2 >= SEED_RETRY_MAX => {
                tracing::warn!("cannot reach the seed {address} yet: {error}");
            }
            Err(_) => {}
        }
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = SEED_RETRY_MAX.min(pause * 2);
    };
    membership.seed_found(index, node).await;
}
