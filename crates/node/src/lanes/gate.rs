//! Holds the calls that will be stamped with the time, until other machines have confirmed it.

use std::collections::VecDeque;

use tidewell_model::Message;
use tidewell_model::request::Request;

use crate::cores::lane::LaneInput;
use crate::switchboard::Switchboard;

/// In the order of their arrival, each batch with the poll that it waits for.
pub(super) struct Gate<S>(pub VecDeque<(u64, Vec<LaneInput<S>>)>);

fn takes_the_time<S>(input: &LaneInput<S>) -> bool {
    use Request::{Commit, Delete, Deliver, ForceRetry, Post, RetryFailure};
    let LaneInput::Message(_, Message::Call { request, .. }) = input else { return false };
    matches!(
        request.unguarded(),
        Post { .. } | Commit(_) | Deliver { .. } | RetryFailure(_) | ForceRetry(_) | Delete { .. }
    )
}

impl<S> Gate<S> {
    /// Takes the inputs that must wait, and adds those that have waited enough. The time must be read afterwards.
    pub fn pass(&mut self, switchboard: &Switchboard, inputs: &mut Vec<LaneInput<S>>) {
        let keeper = &switchboard.parts().timekeeper;
        let calls = Vec::from_iter(inputs.extract_if(.., |input| takes_the_time(input)));
        if !calls.is_empty() {
            self.0.push_back((keeper.poll(switchboard), calls));
        }
        while let Some((_, calls)) = self.0.pop_front_if(|(poll, _)| keeper.has_closed(*poll)) {
            inputs.extend(calls);
        }
    }
}
