//! A space whose programs, all of `ledger.ts`, note down what they see.

use anyhow::Result;
use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Carrier, Client, EventReply, EventState, Request, SpaceStatus};

pub struct Ledger {
    pub client: Client,
    pub space: String,
}

impl Ledger {
    /// Installs the programs `main`, `other` and `copy`.
    pub async fn install(client: &Client, space: &str) -> Result<Self> {
        let body = json!({ "source": include_str!("ledger.ts"), "acceptFrom": ["*"] });
        for program in ["main", "other", "copy"] {
            client.deploy(space, program, &body).await?;
        }
        Ok(Self { client: client.over(Carrier::Both), space: space.into() })
    }

    pub async fn write(&self, docs: Value) -> Result<()> {
        self.client.commit(&self.space, &json!({ "set": docs }), &new_key()).await.map(drop)
    }

    /// Returns the event's id once it is accepted.
    pub async fn post(&self, program: &str, stream: &str, payload: Value) -> Result<String> {
        let event = Request::event(&self.space, program, stream).json(&payload).key(new_key());
        Ok(self.client.post(&event).await?.id)
    }

    pub async fn look(&self, program: &str, id: &str) -> Result<String> {
        self.post(program, "look", id.into()).await
    }

    pub async fn event(&self, id: &str) -> Result<EventReply> {
        Ok(self.client.event(&self.space, id).await?.expect("an accepted event is known"))
    }

    pub async fn outcome(&self, id: &str) -> Result<EventReply> {
        until("an event's outcome", async || Ok(self.event(id).await?.status != EventState::Accepted))
            .await?;
        self.event(id).await
    }

    pub async fn status(&self) -> Result<SpaceStatus> {
        self.client.status(&self.space).await
    }

    /// What a program has noted, once the space has no work left.
    pub async fn log(&self, program: &str) -> Result<Value> {
        let is_drained = |status: SpaceStatus| status.pending_events + status.pending_effects == 0;
        until("the space to drain", async || self.status().await.map(is_drained)).await?;
        self.client.get(&self.space, &format!("log/{program}")).await
    }
}

fn new_key() -> String {
    format!("key-{}", rand::random::<u64>())
}
