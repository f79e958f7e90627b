//! A space's lease, under which all its parts call the store.

use std::cell::OnceCell;

use tidewell_model::budget::{Account, Claim, Kind};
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
    account: OnceCell<Account>,
}

impl Lease {
    pub fn new(id: SpaceId, name: Name, epoch: Epoch, cx: &Context) -> Self {
        Self { id, name, epoch, near: cx.near.clone(), account: OnceCell::new() }
    }

    /// In the node's budget.
    pub fn account(&self, cx: &Context) -> &Account {
        self.account.get_or_init(|| cx.config.budget.account(self.name.space_hash()))
    }

    pub fn claim(&self, cx: &Context, kind: Kind, class: u32) -> Claim {
        self.account(cx).claim(kind, class, &cx.bell, self.id)
    }

    pub fn call(&self, cx: &mut Context, request: Request, purpose: Purpose) {
        cx.call(self.name.clone(), request, FOREVER, (self.id, purpose));
    }

    pub fn send_errand(&self, cx: &mut Context, program: Name, work: Work) {
        cx.errands.push(Errand::new(self.id, self.name.clone(), program, work));
        cx.errands_away += 1;
    }
}
