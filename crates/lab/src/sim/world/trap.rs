//! Waits for a node to reach a delicate moment, so that a fault can strike exactly then.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::Message;
use tidewell_model::feed::FeedItem;
use tidewell_model::mark::Mark;
use tidewell_model::request::{Request, Response};

#[derive(Clone, Copy, Debug)]
pub enum Moment {
    SentWave,
    SentEffects,
    SentFate,
    /// An executor has been fed an event whose acceptance has yet to commit.
    SentEvent,
    /// A post, commit or delivery has been acknowledged.
    Acknowledged,
    /// Entries, votes or chunks have gone to one copy, and perhaps not yet to the next.
    SentToCopy,
    /// Any of the marks whose text hashes to a multiple of four with this seed.
    Marks(u64),
    /// The mark with this text.
    Mark(&'static str),
}

#[derive(Debug)]
pub struct Trap {
    moment: Moment,
    /// How many such moments are let pass first.
    spared: u32,
}

impl Trap {
    pub fn draw(rng: &mut impl Rng) -> Self {
        use Moment::*;
        let marks = Marks(rng.random());
        let moments =
            [SentWave, SentEffects, SentFate, SentEvent, Acknowledged, SentToCopy, marks, marks, marks];
        let moment = *moments.choose(rng).expect("there are moments");
        Self { moment, spared: rng.random_range(0..if matches!(moment, SentToCopy) { 50 } else { 4 }) }
    }

    pub fn at_mark(text: &'static str) -> Self {
        Self { moment: Moment::Mark(text), spared: 0 }
    }

    pub fn springs_on_message(&mut self, message: &Message) -> bool {
        let fits = match (self.moment, message) {
            (Moment::SentWave, Message::Call { request, .. }) => matches!(request, Request::Wave(_)),
            (Moment::SentEffects, Message::Call { request, .. }) => {
                matches!(request, Request::Deliver(_))
            }
            (Moment::SentFate, Message::Feed(feed)) => {
                feed.items.iter().any(|item| matches!(item, FeedItem::Wave(_)))
            }
            (Moment::SentEvent, Message::Feed(feed)) => {
                feed.items.iter().any(|item| matches!(item, FeedItem::Event(_)))
            }
            (Moment::Acknowledged, Message::Reply { result, .. }) => {
                matches!(result, Ok(Response::Event(_) | Response::Committed(_) | Response::Delivered { .. }))
            }
            (Moment::SentToCopy, Message::Replica(_)) => true,
            _ => false,
        };
        fits && self.spare_or_spring()
    }

    pub fn springs_on_mark(&mut self, mark: &Mark) -> bool {
        let hash = |seed| xxhash_rust::xxh3::xxh3_64_with_seed(mark.text.as_bytes(), seed);
        let fits = match self.moment {
            Moment::Marks(seed) => hash(seed).is_multiple_of(4),
            Moment::Mark(text) => text == mark.text,
            _ => false,
        };
        fits && self.spare_or_spring()
    }

    fn spare_or_spring(&mut self) -> bool {
        self.spared.checked_sub(1).inspect(|&left| self.spared = left).is_none()
    }
}
