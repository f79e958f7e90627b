//! `tidewell restore --space`: ordinary writes that make a space in use what it was in a backup.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::backup::{RestoreStep, StoredRow};
use tidewell_model::{DocId, Json, Name, limits};
use tidewell_store::{Contents, SavedProgram};
use ureq::http::Method;

use super::take_steps;
use crate::client::{Client, fresh_key};
use crate::commands::connection::InSpace;
use crate::commands::docs::each_page;
use crate::output;

pub fn restore(place: &InSpace, rows: Vec<StoredRow>) -> Result<()> {
    let Contents { documents, programs, secrets, pending } = Contents::of(rows)?;
    let (client, space) = (place.connection.open()?, &place.space);
    let counts = (documents.len(), programs.len(), secrets.len());
    // First, since the cluster may lack their key.
    take_steps(&client, 0, vec![(space.clone(), RestoreStep::ReplaceSecrets(secrets))])?;
    (replace_documents(&client, place, documents).and_then(|()| replace_programs(&client, place, &programs)))
        .context("the space is restored only in part; it is safe to run this again")?;
    let (documents, programs, secrets) = counts;
    if place.connection.json {
        return output::line(
            json!({ "documents": documents, "programs": programs, "secrets": secrets, "notRun": pending }),
        );
    }
    output::line(format!(
        "Restored {documents} documents, {programs} programs and {secrets} secrets into {space}"
    ))?;
    pending.iter().try_for_each(|work| output::line(format!("Not run: {}", output::one_line(work))))
}

/// Writes only what differs, so that one commit holds it as a rule.
fn replace_documents(client: &Client, place: &InSpace, documents: BTreeMap<DocId, Json>) -> Result<()> {
    #[derive(Serialize)]
    struct Commit {
        set: BTreeMap<DocId, Json>,
        delete: Vec<DocId>,
        triggers: &'static str,
    }
    let mut changes: BTreeMap<_, _> = documents.into_iter().map(|(id, value)| (id, Some(value))).collect();
    each_page(place, "", None, usize::MAX, None, |page| {
        for doc in &page.docs {
            let (id, now) = (DocId::new(&doc.id)?, doc.value.as_ref().map(|value| value.get().as_bytes()));
            if changes
                .entry(id.clone())
                .or_default()
                .as_ref()
                .is_some_and(|saved| Some(saved.as_bytes()) == now)
            {
                changes.remove(&id);
            }
        }
        Ok(())
    })?;
    let mut changes = changes.into_iter().peekable();
    while changes.peek().is_some() {
        let (mut commit, mut bytes) =
            (Commit { set: BTreeMap::new(), delete: Vec::new(), triggers: "skip" }, 0);
        // The last document may be large.
        while bytes < limits::COMMIT_BYTES / 2
            && commit.set.len() + commit.delete.len() < limits::COMMIT_DOCS
            && let Some((id, value)) = changes.next()
        {
            bytes += Json::of(&id).byte_len() + value.as_ref().map_or(0, Json::byte_len);
            match value {
                Some(value) => drop(commit.set.insert(id, value)),
                None => commit.delete.push(id),
            }
        }
        client.call(
            &place.request(Method::POST, "commit").body(Json::of(&commit).as_bytes()).key(fresh_key()),
        )?;
    }
    Ok(())
}

fn replace_programs(client: &Client, place: &InSpace, saved: &BTreeMap<Name, SavedProgram>) -> Result<()> {
    #[derive(Deserialize)]
    struct Page {
        programs: Vec<Listed>,
        next: Option<String>,
    }
    #[derive(Deserialize)]
    struct Listed {
        name: Name,
    }
    let request =
        |method, name: &Name| place.request(method, format_args!("programs/{name}")).key(fresh_key());
    let mut next = Some("programs".to_owned());
    while let Some(path) = next {
        let page: Page = client.call(&place.request(Method::GET, path))?.parse()?;
        for Listed { name } in page.programs.iter().filter(|listed| !saved.contains_key(&listed.name)) {
            client.call(&request(Method::DELETE, name))?;
        }
        next = page.next.map(|last| format!("programs?after={last}"));
    }
    saved.iter().try_for_each(|(name, program)| {
        client.call(&request(Method::PUT, name).body(Json::of(program).as_bytes())).map(drop)
    })
}
