//! `tidewell test-engine`, which `tidewell/test` starts and talks to in lines of JSON. It ends with its input.

mod programs;

use std::io::stdin;
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_gateway::Claims;
use tidewell_model::{Millis, Name, Tenant, UnixMs};
use tidewell_node::TestEngine;
use ureq::http::Method;

use self::programs::{Programs, Setup};
use crate::client::{Client, Request};
use crate::commands::hook::Sample;
use crate::{output, signing};

const START_POLL: Duration = Duration::from_millis(2);
const TOKEN_LIFE: Duration = Duration::from_secs(365 * 24 * 3_600);

#[derive(clap::Args)]
pub struct Options {
    /// The fake time at the start, in milliseconds since 1970
    #[arg(long)]
    now: UnixMs,
    /// The port on loopback that answers programs' requests
    #[arg(long)]
    request_port: u16,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Order {
    Start(Setup),
    Open { space: Name, opened_for: Option<Tenant> },
    Sign { space: Name, tenant: Tenant, user: String, can: Value, claims: Option<Value> },
    Advance { ms: Millis, timeout_ms: Millis },
    Deliver(Sample),
    Interrupt,
}

struct Session {
    engine: TestEngine,
    token: String,
    programs: OnceLock<Programs>,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let admin = Claims::admin(signing::expiry(TOKEN_LIFE)?);
        let engine = TestEngine::new(self.now, self.request_port)?;
        // The bundler's files then go with the engine's.
        _ = tempfile::env::override_temp_dir(engine.folder());
        let session = &Session { token: engine.token_key().sign(&admin), engine, programs: OnceLock::new() };
        let (end, ended) = mpsc::channel();
        thread::scope(|scope| {
            let end = &end;
            scope.spawn(move || end.send(session.engine.run()));
            scope.spawn(move || {
                let result = session.take_orders(scope);
                session.engine.await_store();
                end.send(result)
            });
            let result = ended.recv().expect("a sender is left");
            session.engine.exit(result.inspect_err(|error| eprintln!("error: {error:#}")).is_err().into())
        })
    }
}

impl Session {
    /// Each gets a thread, since an advance may wait for a request whose answer waits for another order.
    fn take_orders<'a>(&'a self, scope: &'a thread::Scope<'a, '_>) -> Result<()> {
        _ = output::line(json!({ "folder": self.engine.folder().to_string_lossy() }));
        for line in stdin().lines().map_while(Result::ok) {
            let (id, order): (u64, Order) = serde_json::from_str(&line)
                .context("the npm package and the binary may be of different versions")?;
            scope.spawn(move || {
                output::line(match self.carry_out(order) {
                    Ok(result) => json!({ "id": id, "result": result }),
                    Err(error) => json!({ "id": id, "error": format!("{error:#}") }),
                })
            });
        }
        Ok(())
    }

    fn carry_out(&self, order: Order) -> Result<Value> {
        let Self { engine, token, programs } = self;
        let client = || Client::new(vec![engine.url()], token);
        match order {
            Order::Start(setup) => {
                let client = client()?;
                self.repeat(&client, &Request::new(Method::POST, "/v1/cluster/init"));
                self.repeat(&client, &Request::new(Method::GET, "/v1/spaces"));
                _ = programs.set(Programs::deploy(&client, setup)?);
                let key = engine.token_key();
                return Ok(json!({ "url": engine.url(), "token": token, "signingKey": key.reveal() }));
            }
            Order::Advance { ms, timeout_ms } => {
                return Ok(json!(engine.time().advance(ms, Duration::from_millis(timeout_ms))));
            }
            Order::Sign { space, tenant, user, can, claims: shown } => {
                let claims =
                    Claims::user(space, &user, serde_json::from_value(can)?, signing::expiry(TOKEN_LIFE)?);
                let claims = claims.map_err(anyhow::Error::msg)?.issued_at(signing::this_second()?);
                let shown = shown.as_ref().map(serde_json::value::to_raw_value).transpose()?;
                let claims = claims.showing(shown).map_err(anyhow::Error::msg)?;
                return Ok(engine.token_key().sign(&claims.for_tenant(tenant)).into());
            }
            Order::Open { space, opened_for } => {
                let client = client()?;
                let tenant = client.await_tenant(&space)?;
                if opened_for != Some(tenant) {
                    programs.get().context("it has not started")?.open(&client, &space, tenant)?;
                }
                return Ok(tenant.into());
            }
            Order::Deliver(sample) => {
                let programs = programs.get().context("it has not started")?;
                return Ok(sample
                    .deliver(&client()?, |name| programs.secret(name), engine.time().wall())?
                    .event
                    .into());
            }
            Order::Interrupt => engine.time().interrupt(),
        }
        Ok(Value::Null)
    }

    /// Until the node has got far enough to answer it. One that fails to start ends the process.
    fn repeat(&self, client: &Client, request: &Request) {
        while !client.attempt(&self.engine.url(), request).is_ok_and(|reply| reply.status < 500) {
            thread::sleep(START_POLL);
        }
    }
}
