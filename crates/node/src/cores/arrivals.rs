//! A round's posts, gathered by space. Spaces keep the order of their first calls.

use std::collections::VecDeque;

use tidewell_model::request::Request;
use tidewell_model::{HashMap, Message, Name, NodeId, SpaceHash};

/// It keeps room for this many between rounds.
const USUAL_CALLS: usize = 256;

type Call = (NodeId, Message);

#[derive(Default)]
pub(super) struct Arrivals {
    /// Each with the place of its space's next.
    calls: Vec<(Option<Call>, Option<usize>)>,
    firsts: VecDeque<(Name, usize)>,
    lasts: HashMap<SpaceHash, usize>,
}

impl Arrivals {
    /// Gives back any other message, unless it would overtake one of its space.
    pub fn offer(&mut self, from: NodeId, message: Message) -> Option<Message> {
        let Message::Call { space, request, .. } = &message else { return Some(message) };
        let (hash, place) = (space.space_hash(), self.calls.len());
        if !matches!(request, Request::Post { .. }) && !self.lasts.contains_key(&hash) {
            return Some(message);
        }
        match self.lasts.insert(hash, place) {
            Some(last) => self.calls[last].1 = Some(place),
            None => self.firsts.push_back((space.clone(), place)),
        }
        self.calls.push((Some((from, message)), None));
        None
    }

    /// Passes on the calls of the next space, if one is left.
    pub fn take_space(&mut self, mut receive: impl FnMut(NodeId, Message)) -> Option<Name> {
        let Some((space, first)) = self.firsts.pop_front() else {
            self.calls.clear();
            self.calls.shrink_to(USUAL_CALLS);
            self.lasts.clear();
            self.lasts.shrink_to(USUAL_CALLS);
            return None;
        };
        let mut next = Some(first);
        while let Some(place) = next {
            let (call, later) = std::mem::take(&mut self.calls[place]);
            call.into_iter().for_each(|(from, message)| receive(from, message));
            next = later;
        }
        Some(space)
    }
}
