//! What a job that answers a read is for.

use tidewell_model::DocId;
use tidewell_model::load::Versioned;
use tidewell_model::message::CallId;
use tidewell_model::request::{Docs, QueryCall};
use tidewell_model::request::{Refusal, Selection};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{Millis, NodeId, Seq};

use crate::context::Context;
use crate::ids::TopicId;

pub enum Asker {
    Client(NodeId, CallId),
    Topic(Watch),
}

pub struct Watch {
    pub topic: TopicId,
    pub began_at: Millis,
    pub steps: u32,
    pub is_favoured: bool,
    /// Otherwise it only confirms its topic's last result.
    pub has_run: bool,
}

pub struct Query {
    pub asker: Asker,
    pub min_seq: Seq,
    pub selection: Selection,
    /// When the asker gives up.
    pub deadline: Millis,
}

impl Query {
    pub fn turn_away(&self, cx: &mut Context, refusal: Refusal) {
        if let Asker::Client(node, call) = self.asker {
            cx.reply(node, call, Err(refusal));
        }
    }

    pub fn program(&self) -> Option<&tidewell_model::Name> {
        self.call().map(|call| &call.program)
    }

    pub fn call(&self) -> Option<&QueryCall> {
        if let Selection::Query(call) = &self.selection { Some(call) } else { None }
    }

    pub fn watch(&self) -> Option<&Watch> {
        if let Asker::Topic(watch) = &self.asker { Some(watch) } else { None }
    }
}

pub fn docs_of(call: &QueryCall, seq: Seq, outcome: Option<DerivedValue>) -> Docs {
    let id = DocId::new(&[&call.program, "/", &call.name].concat()).expect("two names make an id");
    Docs { seq, docs: vec![(id, outcome.map(|value| Versioned { version: seq, value }))], more: false }
}
