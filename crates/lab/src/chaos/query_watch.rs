//! The client's side of the protocol for watching a query. No other part of a trial knows it.

use anyhow::{Result, ensure};
use serde_json::json;
use tidewell_model::{Seq, Text};

use super::query_calls::report_in;
use crate::check::query::{QUERY, Question, Report};
use crate::client::{Client, Socket};

pub struct QueryWatch(Socket);

pub enum News {
    Changed(Seq, Report),
    /// The last result also holds at this seq.
    Unchanged(Seq),
    /// An error that is not retryable, or a message that makes no sense.
    Surprise {
        code: Text,
        answer: String,
    },
}

impl QueryWatch {
    /// At the client's next node.
    pub async fn begin(client: &Client, space: &str, question: &Question) -> Result<Self> {
        let mut socket = client.connect(client.next_node()).await?;
        let watch =
            json!({ "space": space, "program": question.program, "query": QUERY, "args": question.probes });
        socket.send(json!({ "id": 1, "watch": watch })).await?;
        Ok(Self(socket))
    }

    /// Asks for news at this committed seq or a later one.
    pub async fn reach(&mut self, seq: Seq) -> Result<()> {
        self.0.send(json!({ "id": 1, "reach": seq })).await
    }

    /// Fails if the watch has ended in a way that faults explain. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<News> {
        let message = self.0.receive().await?;
        let error = &message.body["error"];
        ensure!(error["retryable"] != true, "the watch has ended: {error}");
        let news = match (message.status, message.reset, &message.docs[..]) {
            (None, false, []) => Some(News::Unchanged(message.seq)),
            (None, true, [doc]) => {
                report_in(&doc.value, doc.error.as_ref()).map(|report| News::Changed(message.seq, report))
            }
            _ => None,
        };
        let code = error["code"].as_str().unwrap_or_default();
        Ok(news.unwrap_or_else(|| News::Surprise { code: code.into(), answer: format!("{message:?}") }))
    }
}
