//! An event on its way to a stream, and how it is stored and sent.

use serde::{Deserialize, Serialize, Serializer};

use crate::event::ReplyTo;
use crate::{Json, Name, Tenant};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Layout<Name, Json, ReplyTo>")]
pub struct Letter {
    /// The tenant of the target that it is for. `None` within a space, and before version 6.
    pub tenant: Option<Tenant>,
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub reply_to: Option<ReplyTo>,
}

/// Without a tenant, a letter has the bytes that it has had since format 1.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Letter")]
struct Layout<N, J, R> {
    program: N,
    stream: N,
    payload: J,
    reply_to: Ending<R>,
}

/// It has grown out of an `Option`.
#[derive(Serialize, Deserialize)]
enum Ending<R> {
    None,
    Some(R),
    ForTenant(Tenant, Option<R>),
}

impl Serialize for Letter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { tenant, program, stream, payload, reply_to } = self;
        let reply_to = match (*tenant, reply_to.as_ref()) {
            (None, reply_to) => reply_to.map_or(Ending::None, Ending::Some),
            (Some(tenant), reply_to) => Ending::ForTenant(tenant, reply_to),
        };
        Layout { program, stream, payload, reply_to }.serialize(serializer)
    }
}

impl From<Layout<Name, Json, ReplyTo>> for Letter {
    fn from(Layout { program, stream, payload, reply_to }: Layout<Name, Json, ReplyTo>) -> Self {
        let (tenant, reply_to) = match reply_to {
            Ending::None => (None, None),
            Ending::Some(reply_to) => (None, Some(reply_to)),
            Ending::ForTenant(tenant, reply_to) => (Some(tenant), reply_to),
        };
        Self { tenant, program, stream, payload, reply_to }
    }
}
