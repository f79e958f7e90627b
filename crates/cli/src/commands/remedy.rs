//! What `cluster recover`, `resume` and `give-up` share: a dry run, and then an order that holds only for what that found.

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use ureq::http::Method;

use crate::client::{Client, Reply, Request, is_refusal};

/// Stores that are just starting change what a dry run finds.
const MOST_PLANS: usize = 8;

#[derive(Deserialize)]
pub(super) struct Survey {
    pub groups: Vec<Stranded>,
    /// Giving up fences none.
    #[serde(default)]
    pub fenced: Vec<String>,
    /// From version 7.
    revision: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Stranded {
    pub group: String,
    pub survivors: Vec<String>,
    pub silent: Vec<String>,
}

pub(super) struct Remedy {
    pub path: &'static str,
    /// Of the dry run.
    pub body: Value,
    /// The field that makes it an order.
    pub consent: &'static str,
}

impl Remedy {
    /// A copy of the order that is held back until a later outage does nothing there.
    pub fn ask(&self, client: &Client, acts: bool) -> Result<Reply> {
        let post = |body: &Value| {
            client.call(&Request::new(Method::POST, self.path).body(body.to_string()).repeatable())
        };
        let mut plans = 0;
        loop {
            let plan = post(&self.body)?;
            if !acts {
                return Ok(plan);
            }
            let mut order = self.body.clone();
            order[self.consent] = true.into();
            if let Some(revision) = plan.parse::<Survey>()?.revision {
                order["revision"] = revision.into();
            }
            plans += 1;
            match post(&order) {
                Err(error) if is_refusal(&error, "outdated") && plans < MOST_PLANS => {}
                reply => return reply,
            }
        }
    }
}
