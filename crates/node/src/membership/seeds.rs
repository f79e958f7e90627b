//! Finds out which nodes listen at the seeds' addresses, when the member asks.
//!
//! A name may have the addresses of several nodes, this one's among them, and may gain more at any time.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tidewell_control::Seed;
use tidewell_model::{BootId, HashSet, Millis, NodeId};
use tidewell_net::{Error, Transport};
use tokio::net::lookup_host;

use super::inbox::Input;
use crate::switchboard::Switchboard;

/// Seeds that start together with this node are no news.
const WARN_AFTER: Millis = 2_000;
const LOOK_UP_EVERY: Millis = 1_000;
/// Of one name's addresses. Thousands of newcomers may all be behind it.
const MOST_DIALLED: usize = 16;

type Process = (NodeId, BootId);

pub(super) struct Seeds {
    addresses: Vec<Arc<Address>>,
    warned_of: HashSet<usize>,
    look_up_at: Millis,
}

struct Address {
    text: String,
    /// This process, if it advertises the address. It may be unable to reach itself there.
    own: Option<Process>,
    /// What the name stood for when it was last dialled.
    targets: Mutex<Option<BTreeSet<SocketAddr>>>,
}

impl Seeds {
    pub fn new(addresses: &[String], own_address: &str, process: Process) -> Self {
        let address = |text: &String| {
            let own = (text == own_address).then_some(process);
            Arc::new(Address { text: text.clone(), own, targets: Mutex::default() })
        };
        Self {
            addresses: addresses.iter().map(address).collect(),
            warned_of: HashSet::default(),
            look_up_at: 0,
        }
    }

    /// The index of the address that this node advertises.
    pub fn own(&self) -> impl Iterator<Item = usize> {
        (0..self.addresses.len()).filter(|&index| self.addresses[index].own.is_some())
    }

    /// The outcome comes as an input.
    pub fn find(&self, switchboard: &Arc<Switchboard>, index: usize) {
        tokio::spawn(self.addresses[index].clone().report(switchboard.clone(), index));
    }

    /// Finds those again whose names have come to stand for other addresses.
    pub fn follow_names(&mut self, now: Millis, switchboard: &Arc<Switchboard>) {
        if now < self.look_up_at {
            return;
        }
        self.look_up_at = now + LOOK_UP_EVERY;
        for (index, address) in self.addresses.iter().cloned().enumerate() {
            let Some(dialled) = address.targets.lock().clone() else { continue };
            let switchboard = switchboard.clone();
            tokio::spawn(async move {
                if targets_of(&address.text).await.is_ok_and(|targets| targets != dialled) {
                    address.report(switchboard, index).await;
                }
            });
        }
    }

    pub fn note_failure(&mut self, now: Millis, index: usize, error: &Error) {
        if now >= WARN_AFTER && self.warned_of.insert(index) {
            tracing::warn!("cannot reach the seed {} yet: {error}", self.addresses[index].text);
        }
    }
}

impl Address {
    async fn report(self: Arc<Self>, switchboard: Arc<Switchboard>, index: usize) {
        let parts = switchboard.parts();
        parts.membership.tell(Input::Seed(index, self.find(&parts.transport).await)).await;
    }

    async fn find(&self, transport: &Transport) -> Result<Seed, Error> {
        let targets = match targets_of(&self.text).await {
            Err(_) if self.own.is_some() => BTreeSet::new(),
            targets => targets?,
        };
        *self.targets.lock() = Some(targets.clone());
        match self.own {
            Some(own) if targets.len() <= 1 => Ok(Seed { nodes: vec![own], is_whole: true }),
            None if targets.len() <= 1 => {
                let (node, boot) = transport.identify(&self.text).await?;
                Ok(Seed { nodes: vec![(NodeId(node), boot)], is_whole: true })
            }
            own => seed_of(identify_each(transport, targets.clone()).await, targets.len(), own),
        }
    }
}

pub(super) async fn targets_of(address: &str) -> Result<BTreeSet<SocketAddr>, Error> {
    Ok(lookup_host(address).await?.collect())
}

type Answers = Vec<(SocketAddr, Result<Process, Error>)>;

pub(super) async fn identify_each(transport: &Transport, targets: BTreeSet<SocketAddr>) -> Answers {
    let chosen = targets.into_iter().choose_multiple(&mut rand::rng(), MOST_DIALLED);
    join_all(chosen.into_iter().map(async |target| {
        (target, transport.identify(&target.to_string()).await.map(|(node, boot)| (NodeId(node), boot)))
    }))
    .await
}

/// `answers` are from some of a name's `addresses`.
fn seed_of(answers: Answers, addresses: usize, own: Option<Process>) -> Result<Seed, Error> {
    // A host's name often has addresses of another IP version, or for loopback, at which its node does not listen.
    let kind = |target: &SocketAddr| (target.is_ipv4(), target.ip().is_loopback());
    let used = HashSet::from_iter(answers.iter().filter(|it| it.1.is_ok()).map(|it| kind(&it.0)));
    let is_missed = |(target, answer): &&(SocketAddr, Result<Process, Error>)| {
        answer.is_err() && (used.contains(&kind(target)) || used.is_empty())
    };
    let mut missed = answers.iter().filter(is_missed).count() + addresses - answers.len();
    let mut nodes = BTreeSet::from_iter(answers.iter().filter_map(|it| it.1.as_ref().ok().copied()));
    if own.is_some_and(|own| nodes.insert(own)) {
        missed = missed.saturating_sub(1);
    }
    match answers.into_iter().find_map(|it| it.1.err()) {
        Some(error) if nodes.is_empty() => Err(error),
        _ => Ok(Seed { nodes: Vec::from_iter(nodes), is_whole: missed == 0 }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many nodes are found, and whether those are all. Node 0 does not answer.
    fn found(answers: &[(&str, u64)], undialled: usize, own: Option<u64>) -> Option<(usize, bool)> {
        let answer = |&(ip, node): &(&str, u64)| {
            (
                SocketAddr::new(ip.parse().unwrap(), 1),
                (node > 0).then_some((NodeId(node), 1)).ok_or(Error::Silent),
            )
        };
        let own = own.map(|node| (NodeId(node), 1));
        let seed = seed_of(answers.iter().map(answer).collect(), answers.len() + undialled, own).ok()?;
        Some((seed.nodes.len(), seed.is_whole))
    }

    #[test]
    fn a_name_is_whole_only_if_no_further_node_can_be_behind_it() {
        assert_eq!(found(&[("192.0.2.1", 1), ("192.0.2.2", 2)], 0, None), Some((2, true)));
        assert_eq!(found(&[("192.0.2.1", 1), ("192.0.2.2", 0)], 0, None), Some((1, false)));
        assert_eq!(found(&[("192.0.2.1", 1), ("192.0.2.2", 2)], 1, None), Some((2, false)));
        assert_eq!(found(&[("192.0.2.1", 0), ("192.0.2.2", 0)], 0, None), None);
        assert_eq!(
            found(&[("192.0.2.1", 1), ("2001:db8::1", 0), ("127.0.1.1", 0)], 0, None),
            Some((1, true))
        );
        assert_eq!(found(&[("192.0.2.1", 1), ("2001:db8::1", 1)], 0, None), Some((1, true)));
        assert_eq!(found(&[("192.0.2.1", 0), ("192.0.2.2", 2)], 0, Some(1)), Some((2, true)));
        assert_eq!(found(&[("192.0.2.1", 1), ("192.0.2.2", 0)], 0, Some(1)), Some((1, false)));
    }
}
