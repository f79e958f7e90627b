//! Keeping the calls of a name's tenants apart. Each call names its tenant, so no clock takes part.

use tidewell_model::message::Issued;
use tidewell_model::{ErrorCode, Tenant, UnixMs};

use crate::format::rows::EARLY_TOKENS;
use crate::format::{Header, Reader};
use crate::problem::{Problem, Result};

/// All that has to be checked for a name that has never been deleted.
pub fn check_tenant(issued: Issued, present: Tenant) -> Result<()> {
    let (code, what, named, how) = match issued {
        Issued::Token(named, _) if named != present => {
            (ErrorCode::Unauthorized, "token", named, "sign tokens with the claim `tidewell_tenant")
        }
        Issued::For(named) if named != present => {
            (ErrorCode::WrongTenant, "request", named, "send the header `Tidewell-Tenant")
        }
        _ => return Ok(()),
    };
    let message = format!(
        "the space has the tenant {present}, but the {what} is for the tenant {named}; each deletion gives the name a \
         new tenant, and if the present one is meant, {how}: {present}`"
    );
    Err(Problem::refused(code, message))
}

pub fn check_issued(issued: Issued, header: &Header, stored: Reader<'_>) -> Result<()> {
    check_tenant(issued, header.tenant())?;
    let Some(last) = header.deletion else { return Ok(()) };
    let was_shown_before = |at: UnixMs| {
        Ok::<_, Problem>(stored.get(&EARLY_TOKENS, &(at / 1_000))?.is_some_and(|seq| seq < last.seq))
    };
    let message = match issued {
        Issued::AtSeq(seq) if seq < last.seq => "the space has been deleted since",
        Issued::Token(0, at) if at < last.tokens_from || was_shown_before(at)? => {
            "the token may be from before the space was deleted: its `iat` is missing, older, not in seconds, \
                 or from a clock that was ahead"
        }
        _ => return Ok(()),
    };
    Err(Problem::refused(ErrorCode::Unauthorized, message))
}
