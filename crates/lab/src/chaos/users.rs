//! The users who ask queries.

use anyhow::Result;
use tidewell_gateway::{Claims, TokenKey};

use crate::client::Client;
use crate::local::LocalCluster;

/// Their first letters differ, since a query goes on from that.
const NAMES: [&str; 3] = [ADMIN, "ada", "bob"];
const ADMIN: &str = "@admin";
/// In 2096, which no clock of a trial shows.
pub(super) const EXPIRES_AT_S: u64 = 4_000_000_000;

/// Without the cluster's key there is only the admin.
#[derive(Debug, Default)]
pub struct Users(pub Option<TokenKey>);

impl Users {
    pub fn of(cluster: &LocalCluster) -> Result<Self> {
        let secret = tidewell_node::read_secret(&cluster.dir.join("secret"))?;
        Ok(Self(Some(TokenKey::from_cluster_secret(&secret))))
    }

    pub(super) fn names(&self) -> &'static [&'static str] {
        if self.0.is_some() { &NAMES } else { &[ADMIN] }
    }

    /// But for the admin's, it may only ask queries.
    pub(super) fn client(&self, admin: &Client, space: &str, user: &str) -> Client {
        let Some(key) = self.0.as_ref().filter(|_| user != ADMIN) else { return admin.clone() };
        // A query that throws reports in its message, which only a reader of the whole space is told.
        let (space, can) =
            (space.parse().expect("it is a name"), "query,read".parse().expect("they are rights"));
        let claims = Claims::user(space, user, can, EXPIRES_AT_S).expect("they are well formed");
        admin.lent_to(&key.sign(&claims)).expect("a token fits a header")
    }
}
