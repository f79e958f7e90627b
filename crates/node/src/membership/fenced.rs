//! The start of a store that knows that it is fenced: it serves nothing, and only asks by which fences.
//!
//! A salvage lifts those that the store has saved. 0.2.0 saved none, and a later recovery may have added one.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidewell_control::{Badge, Member};
use tidewell_model::cluster::NodeInfo;
use tidewell_model::{BootId, NodeId};
use tidewell_net::{Admission, Error, Handler, PeerId, Transport};
use tokio::sync::mpsc;

use super::FENCED;
use super::saved::Saved;
use super::seeds::{identify_each, targets_of};

const PATIENCE: Duration = Duration::from_secs(5);
const DIAL_EVERY: Duration = Duration::from_millis(250);
const BADGE_SLOTS: usize = 64;

/// Takes each peer's badge, and links to none.
struct Doorkeeper(mpsc::Sender<(NodeId, Badge)>);

impl Handler for Doorkeeper {
    fn admit(&self, peer: PeerId, badge: &[u8]) -> Admission {
        if let Ok(badge) = Badge::from_bytes(badge) {
            let _ = self.0.try_send((NodeId(peer), badge));
        }
        Admission::Refused("this store is fenced".into())
    }

    fn on_frame(&self, _: PeerId, _: Vec<u8>) -> bool {
        true
    }

    fn on_link_down(&self, _: PeerId) {}
}

/// Fails if the store's map says that it is fenced.
pub(crate) async fn stop_if_fenced(
    info: &NodeInfo,
    boot: BootId,
    seeds: &[String],
    saved: &Saved,
    start_transport: impl FnOnce(Vec<u8>, Arc<dyn Handler>) -> Result<Transport, Error>,
) -> anyhow::Result<()> {
    let mut member = Member::new(info.clone(), seeds.len(), saved.map()?, true, boot);
    let is_fenced_in_map = member.is_fenced();
    if is_fenced_in_map {
        saved.0.mend_label()?;
    }
    // The opening of the folder deals with a label that cannot be read.
    let Ok(allegiance) = saved.allegiance() else { return Ok(()) };
    member.recall(allegiance);
    if !is_fenced_in_map || !member.is_fenced() {
        return Ok(());
    }
    let ((sender, mut badges), ours) = (mpsc::channel(BADGE_SLOTS), member.badge());
    let transport = start_transport(ours.to_bytes(), Arc::new(Doorkeeper(sender)))?;
    let dial = async {
        loop {
            let dial_one = async |seed: &String| {
                identify_each(&transport, targets_of(seed).await.unwrap_or_default()).await
            };
            join_all(seeds.iter().map(dial_one)).await;
            tokio::time::sleep(DIAL_EVERY).await;
        }
    };
    let hear = async {
        while let Some((peer, theirs)) = badges.recv().await {
            if theirs.keeps_out(info.id(), &ours) {
                return member.shown(peer, &theirs);
            }
        }
    };
    tokio::select! {
        () = dial => {}
        _ = tokio::time::timeout(PATIENCE, hear) => {}
    }
    saved.write_allegiance(&member.allegiance())?;
    anyhow::bail!(FENCED)
}
