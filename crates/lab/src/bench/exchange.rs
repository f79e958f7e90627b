//! One operation, from when it is due until its fate is known.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tidewell_model::Seq;

use super::driver::Flight;
use super::stage::Passage;
use super::workload::{Chain, Kind, Op, Record, Timing};
use super::{Latency, Run, Stage};
use crate::client::{Method, Request, Response};

const WAIT: Duration = Duration::from_secs(10);
/// An accepted event that takes longer than this ends the run.
const PATIENCE: Duration = Duration::from_secs(300);
const PROBE_PATIENCE: Duration = Duration::from_secs(20);
/// A probe's pause between reads, as a share of the wait so far.
const PROBE_PAUSE: f64 = 0.1;
/// A node that has sent a call twice may pass on the refusal of one, while the other takes effect.
const BEFORE_ANY_RESEND: Duration = Duration::from_millis(700);
const NODES_TRIED: usize = 16;

enum FirstAttempt {
    Answered(Response),
    Overloaded,
    Failed,
}

impl Run {
    /// If the operation is probed, it stands for that many events with effects.
    pub(super) async fn perform(&self, flight: &Flight, op: Op, due: Instant, stands_for: u64) -> Result<()> {
        flight.started(&op, due);
        let (request, sent) = (self.request(&op), Instant::now());
        let (response, repeated) = match self.attempt(&request).await {
            FirstAttempt::Answered(response) => (response, false),
            FirstAttempt::Overloaded => {
                flight.refused(op, due);
                if sent.elapsed() >= BEFORE_ANY_RESEND {
                    flight.tally.lock().in_doubt.push(op);
                } else if !flight.plan.gives_up {
                    flight.tally.lock().refused.push(op);
                }
                return Ok(());
            }
            FirstAttempt::Failed => {
                flight.missed(&op, due);
                (self.sender.send_retrying(&request).await?, true)
            }
        };
        let record = self.conclude(&op, &request, response).await?;
        flight.answered(&op, due, repeated);
        self.audience
            .get()
            .filter(|_| flight.is_measured(due))
            .inspect(|audience| audience.note(&record, due));

        if op.probed && !repeated {
            flight.tally.lock().probed += stands_for;
            let wait = self.probe(&op, due).await?;
            flight.probed(&op, due, wait, stands_for);
        }
        Ok(())
    }

    /// A refusal does not say whether the operation took effect, so it is repeated under its key.
    pub(super) async fn resolve(&self, op: &Op) -> Result<()> {
        let request = self.request(op);
        self.conclude(op, &request, self.sender.send_retrying(&request).await?).await.map(drop)
    }

    fn request(&self, op: &Op) -> Request {
        let key = self.workload.key(op, self.tag, self.start_unix_ms + u64::from(op.due_ms));
        let request = self.workload.request(op).key(key);
        if op.kind == Kind::Event { request.wait(WAIT) } else { request }
    }

    /// Like any client, it passes over nodes that cannot be reached.
    async fn attempt(&self, request: &Request) -> FirstAttempt {
        for node in (0..self.sender.node_count().min(NODES_TRIED)).map(self.sender.itinerary(request)) {
            match self.sender.send(node, request).await {
                Ok(response) if response.status == 429 => return FirstAttempt::Overloaded,
                Ok(response) if !response.is_retryable() => return FirstAttempt::Answered(response),
                Err(error) if !error.may_have_been_sent => {}
                _ => break,
            }
        }
        FirstAttempt::Failed
    }

    /// Waits for the commit if `response` is only an acceptance, and records the answer.
    async fn conclude(&self, op: &Op, request: &Request, mut response: Response) -> Result<Record> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Answer {
            seq: Seq,
            commit_seq: Option<Seq>,
            result: Option<Returned>,
        }
        #[derive(Deserialize)]
        struct Returned {
            count: u32,
            digest: u32,
            #[serde(default)]
            timing: Timing,
        }
        let began = Instant::now();
        while response.status == 202 {
            ensure!(began.elapsed() < PATIENCE, "{request} is still pending: {response}");
            response = self.sender.send_retrying(request).await?;
        }
        ensure!(
            response.status == 200,
            "{request}: {} {}",
            response.status,
            String::from_utf8_lossy(&response.body)
        );
        let record = match (op.kind, response.json().with_context(|| request.to_string())?) {
            (Kind::Write, Answer { seq, .. }) => {
                Record { op: *op, seq, commit_seq: seq, result: Chain::default(), timing: Timing::default() }
            }
            (Kind::Event, Answer { seq, commit_seq: Some(commit_seq), result: Some(result) }) => {
                let Returned { count, digest, timing } = result;
                Record { op: *op, seq, commit_seq, result: Chain { count, digest }, timing }
            }
            _ => bail!("{request}: no result or commitSeq in {response}"),
        };
        self.records[op.space as usize].lock().push(record);
        Ok(record)
    }

    /// Reads an effect's receipt until it exists. The wait is too long, if anything: never too short.
    async fn probe(&self, op: &Op, due: Instant) -> Result<Option<Duration>> {
        let (space, id) = self.workload.receipt(op).context("an event with effects has no receipt")?;
        let request = Request::doc(Method::GET, &self.space_name(space), &id);
        while due.elapsed() < PROBE_PATIENCE {
            match self.attempt(&request).await {
                FirstAttempt::Answered(response) if response.status != 404 => {
                    return response
                        .success()
                        .with_context(|| request.to_string())
                        .map(|_| Some(due.elapsed()));
                }
                _ => tokio::time::sleep(due.elapsed().mul_f64(PROBE_PAUSE)).await,
            }
        }
        Ok(None)
    }
}

