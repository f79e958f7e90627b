//! For which tenant of each space the admin's writes and watches are meant. A user's token says that itself.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow};
use serde::Deserialize;
use tidewell_gateway::Claims;
use tidewell_model::Tenant;
use ureq::http::Method;

use super::{Client, Key, NoAnswer, Refusal, Request};

#[derive(Clone)]
pub struct Tenants {
    are_asked_for: bool,
    /// By the user, for any space.
    pub given: Option<Tenant>,
    learnt: RefCell<BTreeMap<String, Tenant>>,
}

impl Tenants {
    pub(super) fn new(token: &str) -> Self {
        Self { are_asked_for: Claims::calls_itself_admin(token), given: None, learnt: RefCell::default() }
    }

    /// Later writes are for whoever has each name by then.
    pub fn forget(&self) {
        self.learnt.take();
    }

    pub fn of(&self, request: &Request) -> Option<Tenant> {
        self.of_space(request.tenants_space()?)
    }

    pub fn of_space(&self, space: &str) -> Option<Tenant> {
        self.given.or_else(|| self.learnt.borrow().get(space).copied())
    }

    /// What a command that goes on from this one needs in order to reach no later tenant, after a space.
    pub fn option_for(&self, space: &str) -> String {
        self.of_space(space).map(|tenant| format!(" --tenant {tenant}")).unwrap_or_default()
    }
}

impl Client {
    /// Before the first attempt at the first write, so that none can be meant for one tenant and reach another.
    pub fn learn_tenant(&self, request: &Request) -> Result<()> {
        if let Some(space) = request.tenants_space()
            && self.tenants.are_asked_for
            && self.tenants.of(request).is_none()
        {
            let tenant = self.await_tenant(space).map_err(|error| unsent(error, request))?;
            self.tenants.learnt.borrow_mut().insert(space.into(), tenant);
        }
        Ok(())
    }

    /// For signing a token.
    pub fn present_tenant(&self, space: &str) -> Result<Tenant> {
        self.tenant_in(&status_of(space).impatient())
    }

    pub fn await_tenant(&self, space: &str) -> Result<Tenant> {
        self.tenant_in(&status_of(space))
    }

    fn tenant_in(&self, request: &Request) -> Result<Tenant> {
        #[derive(Deserialize)]
        struct Status {
            tenant: Tenant,
        }
        Ok(self.call(request)?.parse::<Status>()?.tenant)
    }
}

/// The question for the tenant has no key, so its failure tells nothing of an earlier write under the request's.
fn unsent(mut error: Error, request: &Request) -> Error {
    let is_repeat = request.key.as_ref().is_some_and(Key::is_known);
    if error.is::<NoAnswer>() {
        let when = if is_repeat { " this time" } else { "" };
        return anyhow!(
            "the space gave no answer, so nothing was written to it{when}: {}",
            error.root_cause()
        );
    }
    if let Some(refusal) = error.downcast_mut::<Refusal>() {
        refusal.may_have_taken_effect = is_repeat;
    }
    error
}

fn status_of(space: &str) -> Request {
    Request::new(Method::GET, format!("/v1/spaces/{space}"))
}
