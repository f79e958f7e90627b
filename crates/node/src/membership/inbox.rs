//! What the rest of a node tells its member, and learns from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewell_control::{Badge, Seed};
use tidewell_model::cluster::{Answer, MapChange, NodeInfo, Question};
use tidewell_model::settings::Settings;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::{ApiError, ErrorCode, HashMap, Name, NodeId, Text};
use tidewell_net::Admission;
use tokio::sync::{mpsc, oneshot};

const INBOX_SLOTS: usize = 4_096;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const ASK_ATTEMPTS: usize = 8;

type Outcome = Result<Answer, ApiError>;

/// Shared by a question and its repeats, so that an answer to one of them settles all.
#[derive(Clone)]
pub(super) struct Asker(Arc<Mutex<Option<oneshot::Sender<Outcome>>>>);

impl Asker {
    pub fn is_waiting(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|sender| !sender.is_closed())
    }

    pub fn answer(&self, outcome: Outcome) {
        if let Some(sender) = self.0.lock().take() {
            let _ = sender.send(outcome);
        }
    }
}

pub(super) enum Input {
    Message(NodeId, Bytes),
    Contact(NodeId),
    Shown(NodeId, Badge),
    /// A store has shown that the cluster has this version.
    Outdated(Version),
    Seed(usize, Result<Seed, tidewell_net::Error>),
    Ask(Question, Asker),
}

pub(crate) struct Membership {
    inbox: mpsc::Sender<Input>,
    directory: RwLock<HashMap<NodeId, NodeInfo>>,
    has_map: AtomicBool,
    version: AtomicU8,
    settings: RwLock<Arc<Settings>>,
    pub(super) is_cut_off: AtomicBool,
    pub(super) badge: RwLock<Badge>,
    /// Set in the handshake itself, so that nothing commits while the member saves it.
    is_fenced: AtomicBool,
    /// Why each node was last refused, which is logged once.
    refusals: Mutex<HashMap<NodeId, String>>,
}

impl Membership {
    pub(super) fn new(badge: Badge) -> (Arc<Self>, mpsc::Receiver<Input>) {
        let (inbox, inputs) = mpsc::channel(INBOX_SLOTS);
        let (directory, has_map, version, settings, is_cut_off, is_fenced, refusals) = Default::default();
        let badge = RwLock::new(badge);
        (
            Arc::new(Self {
                inbox,
                directory,
                has_map,
                version,
                settings,
                is_cut_off,
                badge,
                is_fenced,
                refusals,
            }),
            inputs,
        )
    }

    pub(super) fn on_map(&self, change: &MapChange) {
        let mut directory = self.directory.write();
        directory.extend(change.nodes.iter().map(|it| (it.id(), it.clone())));
        change.retired.iter().for_each(|node| drop(directory.remove(node)));
        let version = change.cluster_version.unwrap_or(FIRST);
        if change.replaces_routes {
            // An executor may have outlived a restore, which has lost what it knew.
            self.version.store(version, Ordering::Relaxed);
            *self.settings.write() = change.settings.clone().unwrap_or_default();
        } else {
            self.version.fetch_max(version, Ordering::Relaxed);
            change.settings.iter().for_each(|settings| self.note_settings(settings));
        }
        self.has_map.store(true, Ordering::Release);
    }

    fn note_settings(&self, new: &Arc<Settings>) {
        let mut settings = self.settings.write();
        if new.revision > settings.revision {
            *settings = new.clone();
        }
    }

    pub(super) fn on_move(&self, info: NodeInfo) {
        self.directory.write().entry(info.id()).and_modify(|known| *known = info);
    }

    /// If so, the node's other parts have got it too.
    pub fn has_map(&self) -> bool {
        self.has_map.load(Ordering::Acquire)
    }

    /// The cluster's.
    pub fn version(&self) -> Version {
        self.version.load(Ordering::Relaxed)
    }

    pub fn settings(&self) -> Arc<Settings> {
        self.settings.read().clone()
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.directory.read().keys().copied().collect()
    }

    pub fn name_of(&self, node: NodeId) -> Option<Name> {
        self.directory.read().get(&node).map(|info| info.name.clone())
    }

    pub fn address_of(&self, node: NodeId) -> Option<Text> {
        self.directory.read().get(&node).map(|info| info.address.clone())
    }

    pub fn url_of(&self, node: NodeId) -> Option<Text> {
        self.directory.read().get(&node).map(|info| info.url.clone())
    }

    pub fn badge(&self) -> Badge {
        self.badge.read().clone()
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Relaxed)
    }

    pub fn admit(&self, me: NodeId, peer: NodeId, badge: &[u8]) -> Admission {
        let Ok(theirs) = Badge::from_bytes(badge) else {
            return Admission::Refused("the peer's badge is malformed".into());
        };
        let ours = self.badge();
        self.is_fenced.fetch_or(ours.is_fenced_by(me, peer, &theirs), Ordering::Relaxed);
        let admission = match ours.objection_to(me, peer, &theirs).map(|objection| objection.to_string()) {
            Some(reason) => {
                if self.refusals.lock().insert(peer, reason.clone()).as_ref() != Some(&reason) {
                    tracing::error!(node = ?self.name_of(peer), "refused a link: {reason}");
                }
                Admission::Refused(reason)
            }
            None if ours.matches(&theirs) => Admission::Lasting,
            None => Admission::Provisional,
        };
        if let Some(version) = ours.is_outdated_by(me, peer, &theirs) {
            let _ = self.inbox.try_send(Input::Outdated(version));
        }
        if ours.has_fences() || theirs.has_fences() {
            let _ = self.inbox.try_send(Input::Shown(peer, theirs));
        }
        admission
    }

    pub fn contacted_by(&self, node: NodeId) {
        if !self.has_map() {
            let _ = self.inbox.try_send(Input::Contact(node));
        }
    }

    pub fn receive(&self, from: NodeId, bytes: Bytes) {
        // A full inbox loses the message, and its sender repeats it.
        let _ = self.inbox.try_send(Input::Message(from, bytes));
    }

    pub async fn ask(&self, question: Question) -> Outcome {
        let (sender, mut answer) = oneshot::channel();
        let asker = Asker(Arc::new(Mutex::new(Some(sender))));
        for _ in 0..ASK_ATTEMPTS {
            if self.inbox.send(Input::Ask(question.clone(), asker.clone())).await.is_err() {
                break;
            }
            if let Ok(Ok(outcome)) = tokio::time::timeout(ASK_AGAIN_AFTER, &mut answer).await {
                // So whoever has made a change through this node finds it there at once.
                if let Ok(Answer::Settings(new)) = &outcome {
                    self.note_settings(new);
                }
                return outcome;
            }
        }
        Err(ApiError::new(ErrorCode::Unavailable, "the control group does not answer"))
    }

    pub(super) async fn tell(&self, input: Input) {
        let _ = self.inbox.send(input).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_map_that_replaces_the_last_takes_the_settings_and_the_version_back() {
        let (membership, _) = Membership::new(Badge::default());
        let after = |revision, version, replaces_routes| {
            let (settings, cluster_version) =
                (Some(Settings::default().at_revision(revision).into()), Some(version));
            membership.on_map(&MapChange {
                settings,
                cluster_version,
                replaces_routes,
                ..MapChange::default()
            });
            (membership.settings().revision, membership.version())
        };
        assert_eq!([after(9, 7, true), after(5, 6, false), after(5, 6, true)], [(9, 7), (9, 7), (5, 6)]);
    }
}
