//! `tidewell issuers`.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use ureq::http::Method;

use super::connection::Connection;
use super::pages::{self, cell};
use crate::client::{Client, Request, encode, fresh_key};
use crate::output;

const PATH: &str = "/v1/issuers";

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell issuers add https://login.example.com --audience app \\
           --space 't-{org_id}' --can 'query,post:issues/,read:inbox/{sub}/' --claims role")]
pub struct Issuers {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take a provider's tokens for one audience, or change what they allow
    Add(Add),
    /// Show the providers, and their keys
    List,
    /// Refuse a provider's tokens from now on
    Remove {
        /// The provider's URL
        issuer: String,
        /// Only those for this audience
        #[arg(long)]
        audience: Option<String>,
    },
}

#[derive(clap::Args)]
#[command(after_help = "In --space, --user and --can, {NAME} stands for the token's claim of that name.
--tenant is the tenant of tokens that lack the claim tidewell_tenant, and 0 by default.")]
struct Add {
    /// The provider's URL, which its tokens have as `iss`
    issuer: String,
    /// Your application's name at the provider, which its tokens have as `aud`
    #[arg(long)]
    audience: String,
    /// The space that a token is for, as in shop or 't-{org_id}'
    #[arg(long, short)]
    space: String,
    /// The user's name
    #[arg(long, default_value = "{sub}")]
    user: String,
    /// Rights, separated by commas, as in 'query,read:inbox/{sub}/'
    #[arg(long, required = true, value_delimiter = ',')]
    can: Vec<String>,
    /// The claims that handlers and queries see, separated by commas
    #[arg(long, value_delimiter = ',')]
    claims: Vec<String>,
}

impl Issuers {
    pub fn run(self) -> Result<()> {
        let (client, as_json) = (self.connection.open()?, self.connection.json);
        let (request, done) = match self.action.unwrap_or(Action::List) {
            Action::List => return list(&client, as_json),
            Action::Add(Add { issuer, audience, space, user, can, claims }) => {
                let body = json!({
                    "url": issuer, "audience": audience, "space": space, "user": user, "can": can, "claims": claims,
                    "tenant": client.tenants.given,
                });
                let done = format!("The cluster takes tokens of {issuer} for the audience {audience}");
                (Request::new(Method::PUT, PATH).body(serde_json::to_vec(&body)?), done)
            }
            Action::Remove { issuer, audience } => {
                check_known(&client, &issuer, audience.as_deref())?;
                let only = encode(audience.as_deref().unwrap_or_default());
                let path = format!("{PATH}?url={}&audience={only}", encode(&issuer));
                (Request::new(Method::DELETE, path), format!("Removed {issuer}"))
            }
        };
        let reply = client.call(&request.key(fresh_key()))?;
        output::line(if as_json { reply.text } else { done })
    }
}

/// A slip in the URL must not look like a removal.
fn check_known(client: &Client, issuer: &str, audience: Option<&str>) -> Result<()> {
    let all: Value = client.call(&Request::new(Method::GET, PATH))?.parse()?;
    let is_it = |it: &Value| {
        it["url"] == tidewell_gateway::canonical_issuer(issuer)
            && audience.is_none_or(|only| it["audience"] == only)
    };
    let is_known = all["issuers"].as_array().is_some_and(|all| all.iter().any(is_it));
    ensure!(is_known, "the cluster has no such issuer and audience: see `tidewell issuers list`");
    Ok(())
}

fn list(client: &Client, as_json: bool) -> Result<()> {
    let joined = |list: &Value| Vec::from_iter(list.as_array().into_iter().flatten().map(cell)).join(",");
    let headings = ["URL", "AUDIENCE", "SPACE", "USER", "CAN", "CLAIMS", "KEYS", "TROUBLE"];
    pages::print(client, (&format!("{PATH}?"), "issuers"), as_json, headings, |it| {
        let [url, audience, space, user, trouble] =
            ["url", "audience", "space", "user", "trouble"].map(|field| cell(&it[field]));
        let keys = it["keys"].as_array().map_or(0, Vec::len).to_string();
        [url, audience, space, user, joined(&it["can"]), joined(&it["claims"]), keys, trouble]
    })
}
