//! A round's calls that bring events, gathered into *visits*: all the posts to one space, or one call with effects.
//! Visits keep the order of their first calls.

use std::collections::VecDeque;

use tidewell_model::outbox::Parcel;
use tidewell_model::prefetch::prefetch;
use tidewell_model::request::Request;
use tidewell_model::{HashMap, Message, Name, NodeId, SpaceHash, trail};

/// It keeps room for this many between rounds.
const USUAL_CALLS: usize = 256;
/// The other targets of a call's effects run after all visits.
const VISITED_TARGETS: usize = 6;
/// The trails of so many visits are on their way, the present one's included, and those of so many events of each.
const VISITS_EXPECTED: usize = 3;
const EVENTS_EXPECTED: usize = 6;
const EXPECTED_BYTES: usize = 512;

type Call = (NodeId, Message);

#[derive(Default)]
pub(super) struct Arrivals {
    /// Each with the place of its visit's next.
    calls: Vec<(Option<Call>, Option<usize>)>,
    firsts: VecDeque<usize>,
    /// How many of those have been expected.
    expected: usize,
    /// Where each space has its last post, or call behind one, and its last effect, until that is taken.
    last_posts: HashMap<SpaceHash, usize>,
    last_effects: HashMap<SpaceHash, usize>,
}

fn visited_targets(request: &Request) -> impl Iterator<Item = &Name> {
    let deliveries = if let Request::Deliver(all) = request { &all[..] } else { &[] };
    deliveries.iter().take(VISITED_TARGETS).map(|delivery| &delivery.target)
}

/// The space and program of a post, or of the first effect for each target.
fn addresses(call: &Message) -> impl Iterator<Item = (&Name, &Name)> {
    let (post, deliveries) = match call {
        Message::Call { space, request: Request::Post { program, .. }, .. } => {
            (Some((space, program)), &[][..])
        }
        Message::Call { request: Request::Deliver(all), .. } => (None, &all[..]),
        _ => (None, &[][..]),
    };
    post.into_iter().chain(deliveries.iter().filter_map(|it| match &it.rows.first()?.parcel {
        Parcel::Reply { program, .. } => Some((&it.target, program)),
        parcel => Some((&it.target, &parcel.letter()?.1.program)),
    }))
}

impl Arrivals {
    /// Gives back any other message, unless it would overtake a post to its space.
    pub fn offer(&mut self, from: NodeId, message: Message) -> Option<Message> {
        let Message::Call { space, request, .. } = &message else { return Some(message) };
        let (hash, place) = (space.space_hash(), self.calls.len());
        if let Request::Deliver(_) = request {
            self.last_effects.extend(visited_targets(request).map(|target| (target.space_hash(), place)));
            self.firsts.push_back(place);
        } else if matches!(request, Request::Post { .. }) || self.last_posts.contains_key(&hash) {
            match self.last_posts.insert(hash, place) {
                Some(last) => self.calls[last].1 = Some(place),
                None => self.firsts.push_back(place),
            }
        } else {
            return Some(message);
        }
        self.calls.push((Some((from, message)), None));
        None
    }

    /// Passes on the calls of the next visit, if one is left, and adds the spaces to `complete` that no later one is for.
    pub fn take_visit(&mut self, complete: &mut Vec<Name>, mut receive: impl FnMut(NodeId, Message)) -> bool {
        while let Some(&first) = self.firsts.get(self.expected).filter(|_| self.expected < VISITS_EXPECTED) {
            self.expect(first);
            self.expected += 1;
        }
        let Some(first) = self.firsts.pop_front() else {
            self.calls.clear();
            self.calls.shrink_to(USUAL_CALLS);
            self.last_posts.shrink_to(USUAL_CALLS);
            self.last_effects.shrink_to(USUAL_CALLS);
            return false;
        };
        self.expected -= 1;
        if let Some((space, program)) = self.calls_of(first).flat_map(addresses).next() {
            trail::follow(space);
            trail::follow_program(program);
        }
        let mut next = Some(first);
        while let Some(place) = next {
            let (call, later) = std::mem::take(&mut self.calls[place]);
            let (from, message) = call.expect("a call is in one visit");
            if let Message::Call { space, request, .. } = &message {
                for space in [space].into_iter().chain(visited_targets(request)) {
                    complete.extend(self.completes(space.space_hash(), place).then(|| space.clone()));
                }
            }
            receive(from, message);
            next = later;
        }
        true
    }

