//! Requests in bulk.

use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_model::{Seq, Text};

use super::clients::{Clients, Effort, says_full};
use crate::check::history::{Accepted, Entry, Outcome};
use crate::check::script::Script;
use crate::client::{Method, Request, Response};

/// Until an upgrade is finalized, a node refuses such requests or does not know them.
fn is_too_early(response: &Response) -> bool {
    let text = String::from_utf8_lossy(&response.body);
    ["to be finalized", "the API has no path", "takes only DELETE"].iter().any(|it| text.contains(it))
}

fn accepted(response: &Response, count: usize) -> Option<Vec<Accepted>> {
    #[derive(Deserialize)]
    struct Body {
        events: Vec<Event>,
    }
    #[derive(Deserialize)]
    struct Event {
        id: Text,
        seq: Seq,
    }
    let Body { events } = response.json().ok().filter(|it: &Body| it.events.len() == count)?;
    Some(
        events.into_iter().map(|Event { id, seq }| Accepted { id, seq, outcome: Outcome::Pending }).collect(),
    )
}

impl Clients {
    /// The first `keyed` scripts have keys of their own, and the request has one unless they all do. True if it was answered.
    pub async fn post_all(
        &self,
        space: &str,
        posts: &[(Text, Script)],
        keyed: usize,
        effort: Effort,
    ) -> bool {
        let event = |(index, (program, script)): (usize, &(Text, Script))| {
            let key = (index < keyed).then(|| self.keys.of(script.tag));
            json!({ "program": program, "stream": "run", "payload": script, "key": key })
        };
        let mut request = Request::in_space(Method::POST, space, "events")
            .json(&json!({ "events": Vec::from_iter(posts.iter().enumerate().map(event)) }));
        if keyed < posts.len() {
            request = self.keyed(request, self.new_tag(), effort);
        }
        let entry = |(program, script): &(Text, Script), answer| Entry::Post {
            program: program.clone(),
            script: script.clone(),
            answer,
        };
        let sent = posts
            .iter()
            .map(|post| self.recorder.begin(space, || entry(post, None)))
            .min()
            .unwrap_or_default();
        let response = self.exchange(&request, effort).await.filter(|it| !is_too_early(it));
        if effort == Effort::Once && says_full(&response) {
            posts
                .iter()
                .for_each(|(_, script)| self.recorder.record(space, sent, Entry::Refused(script.tag)));
        }
        let answers = self.understand((space, sent, &request), response, |it| accepted(it, posts.len()));
        for (index, post) in posts.iter().enumerate() {
            self.recorder.record(space, sent, entry(post, answers.as_ref().map(|all| all[index].clone())));
        }
        self.recorder.record(space, sent, Entry::Batch(posts.iter().map(|(_, script)| script.tag).collect()));
        answers.is_some()
    }

    /// One step of retrying all failures whose handlers have thrown.
    pub(super) async fn retry_thrown(&self, space: &str) {
        let request = Request::in_space(Method::POST, space, "failures/retry?code=handler_threw");
        let sent = self.recorder.begin(space, || Entry::ThrownRetried);
        let response = self.exchange(&request, Effort::Once).await.filter(|it| !is_too_early(it));
        self.understand((space, sent, &request), response, |it| it.json::<Value>().ok()?["done"].as_u64());
        self.recorder.record(space, sent, Entry::ThrownRetried);
    }
}
