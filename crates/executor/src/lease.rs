//! A space's lease, under which all its parts call the store.

use tidewell_model::caller::FOREVER;
use tidewell_model::near::Near;
use tidewell_model::request::Request;
use tidewell_model::{Epoch, Name};

use crate::context::{Context, Purpose};
use crate::errands::{Errand, Work};
use crate::ids::SpaceId;

pub struct Lease {
    pub id: SpaceId,
    pub name: Name,
    pub epoch: Epoch,
    pub near: Near,
}

impl Lease {
    pub fn call(&self, cx: &mut Context, request: Request, purpose: Purpose) {
        cx.call(self.name.clone(), request, FOREVER, (self.id, purpose));
    }

    pub fn send_errand(&self, cx: &mut Context, program: Name, work: Work) {
        cx.errands.push(Errand::new(self.id, self.name.clone(), program, work));
        cx.errands_away += 1;
    }
}
