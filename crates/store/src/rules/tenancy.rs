//! Keeping the calls of a name's tenants apart. Each call names its tenant, so no clock takes part, unless
//! two tenants may have had one number.

use tidewell_model::era::Era;
use tidewell_model::message::Issued;
use tidewell_model::{ErrorCode, Millis, Now, Tenant, UnixMs};

use super::Edit;
use crate::format::rows::EARLY_TOKENS;
use crate::format::{Deletion, Header, Reader};
use crate::part;
use crate::problem::{Problem, Result};

/// A signer may be this far ahead just after a deletion...
const LEEWAY: Millis = 1_000;
/// ...and by one more of these parts of the time since.
const LEEWAY_PARTS: Millis = 100;

const NEEDS_OWN_KEY: &str = "the cluster was restored from a backup that lacked this space, so the token may be a former \
                             tenant's; sign tokens with the cluster's own key, which `tidewell token --signing-key \
                             --cluster ID` prints";

/// A time of signing so far ahead that the token must be refused, and barred.
pub struct TooEarly(UnixMs);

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
         new tenant, as does giving up its shard, and if the present one is meant, {how}: {present}`"
    );
    Err(Problem::refused(code, message))
}

/// The tenants of a name that was last deleted in format 2 or 3 all have the number 0, so only the time of signing
/// tells their tokens apart. The same goes for a name that was vacant in the backup which its cluster was restored from.
pub fn check_issued(
    issued: Issued,
    header: &Header,
    era: Era,
    restored_at: UnixMs,
    stored: Reader<'_>,
    now: Now,
) -> Result<Option<TooEarly>> {
    check_tenant(issued, header.tenant(era))?;
    let (Issued::Token(_, at), deletion) = (issued, header.cold.life.deletion) else { return Ok(None) };
    let unwritten = if header.seq == 0 { restored_at } else { 0 };
    match deletion.map_or(unwritten, |last| last.tokens_from) {
        _ if at == Issued::WITH_OWN_KEY => return Ok(None),
        Issued::WITH_OWN_KEY => return Err(Problem::refused(ErrorCode::Unauthorized, NEEDS_OWN_KEY)),
        tokens_from if at < tokens_from => return Err(may_be_former()),
        _ => {}
    }
    let Some(last) = deletion.filter(|last| last.tenant == 0 && last.seq > 0) else { return Ok(None) };
    let shown_at = stored.get(&EARLY_TOKENS, &(at / 1_000))?;
    if shown_at.is_some_and(|seq| seq < last.seq) {
        return Err(may_be_former());
    }
    let leeway = LEEWAY + now.wall.saturating_sub(last.tokens_from) / LEEWAY_PARTS;
    match shown_at.is_none() && at > now.wall + leeway {
        true if now.doubt.is_wide() => Err(Problem::time_in_doubt()),
        is_too_early => Ok(is_too_early.then_some(TooEarly(at))),
    }
}

pub fn may_be_former() -> Problem {
    let message = "the token may be from before the space was deleted, or the cluster restored without it: its `iat` \
                   is missing, older, not in seconds, or from a clock that was ahead";
    Problem::refused(ErrorCode::Unauthorized, message)
}

impl<P> Edit<'_, P> {
    pub fn tenant(&self) -> Tenant {
        self.header.tenant(self.setting.era)
    }
}

impl Edit<'_, part::Life> {
    /// Before a first write. In a shard that was given up or restored, any name counts as deleted.
    pub(super) fn keep_first_tenant(&mut self) {
        let (tenant, tokens_from) = (self.tenant(), self.setting.restored_at);
        if self.header.seq == 0 && (tenant > 0 || tokens_from > 0) && self.header.cold.life.deletion.is_none()
        {
            *self.header.deletion_mut() = Some(Deletion { tenant, tokens_from, ..Deletion::UNKNOWN });
            if self.setting.given_up_at > 0 {
                let time = self.setting.given_up_at;
                self.inbox().set_vacated_at(time);
            }
        }
    }

    /// Once its time has come, it would look like a token from after the deletion.
    pub fn bar_token(&mut self, TooEarly(at): TooEarly) {
        self.put(&EARLY_TOKENS, &(at / 1_000), &0);
    }
}