    /// Whether the call that is taken from this place was the space's last.
    fn completes(&mut self, space: SpaceHash, place: usize) -> bool {
        let take =
            |lasts: &mut HashMap<_, _>| lasts.get(&space) == Some(&place) && lasts.remove(&space).is_some();
        (take(&mut self.last_posts) || take(&mut self.last_effects))
            && !(self.last_posts.contains_key(&space) || self.last_effects.contains_key(&space))
    }

    /// Those of the visit that begins at this place.
    fn calls_of(&self, first: usize) -> impl Iterator<Item = &Message> {
        let places = std::iter::successors(Some(first), |&place| self.calls[place].1);
        places.filter_map(|place| Some(&self.calls[place].0.as_ref()?.1))
    }

    /// Fetches the visit's trails, and the payloads that another thread has written.
    fn expect(&self, first: usize) {
        for call in self.calls_of(first).take(EVENTS_EXPECTED) {
            addresses(call).take(EVENTS_EXPECTED).for_each(|(space, program)| trail::expect(space, program));
            if let Message::Call { request: Request::Post { payload, .. }, .. } = call {
                prefetch(&payload.as_bytes()[..payload.byte_len().min(EXPECTED_BYTES)]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Json;
    use tidewell_model::message::CallId;
    use tidewell_model::outbox::Delivery;

    use super::*;

    /// `a` is a post to that space, `?a` another call, and `>ab` has effects for both. Gives each visit's calls and complete spaces.
    fn visits(arrivals: &mut Arrivals, calls: &str) -> Vec<String> {
        let name = |letter: char| Name::new(&letter.to_string()).unwrap();
        for (number, call) in (0..).zip(calls.split_whitespace()) {
            let spaces = Vec::from_iter(call.chars().filter(char::is_ascii_alphabetic).map(name));
            let delivery =
                |target| Delivery { source: name('s'), target, after: Default::default(), rows: Vec::new() };
            let request = match &call[..1] {
                "?" => Request::Status,
                ">" => Request::Deliver(Vec::from_iter(spaces.iter().cloned().map(delivery)).into()),
                _ => {
                    let (user, key, wait, cause) = Default::default();
                    Request::Post {
                        program: name('p'),
                        stream: name('s'),
                        payload: Json::NULL,
                        user,
                        key,
                        wait,
                        cause,
                    }
                }
            };
            let id = CallId { boot: 1, lane: 0, number };
            arrivals.offer(NodeId(1), Message::Call { id, space: spaces[0].clone(), request, issued: None });
        }
        Vec::from_iter(std::iter::from_fn(|| {
            let (mut complete, mut numbers) = (Vec::new(), String::new());
            let is_left = arrivals.take_visit(&mut complete, |_, call| {
                let Message::Call { id, .. } = call else { unreachable!() };
                numbers += &id.number.to_string();
            });
            is_left.then(|| numbers + &complete.concat())
        }))
    }

    #[test]
    fn effects_keep_their_order_and_a_space_runs_once_after_all_that_is_for_it() {
        let arrivals = &mut Arrivals::default();
        assert_eq!(visits(arrivals, "a >ba ?c >cb ?a c a >d"), ["046", "1a", "3b", "5c", "7d"]);
        assert_eq!(visits(arrivals, "?a b >c a"), ["1b", "2c", "3a"]);
    }
}
