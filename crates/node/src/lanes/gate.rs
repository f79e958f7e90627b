//! Holds what can start an event from outside, until other machines have confirmed the time.
//!
//! Later events of the same chain need not wait: their times are no earlier than its start.

use std::collections::VecDeque;

use tidewell_model::Message;
use tidewell_model::request::Request;

use crate::cores::delegation::Item;
use crate::cores::lane::LaneInput;
use crate::switchboard::Switchboard;

/// In the order of their arrival, each batch with the poll that it waits for.
pub(super) struct Gate<S>(pub VecDeque<(u64, Vec<LaneInput<S>>)>);

fn takes_the_time<S>(input: &LaneInput<S>) -> bool {
    let LaneInput::Message(_, Message::Call { request, .. }) = input else { return false };
    matches!(
        request.unguarded(),
        Request::Post { .. }
            | Request::Commit(_)
            | Request::Deliver { .. }
            | Request::Deploy { .. }
            | Request::Upgrade { .. }
            | Request::RemoveProgram(_)
            | Request::RetryFailure(_)
            | Request::ForceRetry(_)
            | Request::CancelRequest(_)
            | Request::Delete { .. }
    )
}

/// Takes the answers to programs' requests out of the news, whose other items must not wait.
fn take_answers<S>(input: &mut LaneInput<S>, held: &mut Vec<LaneInput<S>>) {
    let LaneInput::News(news) = input else { return };
    for item in news.items.extract_if(.., |item| matches!(item, Item::Http(_))) {
        if let Item::Http(done) = item {
            held.push(LaneInput::Http(done));
        }
    }
}

impl<S> Gate<S> {
    /// Takes the inputs that must wait, and adds those that have waited enough. The time must be read afterwards.
    pub fn pass(&mut self, switchboard: &Switchboard, inputs: &mut Vec<LaneInput<S>>) {
        let keeper = &switchboard.parts().timekeeper;
        let mut held = Vec::from_iter(inputs.extract_if(.., |input| takes_the_time(input)));
        inputs.iter_mut().for_each(|input| take_answers(input, &mut held));
        if !held.is_empty() {
            self.0.push_back((keeper.poll(switchboard), held));
        }
        while let Some((_, held)) = self.0.pop_front_if(|(poll, _)| keeper.has_closed(*poll)) {
            inputs.extend(held);
        }
    }
}
