//! What has come for watches and waits for their thread.

use std::task::Waker;

use tidewell_model::NodeId;
use tidewell_model::message::CallId;
use tidewell_model::request::Response;
use tidewell_model::subscription::Results;
use tidewell_model::watch::{Continuation, Push};

/// Beyond this, news is dropped, as the network might have dropped it. Its watches then start over.
const MAX_BYTES: usize = 32 << 20;
const NEWS_BYTES: usize = 256;

pub enum News {
    Push(NodeId, Push),
    Continuation(NodeId, Continuation),
    Results(Results),
    /// An answer that says how much has been pushed, and so must not overtake that.
    Tally(CallId, Box<Response>),
    Unreachable(NodeId),
}

impl News {
    fn bytes(&self) -> usize {
        match self {
            Self::Push(_, push) => {
                let values = push.docs.iter().filter_map(|(_, doc)| doc.as_ref()?.value.as_ref().ok());
                (1 + push.docs.len()) * NEWS_BYTES + values.map(|value| value.byte_len()).sum::<usize>()
            }
            Self::Results(results) => NEWS_BYTES + results.bytes as usize,
            Self::Continuation(..) | Self::Tally(..) | Self::Unreachable(_) => NEWS_BYTES,
        }
    }
}

#[derive(Default)]
pub struct Inbox {
    news: Vec<News>,
    bytes: usize,
    pub waker: Option<Waker>,
}

impl Inbox {
    /// Gives whom to wake.
    pub fn add(&mut self, news: News) -> Option<Waker> {
        if self.bytes < MAX_BYTES {
            self.bytes += news.bytes();
            self.news.push(news);
        }
        self.waker.take()
    }

    pub fn take(&mut self, waker: &Waker) -> Vec<News> {
        (self.bytes, self.waker) = (0, Some(waker.clone()));
        std::mem::take(&mut self.news)
    }
}