impl Flight {
    fn is_measured(&self, due: Instant) -> bool {
        due >= self.window_start
    }

    fn started(&self, op: &Op, due: Instant) {
        let mut tally = self.tally.lock();
        tally.unanswered += u64::from(op.kind == Kind::Event);
        if self.is_measured(due) {
            tally.stage.most_unanswered = tally.stage.most_unanswered.max(tally.unanswered);
            tally.stage.lag.record(due.elapsed());
        }
    }

    pub(super) fn missed(&self, op: &Op, due: Instant) {
        let mut tally = self.tally.lock();
        tally.second.misses += u64::from(op.kind == Kind::Event);
        if self.is_measured(due) {
            latency_of(&mut tally.stage, op).misses += 1;
            tally.stage.effect.misses += u64::from(op.probed);
        }
    }

    fn refused(&self, op: Op, due: Instant) {
        self.missed(&op, due);
        let mut tally = self.tally.lock();
        tally.unanswered -= u64::from(op.kind == Kind::Event);
        tally.stage.refused += u64::from(op.kind == Kind::Event && self.is_measured(due));
        self.trace(&mut tally.stage, &op, due, None);
    }

    fn trace(&self, stage: &mut Stage, op: &Op, due: Instant, wait: Option<Duration>) {
        if self.plan.traced && op.kind == Kind::Event && self.is_measured(due) {
            stage.passages.push(Passage { space: op.space, due, wait });
        }
    }

    fn answered(&self, op: &Op, due: Instant, repeated: bool) {
        let wait = due.elapsed();
        let tally = &mut *self.tally.lock();
        self.trace(&mut tally.stage, op, due, Some(wait));
        if op.kind == Kind::Event {
            tally.unanswered -= 1;
            tally.second.record(wait);
            tally.last_answer = tally.last_answer.max(Some(due + wait));
        }
        if self.is_measured(due) {
            if repeated { &mut tally.stage.repeated } else { latency_of(&mut tally.stage, op) }.record(wait);
        }
    }

    fn probed(&self, op: &Op, due: Instant, wait: Option<Duration>, stands_for: u64) {
        let mut tally = self.tally.lock();
        tally.probed -= stands_for;
        if self.plan.traced && self.is_measured(due) {
            tally.stage.effect_passages.push(Passage { space: op.space, due, wait });
        }
        match wait {
            _ if !self.is_measured(due) => {}
            Some(wait) => tally.stage.effect.record(wait),
            None => tally.stage.effect.misses += 1,
        }
    }
}

fn latency_of<'a>(stage: &'a mut Stage, op: &Op) -> &'a mut Latency {
    match op.kind {
        Kind::Event => &mut stage.commit,
        Kind::Write => &mut stage.write,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use http_body_util::{BodyExt, Full};
    use hyper::body::{Bytes, Incoming};
    use hyper::server::conn::http1;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use parking_lot::Mutex;
    use tokio::net::TcpListener;

    use super::*;
    use crate::bench::Plan;
    use crate::bench::workload::{Cold, Shape};
    use crate::client::Client;

    /// Answers each key's first request with `status`, and its later ones as done.
    async fn refuse_once(listener: TcpListener, status: u16) {
        let keys = Arc::new(Mutex::new(HashSet::new()));
        while let Ok((stream, _)) = listener.accept().await {
            let keys = keys.clone();
            let answer = move |request: hyper::Request<Incoming>| {
                let is_first = keys.lock().insert(request.headers()["idempotency-key"].clone());
                async move {
                    drop(request.into_body().collect().await);
                    let done = Bytes::from(r#"{"seq":1,"commitSeq":2,"result":{"count":1,"digest":1}}"#);
                    hyper::Response::builder()
                        .status(if is_first { status } else { 200 })
                        .body(Full::new(done))
                }
            };
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service_fn(answer)));
        }
    }

    #[tokio::test]
    async fn what_is_due_beyond_the_bound_is_a_miss_and_is_never_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&[format!("http://{}", listener.local_addr().unwrap())], "token").unwrap();
        let run = Run::new(Arc::new(Cold::new(&Shape::scaled(0.001))), client, 1);
        let duration = Duration::from_millis(250);
        let plan = Plan { rate: 80.0, duration, even: true, most_under_way: Some(5), ..Plan::default() };
        // The node answers only once the pacer has let go of the draw.
        let serve = async {
            while run.draw.try_lock().is_none_or(|draw| draw.clock < duration) {
                tokio::time::sleep(duration / 10).await;
            }
            tokio::spawn(refuse_once(listener, 200));
        };
        let stage = tokio::join!(run.stage(plan), serve).0.unwrap();
        assert_eq!((stage.commit.misses, run.records[0].lock().len()), (15, 5));
    }

    #[tokio::test]
    async fn a_refusal_is_a_miss_and_is_resolved_under_its_key() {
        for (status, repeated_at_once) in [(429, 0), (503, 20)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client =
                Client::new(&[format!("http://{}", listener.local_addr().unwrap())], "token").unwrap();
            tokio::spawn(refuse_once(listener, status));
            let run = Run::new(Arc::new(Cold::new(&Shape::scaled(0.001))), client, 1);
            let plan =
                Plan { rate: 80.0, duration: Duration::from_millis(250), even: true, ..Plan::default() };
            let stage = run.stage(plan).await.unwrap();
            assert_eq!((stage.commit.misses, stage.commit.count()), (20, 20));
            assert_eq!((stage.repeated.count(), run.records[0].lock().len()), (repeated_at_once, 20));
        }
    }
}
