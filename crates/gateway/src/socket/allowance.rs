//! What one WebSocket holds for its requests and its small messages, of which it may have thousands.
//!
//! The first bytes are free, since the bound on connections covers them. The rest is charged to the space, apart from
//! large bodies, so that small requests go on while large ones are refused.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::charged::with_charge;
use tidewell_model::{ApiError, ErrorCode, Tenant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::http::{BodyMemory, Charge, FREE_BYTES};

const ALLOWANCE_BYTES: usize = 32 * 1024;
/// No longer than a refusal. The charge for a request covers such a body.
const TINY_BYTES: usize = 512;
/// An answer's place in line and its charge.
const ANSWER_BYTES: usize = 192;
/// A client must still hear that its space has no room.
const UNPAID_REFUSALS: usize = 96;

#[derive(Clone)]
pub struct SocketCredit<'a> {
    memory: &'a BodyMemory,
    free: Arc<Semaphore>,
    /// Each refusal for which there was no room has a weak reference.
    debts: Arc<()>,
    /// That of the connection's token.
    pub tenant: Option<Tenant>,
}

pub enum Paid {
    Free(OwnedSemaphorePermit),
    BySpace(Charge),
}

impl<'a> SocketCredit<'a> {
    pub fn new(memory: &'a BodyMemory) -> Self {
        Self { memory, free: Arc::new(Semaphore::new(ALLOWANCE_BYTES)), tenant: None, debts: Arc::default() }
    }

    pub fn pay(&self, space: &str, bytes: usize) -> Result<Paid, ApiError> {
        Ok(match self.free.clone().try_acquire_many_owned(bytes as u32) {
            Ok(permit) => Paid::Free(permit),
            Err(_) => Paid::BySpace(self.memory.account(space).of(self.tenant).charge_small(bytes)?),
        })
    }

    /// For an answer that no request has paid for.
    pub fn hold_refusal(&self, space: &str, text: &[u8]) -> Bytes {
        let paid = self.pay(space, ANSWER_BYTES + text.len()).map_err(|_| Arc::downgrade(&self.debts));
        with_charge(text.to_vec(), paid)
    }

    pub fn check_debts(&self) -> Result<(), ApiError> {
        match Arc::weak_count(&self.debts) > UNPAID_REFUSALS {
            true => {
                Err(ApiError::new(ErrorCode::Overloaded, "the node is carrying too many untaken refusals"))
            }
            false => Ok(()),
        }
    }

    /// A tiny answer keeps a part of its request's charge until the client takes it.
    pub fn pass_on(mut request: Paid, answer: Bytes) -> Bytes {
        if answer.len() > TINY_BYTES {
            return answer;
        }
        let permits = match &mut request {
            Paid::Free(permit) => std::slice::from_mut(permit),
            Paid::BySpace(charge) => charge,
        };
        for permit in permits {
            drop(permit.split(permit.num_permits().saturating_sub(ANSWER_BYTES + answer.len())));
        }
        with_charge(answer, request)
    }

    /// Pays for a text for as long as it is kept. A large one is charged as a body.
    pub fn hold(&self, space: &str, text: Bytes) -> Result<Bytes, ApiError> {
        if text.len() <= TINY_BYTES || text.len() > FREE_BYTES {
            return Ok(text);
        }
        self.pay(space, text.len()).map(|paid| with_charge(text, paid))
    }
}
