//! Holds what can start an event from outside, until other machines have confirmed the time.
//!
//! Later events of the same chain need not wait: their times are no earlier than its start.

use std::collections::VecDeque;

use tidewell_model::request::Request;
use tidewell_model::{ApiError, ErrorCode, Message, NodeId};
use tidewell_replica::disk::DiskSnapshot;

use super::inbox::Input;
use crate::cores::delegation::Item;
use crate::cores::lane::LaneInput;
use crate::mailbox::Mailbox;
use crate::switchboard::Mail;

/// In the order of their arrival.
#[derive(Default)]
pub(super) struct Gate(VecDeque<Waiting>);

struct Waiting {
    poll: u64,
    bytes: usize,
    held: Vec<LaneInput<DiskSnapshot>>,
}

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

/// Only clients' posts and writes come without bound, and they may be repeated.
fn refusal<S>(input: &LaneInput<S>) -> Option<(NodeId, Message)> {
    let LaneInput::Message(from, Message::Call { id, request, .. }) = input else { return None };
    matches!(request.unguarded(), Request::Post { .. } | Request::Commit(_)).then(|| {
        let message = "too many posts and writes are waiting for other clocks to confirm the time";
        let error = ApiError::new(ErrorCode::Overloaded, message);
        (*from, Message::Reply { id: *id, result: Err(error.into()) })
    })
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

impl Gate {
    /// Opens the batch, and moves what need not wait into `inputs`. The rest keeps its room in the inbox.
    /// Returns the refusals of what has none, since a full inbox would reset links.
    pub fn admit(
        &mut self,
        inbox: &Mailbox<Input>,
        batch: &mut Vec<Input>,
        inputs: &mut Vec<LaneInput<DiskSnapshot>>,
        poll: impl FnOnce() -> u64,
    ) -> Vec<(NodeId, Message)> {
        let (mut held, mut bytes, mut refusals) = (Vec::new(), 0, Vec::new());
        for input in batch.drain(..) {
            let size = if let Input::Mail(_, Mail::Sealed(sealed)) = &input { sealed.body.len() } else { 0 };
            let Some(mut input) = input.open() else { continue };
            if !takes_the_time(&input) {
                take_answers(&mut input, &mut held);
                inputs.push(input);
            } else if !inbox.can_hold(bytes)
                && let Some(refusal) = refusal(&input)
            {
                refusals.push(refusal);
            } else {
                bytes += size;
                held.push(input);
            }
        }
        if !held.is_empty() {
            bytes += size_of_val(&held[..]);
            inbox.hold(bytes);
            self.0.push_back(Waiting { poll: poll(), bytes, held });
        }
        refusals
    }

    /// Adds the inputs that have waited enough. The time must be read afterwards.
    pub fn release(
        &mut self,
        inbox: &Mailbox<Input>,
        inputs: &mut Vec<LaneInput<DiskSnapshot>>,
        has_closed: impl Fn(u64) -> bool,
    ) {
        while let Some(Waiting { bytes, held, .. }) = self.0.pop_front_if(|it| has_closed(it.poll)) {
            inbox.release(bytes);
            inputs.extend(held);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::message::CallId;
    use tidewell_model::{Json, Name, wire};

    use super::*;
    use crate::mailbox::Urgency;

    #[test]
    fn calls_that_wait_take_half_of_the_inbox_and_further_ones_are_refused() {
        let (name, payload) = (Name::new("a").unwrap(), Json::from_compact("1".repeat(1 << 20)));
        let (program, stream) = (name.clone(), name.clone());
        let request = Request::Post { program, stream, payload, user: "u".into(), key: None, wait: 0 };
        let (id, mut frame) = (CallId { boot: 1, lane: 0, number: 1 }, Vec::new());
        wire::encode(&Message::Call { id, space: name, request, issued: None }, &mut frame);
        let frame = bytes::Bytes::from(frame);
        let (inbox, mut gate, mut batch, mut inputs) = (Mailbox::default(), Gate::default(), vec![], vec![]);
        for poll in 1..3 {
            let refusals = (0..200).flat_map(|_| {
                let mail =
                    wire::split(frame.clone()).map(|it| Input::Mail(NodeId(1), Mail::Sealed(it.unwrap())));
                assert!(inbox.offer(mail, frame.len(), Urgency::Now));
                inbox.take(&mut batch, std::time::Duration::ZERO);
                gate.admit(&inbox, &mut batch, &mut inputs, || poll)
            });
            assert_eq!((refusals.count(), inputs.len()), (136, 0));
            gate.release(&inbox, &mut inputs, |_| true);
            assert_eq!(std::mem::take(&mut inputs).len(), 64);
        }
    }
}
