//! The node as its gateway sees it.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use tidewell_gateway::{Backend, CompileError, Survey};
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::program::Code;
use tidewell_model::trace::{Detail, Step};
use tidewell_model::traffic::Topic;
use tidewell_model::{ApiError, ErrorCode, Message, Millis, Name, NodeId, Now, Proven};
use tidewell_sandbox::Sandbox;

use crate::clock::Clock;
use crate::switchboard::{Duty, Switchboard};

pub(crate) struct NodeBackend {
    pub me: NodeId,
    pub clock: Clock,
    pub switchboard: Arc<Switchboard>,
    pub sandbox: Sandbox,
}

impl NodeBackend {
    fn readiness_of_parts(&self) -> Result<(), String> {
        if self.name_of(self.me).is_none() {
            return Err(
                "this node has not joined a cluster yet; a new one needs `tidewell cluster init`".into()
            );
        }
        if self.switchboard.parts().membership.is_cut_off() {
            return Err("this node has reached no store for seconds".into());
        }
        let Duty { store, lanes, .. } = &self.switchboard.parts().duty;
        if lanes.is_stuck() {
            return Err("one of the threads that lead and run spaces is stuck".into());
        }
        store.as_ref().map_or(Ok(()), |store| store.readiness(self.clock.now().mono))
    }
}

impl Backend for NodeBackend {
    fn send(&self, to: NodeId, message: Message) {
        self.switchboard.send(to, message);
    }

    fn now(&self) -> Now {
        // Without a map the clock takes this machine for the only one, which is not known yet.
        let has_map = self.switchboard.parts().membership.has_map();
        let mut now = self.clock.now();
        if !has_map {
            (now.doubt.proven, now.is_unwitnessed) = (Proven::Neither, true);
        }
        now
    }

    fn mono(&self) -> Millis {
        self.clock.elapsed().as_millis() as Millis
    }

    fn period(&self) -> std::time::Duration {
        self.switchboard.parts().transport.period()
    }

    fn name_of(&self, node: NodeId) -> Option<Name> {
        self.switchboard.parts().membership.name_of(node)
    }

    fn version(&self) -> tidewell_model::version::Version {
        self.switchboard.parts().membership.version()
    }

    fn settings(&self) -> Arc<tidewell_model::settings::Settings> {
        self.switchboard.parts().membership.settings()
    }

    fn id_for_tokens(&self) -> Option<tidewell_model::cluster::ClusterId> {
        let id = self.switchboard.parts().membership.badge().cluster();
        id.filter(|_| self.version() >= tidewell_model::version::SIXTH)
    }

    fn url_of_other(&self, node: NodeId) -> Option<tidewell_model::Text> {
        (node != self.me).then(|| self.switchboard.parts().membership.url_of(node))?
    }

    fn ask_cluster(&self, question: Question) -> BoxFuture<'_, Result<Answer, ApiError>> {
        Box::pin(self.switchboard.parts().membership.ask(question))
    }

    fn survey(&self, topic: Topic, only: Option<NodeId>) -> BoxFuture<'_, Option<Survey>> {
        let parts = self.switchboard.parts();
        let mut nodes = parts.membership.nodes();
        nodes.retain(|&node| only.is_none_or(|it| it == node));
        Box::pin(async {
            if nodes.is_empty() { None } else { Some(parts.surveyor.survey(topic, nodes).await) }
        })
    }

    fn trace_detail(&self) -> Detail {
        self.switchboard.parts().traces.detail
    }

    fn note(&self, step: Step) {
        self.switchboard.parts().traces.note(step);
    }

    fn fetch(&self, url: http::Uri) -> BoxFuture<'_, Result<tidewell_gateway::Fetched, String>> {
        Box::pin(async { crate::fetch::json(url, self.clock).await.map_err(|error| format!("{error:#}")) })
    }

    fn readiness(&self) -> Result<(), String> {
        self.readiness_of_parts().map_err(|reason| match self.switchboard.mismatch.complaint() {
            Some(complaint) => format!("{complaint} ({reason})"),
            None => reason,
        })
    }

    fn compile(&self, source: &str) -> Result<Code, CompileError> {
        self.sandbox.compile(source).map_err(|error| {
            let (code, position) = match error.retryable {
                true => (ErrorCode::Unavailable, None),
                false => (ErrorCode::CompileError, Some((error.line, error.column))),
            };
            CompileError { error: ApiError::new(code, error.message), file: error.file, position }
        })
    }
}
