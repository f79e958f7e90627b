//! What the rest of a node tells its member, and learns from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use tidewell_model::cluster::{Answer, MapChange, Question};
use tidewell_model::{ApiError, ErrorCode, HashMap, Name, NodeId, Text};
use tokio::sync::{mpsc, oneshot};

const INBOX_SLOTS: usize = 4_096;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const ASK_ATTEMPTS: usize = 8;

pub(super) type Asker = oneshot::Sender<Result<Answer, ApiError>>;

pub(super) enum Input {
    Message(NodeId, Bytes),
    Contact(NodeId),
    SeedFound(usize, NodeId),
    Ask(Question, Asker),
}

pub(crate) struct Membership {
    inbox: mpsc::Sender<Input>,
    /// Every node's name and address.
    directory: RwLock<HashMap<NodeId, (Name, Text)>>,
    has_map: AtomicBool,
    pub(super) is_in_touch: AtomicBool,
}

impl Membership {
    pub(super) fn new() -> (Arc<Self>, mpsc::Receiver<Input>) {
        let (inbox, inputs) = mpsc::channel(INBOX_SLOTS);
        let (directory, has_map, is_in_touch) = Default::default();
        (Arc::new(Self { inbox, directory, has_map, is_in_touch }), inputs)
    }

    pub(super) fn on_map(&self, change: &MapChange) {
        let mut directory = self.directory.write();
        directory.extend(change.nodes.iter().map(|it| (it.id(), (it.name.clone(), it.address.clone()))));
        change.retired.iter().for_each(|node| drop(directory.remove(node)));
        self.has_map.store(true, Ordering::Relaxed);
    }

    pub fn name_of(&self, node: NodeId) -> Option<Name> {
        self.directory.read().get(&node).map(|(name, _)| name.clone())
    }

    pub fn address_of(&self, node: NodeId) -> Option<Text> {
        self.directory.read().get(&node).map(|(_, address)| address.clone())
    }

    pub fn contacted_by(&self, node: NodeId) {
        if !self.has_map.load(Ordering::Relaxed) {
            let _ = self.inbox.try_send(Input::Contact(node));
        }
    }

    pub fn receive(&self, from: NodeId, bytes: Bytes) {
        // A full inbox loses the message, and its sender repeats it.
        let _ = self.inbox.try_send(Input::Message(from, bytes));
    }

    pub async fn ask(&self, question: Question) -> Result<Answer, ApiError> {
        let mut answers = FuturesUnordered::new();
        for _ in 0..ASK_ATTEMPTS {
            let (asker, answer) = oneshot::channel();
            answers.push(answer);
            let _ = self.inbox.send(Input::Ask(question.clone(), asker)).await;
            if let Ok(Some(Ok(answer))) = tokio::time::timeout(ASK_AGAIN_AFTER, answers.next()).await {
                return answer;
            }
        }
        Err(ApiError::new(ErrorCode::Unavailable, "the control group does not answer"))
    }

    pub(super) async fn seed_found(&self, index: usize, node: NodeId) {
        let _ = self.inbox.send(Input::SeedFound(index, node)).await;
    }
}
