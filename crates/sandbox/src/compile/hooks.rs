//! Checks what a program declares under `hooks`.

use tidewell_model::hook::Hook;
use tidewell_model::ids::excerpt;
use tidewell_model::limits::PROGRAM_HOOKS;
use tidewell_model::{Name, Text};

use super::CompileError;

/// Each entry is a stream, a scheme and a secret.
pub(super) fn checked(entries: Vec<[Text; 3]>, streams: &[Name]) -> Result<Vec<Hook>, CompileError> {
    if entries.len() > PROGRAM_HOOKS {
        return Err(CompileError::new(format!("a program has at most {PROGRAM_HOOKS} hooks")));
    }
    let checked = |[name, scheme, secret]: [Text; 3]| {
        let refusal = |why: &str| CompileError::new(format!("in the hook {:?}: {why}", excerpt(&name)));
        if !name.starts_with('_') {
            return Err(refusal(
                "its name must start with '_', or clients could post to it without a signature",
            ));
        }
        let stream = streams.iter().find(|stream| stream.as_str() == name).cloned();
        let stream = stream.ok_or_else(|| refusal("\"on\" has no handler of that name"))?;
        let scheme = scheme.parse().map_err(|why: String| refusal(&why))?;
        // It is not quoted, since it may be a value.
        let secret = Name::new(&secret).ok().filter(|name| !name.starts_with("whsec_")).ok_or_else(|| {
            refusal("`secret` must be a name, as given to `tidewell secrets set`, and not a secret's value")
        })?;
        Ok(Hook { stream, scheme, secret })
    };
    entries.into_iter().map(checked).collect()
}
