//! For which tenant of each space the admin's writes and watches are meant. A user's token says that itself.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use serde::Deserialize;
use tidewell_gateway::Claims;
use tidewell_model::Tenant;
use ureq::http::Method;

use super::{Client, NoAnswer, Request};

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
        let space = request.tenants_space()?;
        self.given.or_else(|| self.learnt.borrow().get(space).copied())
    }
}

impl Client {
    /// Before the first attempt at the first write, so that none can be meant for one tenant and reach another.
    pub(super) fn learn_tenant(&self, request: &Request) -> Result<()> {
        if let Some(space) = request.tenants_space()
            && self.tenants.are_asked_for
            && self.tenants.of(request).is_none()
        {
            let tenant = self.await_tenant(space).map_err(|error| match error.is::<NoAnswer>() {
                true => {
                    anyhow!("the space gave no answer, so nothing was written to it: {}", error.root_cause())
                }
                false => error,
            })?;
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

fn status_of(space: &str) -> Request {
    Request::new(Method::GET, format!("/v1/spaces/{space}"))
}
