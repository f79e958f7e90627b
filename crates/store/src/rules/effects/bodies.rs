//! A request's row moves each time that it is put off. So at its first move a large body gets a row of its own, which stays
//! where it is, and leaves an empty body in the request.

use bytes::Bytes;
use tidewell_model::Seq;
use tidewell_model::version::SEVENTH;

use crate::format::rows::{PendingRequest, REQUEST_BODIES};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// A smaller one moves along.
const LARGE_BYTES: usize = 1 << 10;

impl Edit<'_, part::Requests> {
    /// The request as its next row is to have it.
    pub(super) fn without_large_body(
        &mut self,
        seq: Seq,
        pending: &PendingRequest,
    ) -> Result<PendingRequest> {
        let mut pending = pending.clone();
        let body = pending.request.body.as_mut().filter(|body| body.len() > LARGE_BYTES);
        if let Some(body) = body.filter(|_| self.setting.version >= SEVENTH).map(std::mem::take)
            && self.get(&REQUEST_BODIES, &seq)?.is_none()
        {
            self.put(&REQUEST_BODIES, &seq, &body);
        }
        Ok(pending)
    }

    pub(super) fn with_body(&mut self, seq: Seq, mut pending: PendingRequest) -> Result<PendingRequest> {
        if pending.request.body.as_ref().is_some_and(Bytes::is_empty) {
            pending.request.body = Some(self.get(&REQUEST_BODIES, &seq)?.unwrap_or_default());
        }
        Ok(pending)
    }

    /// `pending` is `None` if it cannot be read.
    pub(super) fn delete_body(&mut self, seq: Seq, pending: Option<&PendingRequest>) {
        let may_be_apart = |body: &Bytes| !(1..=LARGE_BYTES).contains(&body.len());
        if pending.is_none_or(|it| it.request.body.as_ref().is_some_and(may_be_apart)) {
            self.delete(&REQUEST_BODIES, &seq);
        }
    }
}
