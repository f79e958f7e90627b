//! `tidewell deploy`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewell_model::{Json, Name, limits};
use ureq::http::Method;

use crate::client::{InSpace, Refusal};
use crate::{input, output};

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell deploy --space demo counter.ts --config '{\"doc\": \"count\"}'")]
pub struct Deploy {
    /// The program's source
    file: PathBuf,
    /// The program's name [default: the file's, without its extension]
    #[arg(long, visible_alias = "name")]
    program: Option<Name>,
    /// Its config: JSON, @FILE or - [default: what it has now]
    #[arg(long, value_name = "JSON")]
    config: Option<String>,
    /// Other spaces whose effects it takes: SPACE, SPACE/PROGRAM or *, separated by commas; '' for none
    /// [default: what it has now]
    #[arg(long, value_name = "SENDERS")]
    accept_from: Option<String>,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Body<'a> {
    source: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    config: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    accept_from: Option<Vec<&'a str>>,
}

#[derive(Deserialize)]
struct Deployed {
    code: String,
}

impl Deploy {
    pub fn run(self) -> Result<()> {
        let body = Json::of(&self.body()?).into_bytes();
        let program = self.program_name()?;
        let request = self.place.request(Method::PUT, format!("programs/{program}")).body(body);
        let reply = self.place.connection.open()?.call(&request).map_err(|error| self.locate(error))?;
        if self.place.connection.json {
            return output::line(reply.text);
        }
        let Deployed { code } = reply.parse()?;
        output::line(format!("Deployed {}/{program} with code {code:.12}", self.place.space))
    }

    fn body(&self) -> Result<Body<'_>> {
        let config =
            self.config.as_deref().map(|text| input::json(text, "the config", limits::PAYLOAD_BYTES));
        let senders = self.accept_from.as_deref().map(|text| text.split(',').map(str::trim));
        Ok(Body {
            source: input::text(&self.file)?,
            config: config.transpose()?,
            accept_from: senders.map(|senders| senders.filter(|sender| !sender.is_empty()).collect()),
        })
    }

    fn program_name(&self) -> Result<Name> {
        let stem = self.file.file_stem().unwrap_or_default().to_string_lossy();
        self.program.clone().map_or_else(|| Name::new(&stem), Ok).context("name the program with --program")
    }

    /// Points at the source in the form that editors follow.
    fn locate(&self, error: anyhow::Error) -> anyhow::Error {
        match error.downcast_ref() {
            Some(&Refusal { line: Some(line), column: Some(column), .. }) => {
                error.context(format!("{}:{line}:{column}", self.file.display()))
            }
            _ => error,
        }
    }
}
