//! Reads every message as it is sent. A store tells only what has committed, so no two messages may
//! disagree about it, whoever sends them and whenever. That shows a lost write at once, also one that no
//! client happens to have seen.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::LazyLock;

use memchr::memmem::Finder;
use tidewell_model::feed::{Feed, FeedItem};
use tidewell_model::outbox::{OutboxRow, Place};
use tidewell_model::request::Request;
use tidewell_model::{BootId, Epoch, Message, Name, NodeId, Seq};

use crate::check::script::SECRET_PREFIX;

/// Where a space's work was last seen being done.
#[derive(Clone, Debug)]
pub struct Hotspot {
    pub space: Name,
    pub leader: NodeId,
    pub holder: NodeId,
}

#[derive(Default)]
pub struct Audit {
    holders: BTreeMap<(Name, Epoch), (NodeId, BootId)>,
    /// The event, change or wave that took each seq.
    seqs: BTreeMap<(Name, Seq), FeedItem>,
    /// By epoch and number.
    waves: BTreeSet<(Name, Epoch, u64)>,
    /// By source, target and place.
    rows: BTreeMap<(Name, Name, Place), OutboxRow>,
    pub hotspot: Option<Hotspot>,
}

impl Audit {
    /// Panics at a contradiction.
    pub fn read(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Feed(feed) => self.read_feed(from, to, feed),
            Message::Call { space, request: Request::Deliver { source, rows, .. }, .. } => {
                self.read_rows(source, space, rows)
            }
            Message::Call { space, request: Request::Wave(wave), .. } => {
                self.waves.insert((space.clone(), wave.epoch, wave.number));
            }
            _ => {}
        }
    }

    /// After a restore they may be given out again. Epochs and effects' places may not.
    pub fn forget_seqs(&mut self) {
        self.seqs.clear();
    }

    fn read_feed(&mut self, from: NodeId, to: NodeId, feed: &Feed) {
        let space = &feed.space;
        self.hotspot = Some(Hotspot { space: space.clone(), leader: from, holder: to });
        agree("an epoch has two holders", &mut self.holders, (space.clone(), feed.epoch), &(to, feed.holder));
        for item in &feed.items {
            let seq = match item {
                FeedItem::Event(event) => event.seq,
                FeedItem::Change(change) => change.seq,
                FeedItem::Wave(fate) => {
                    let wave = (space.clone(), feed.epoch, fate.number);
                    assert!(
                        self.waves.contains(&wave),
                        "a wave was judged that the holder never sent: {wave:?}"
                    );
                    fate.seq
                }
                FeedItem::Outbox { target, rows } => {
                    self.read_rows(space, target, rows);
                    continue;
                }
            };
            agree("a seq was given twice", &mut self.seqs, (space.clone(), seq), item);
        }
    }

    fn read_rows(&mut self, source: &Name, target: &Name, rows: &[OutboxRow]) {
        for row in rows {
            agree(
                "two effects have one id",
                &mut self.rows,
                (source.clone(), target.clone(), row.place),
                row,
            );
        }
    }
}

/// A secret goes to its shard's leader, and from there only encrypted.
pub fn check_for_secrets(message: &Message, encoded: &[u8]) {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(SECRET_PREFIX));
    let may_hold_one = match message {
        Message::Call { request, .. } => matches!(request.unguarded(), Request::SetSecret { .. }),
        _ => false,
    };
    assert!(may_hold_one || FINDER.find(encoded).is_none(), "a secret is readable: {message:?}");
}

fn agree<K: Ord + Debug, V: Clone + PartialEq + Debug>(
    wrong: &str,
    known: &mut BTreeMap<K, V>,
    key: K,
    told: &V,
) {
    match known.get(&key) {
        Some(earlier) => assert!(earlier == told, "{wrong}: {key:?} was {earlier:?}, and is now {told:?}"),
        None => drop(known.insert(key, told.clone())),
    }
}
