//! `tidewell hook`, and the signed deliveries that it shares with `tidewell/test`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::hook::{Headers, Hook};
use tidewell_model::request::Secret;
use tidewell_model::{Name, UnixMs};
use ureq::http::{HeaderName, HeaderValue, Method};

use super::connection::Connection;
use super::post::address;
use crate::client::{Client, Refusal, Reply, Request, fresh_key};
use crate::{input, output, signing};

#[derive(clap::Args)]
#[command(
    after_help = "Example: tidewell hook demo/ci/_pushed @push.json --file key.txt -H 'x-github-event: push'"
)]
pub struct Options {
    /// SPACE/PROGRAM/STREAM, or PROGRAM/STREAM with --space
    address: String,
    /// Text, @FILE, or - for standard input
    body: String,
    /// The space, if the address names none
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    space: Option<Name>,
    /// The file that holds the value of the hook's secret, or - for standard input
    #[arg(long, default_value = "-")]
    file: PathBuf,
    /// The `webhook-id`, for the scheme `standard` [default: a fresh one]
    #[arg(long)]
    id: Option<String>,
    /// A further header. `content-type` is `application/json` by default
    #[arg(long, short = 'H', value_name = "NAME: VALUE", value_parser = header)]
    header: Vec<(String, String)>,
    #[command(flatten)]
    connection: Connection,
}

fn header(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once(':').context("a colon must follow the name")?;
    Ok((name.trim().into(), value.trim().into()))
}

impl Options {
    pub fn run(self) -> Result<()> {
        let address = address(&self.address, self.space.as_ref())?;
        ensure!(
            self.body != "-" || self.file != Path::new("-"),
            "the body comes from standard input, so give the secret with --file"
        );
        let (body, headers) = (input::argument(&self.body)?, self.header.into_iter().collect());
        let secret = input::text(&self.file)?;
        let reply = Sample { address, body, id: self.id, headers }.deliver(
            &self.connection.open()?,
            |_| Ok(secret),
            signing::this_second()? * 1_000,
        )?;
        output::line(match reply.event {
            Some(id) if self.connection.json => json!({ "id": id }).to_string(),
            Some(id) => format!("Accepted as {id}"),
            None => reply.text,
        })
    }
}

/// A delivery that has yet to be signed.
#[derive(Deserialize)]
pub struct Sample {
    address: [Name; 3],
    body: String,
    id: Option<String>,
    headers: Headers,
}

impl Sample {
    /// Signs it as the hook's provider would. `value_of` gives a secret by its name.
    pub fn deliver(
        self,
        client: &Client,
        value_of: impl FnOnce(&Name) -> Result<String>,
        now: UnixMs,
    ) -> Result<Reply> {
        let Hook { scheme, secret: name, .. } = self.hook(client)?;
        let Self { address: [space, program, stream], body, id, headers: given } = self;
        // As the cluster stores it.
        let secret = Secret(value_of(&name)?.trim_ascii().into());
        let signature = scheme
            .sign(&secret, &id.unwrap_or_else(|| fresh_key().to_string()), now, body.as_bytes())
            .map_err(|fault| anyhow!("the secret {name:?} {fault}"))?;
        let path = format!("/v1/spaces/{space}/hooks/{program}/{stream}");
        let mut request = Request::new(Method::POST, path).body(body).repeatable();
        let own = signature.into_iter().chain([("content-type", "application/json".into())]);
        for (name, value) in own.map(|(name, value)| (name.into(), value)).chain(given) {
            let parsed = HeaderName::try_from(&name).ok().zip(HeaderValue::try_from(value).ok());
            let (name, value) = parsed.with_context(|| format!("the header {name:?} is not valid"))?;
            request.headers.insert(name, value);
        }
        client.call(&request).or_else(|error| match error.downcast_ref() {
            Some(Refusal { code, .. }) if code == "unauthorized" => {
                bail!(
                    "the signature was refused: the space's secret {name:?} has another value, or is not set"
                )
            }
            Some(Refusal { code, message, .. }) if code == "unauthorized" => bail!("{message}"),
            _ => Err(error),
        })
    }

    fn hook(&self, client: &Client) -> Result<Hook> {
        #[derive(Deserialize)]
        struct Program {
            #[serde(default)]
            hooks: Vec<Hook>,
        }
        let [space, program, stream] = &self.address;
        let request = Request::new(Method::GET, format!("/v1/spaces/{space}/programs/{program}"));
        let Program { hooks } = client.call(&request)?.parse()?;
        let hook = hooks.into_iter().find(|hook| hook.stream == *stream);
        hook.with_context(|| format!("the program {program:?} has no hook {stream:?}"))
    }
}
