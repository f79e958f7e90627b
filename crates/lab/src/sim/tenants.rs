//! One name passes from tenant to tenant under faults, while the writes, tokens and deletions of all of them keep coming.
//! Each document's id says whose it is, so every listing shows whether one has acted on another. So does a change feed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tidewell_gateway::Claims;
use tidewell_model::Tenant;
use tokio::time::{sleep, timeout};

use super::faults::Injector;
use super::machine::{EPOCH_MS, Machine, token_key};
use super::trial::{Passed, connect, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::client::{ChangePage, Client, Docs, Method, Request};

const SPACE: &str = "/v1/spaces/rented";
const STRAGGLERS: usize = 6;
const DAY_S: u64 = 86_400;

pub fn run_tenants(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::sparing_writes(rng);
            knobs.faults.push((Kind::ClockJump, 8));
            // Calm spells, in which the name gets through several tenants.
            Knobs { length: 60_000, fault_gap_percent: 3 * knobs.fault_gap_percent, ..knobs }
        });
        tokio::task::spawn_local(world.clone().carry_packets());
        let mut machines = Machine::all(&world);
        machines.iter_mut().for_each(Machine::start);
        let client = connect(&machines)?;
        client.found().await;
        client.add_change_feed("all", "", Duration::from_secs(30 * DAY_S)).await?;

        let mut injector = Injector::new(&world, machines);
        let (former, present, is_leaving, saved, numbered, is_over) = Default::default();
        let name = Rented { world: &world, client, former, present, is_leaving, saved, numbered, is_over };
        let is_still = Cell::new(false);
        let faults = async { injector.play(world.knobs.length).await.map(|()| name.is_over.set(true)) };
        let stragglers = try_join_all((0..STRAGGLERS).map(|_| name.straggle()));
        let passing_on = async { name.pass_on().await.map(|()| is_still.set(true)) };
        let ((), (), refused, changes) =
            tokio::try_join!(faults, passing_on, stragglers, name.consume(&is_still))?;
        let counts = [
            ("deletions", name.former.borrow().len() as u64),
            ("refusals", refused.iter().sum()),
            ("changes", changes),
        ];
        Ok(Passed::of(&world, BTreeMap::from(counts.map(|(what, count)| (what.into(), count)))))
    })
}

struct Rented<'a> {
    world: &'a World,
    client: Client,
    former: RefCell<Vec<Tenant>>,
    present: Cell<Tenant>,
    /// The present tenant's deletion has been sent.
    is_leaving: Cell<bool>,
    /// The ids of all acknowledged writes.
    saved: RefCell<Vec<String>>,
    numbered: Cell<u64>,
    is_over: Cell<bool>,
}

fn as_admin(tenant: Tenant, request: Request) -> Request {
    request.header("tidewell-tenant", tenant.to_string())
}

fn listing() -> Request {
    Request::get(format!("{SPACE}/docs?limit=10000"))
}

fn belongs_to(tenant: Tenant, id: &str) -> bool {
    id.starts_with(&format!("{tenant}/"))
}

fn demand_only_own(tenant: Tenant, Docs { docs, .. }: &Docs) -> Result<()> {
    let foreign = docs.iter().find(|doc| !belongs_to(tenant, &doc.id));
    ensure!(foreign.is_none(), "the tenant {tenant} sees {foreign:?}");
    Ok(())
}

impl Rented<'_> {
    fn below(&self, end: u64) -> u64 {
        self.world.rng().random_range(0..end)
    }

    fn fresh_id(&self, tenant: Tenant) -> String {
        format!("{tenant}/{}", self.numbered.replace(self.numbered.get() + 1))
    }

    /// Its signer's clock is wrong by up to a day.
    fn as_user(&self, tenant: Tenant, request: Request) -> Request {
        let (space, can) =
            ("rented".parse().expect("it is a name"), "read,write".parse().expect("they are rights"));
        let signed_at = EPOCH_MS / 1_000 - DAY_S + self.below(2 * DAY_S);
        let claims = Claims::user(space, "ada", can, signed_at + 30 * DAY_S).expect("they are well formed");
        let token = token_key().sign(&claims.for_tenant(tenant).issued_at(signed_at));
        request.header("authorization", format!("Bearer {token}"))
    }

    fn deletion_of(&self, tenant: Tenant) -> Request {
        as_admin(tenant, Request::new(Method::DELETE, SPACE).key(self.fresh_id(tenant)))
    }

    async fn pass_on(&self) -> Result<()> {
        while !self.is_over.get() {
            sleep(Duration::from_millis(self.below(1_000))).await;
            let (tenant, saved) = (self.present.get(), self.saved.take());
            let docs: Docs = self.client.call(&as_admin(tenant, listing())).await?;
            demand_only_own(tenant, &docs)?;
            for id in saved.iter().filter(|id| belongs_to(tenant, id)) {
                ensure!(docs.docs.iter().any(|doc| doc.id == *id), "{id} is gone before its tenant");
            }

            self.is_leaving.set(true);
            let (deletion, mut answer) = (self.deletion_of(tenant), Value::Null);
            while answer["status"] != "deleted" {
                answer = self.client.call(&deletion).await?;
            }
            let next = answer["tenant"].as_u64().filter(|&next| next > tenant);
            self.present.set(next.with_context(|| format!("the tenant {tenant} is followed by {answer}"))?);
            self.former.borrow_mut().push(tenant);
            self.is_leaving.set(false);
        }
        Ok(())
    }

    /// Keeps a copy of the space from a change feed, which must only ever hold one tenant's documents. Returns how many it got.
    async fn consume(&self, is_still: &Cell<bool>) -> Result<u64> {
        let (mut cursor, mut copy, mut last, mut count) = (String::new(), BTreeSet::new(), (0, 0), 0);
        loop {
            // Stragglers' writes may arrive at any time, so it must have what was there before it asked.
            let due: Option<Docs> =
                if is_still.get() { Some(self.client.call(&listing()).await?) } else { None };
            let request =
                Request::changes("all", &cursor, Duration::ZERO, &format!("bytes={}", 1 << self.below(16)));
            let Ok(ChangePage::<Value> { changes, next, more }) = self.client.call(&request).await else {
                continue;
            };
            for change in changes {
                ensure!(
                    change.space.is_empty() || (change.tenant, change.seq) >= last,
                    "{change:?} follows {last:?}"
                );
                if change.reset {
                    copy.clear();
                } else {
                    copy.insert(change.id.clone());
                    count += 1;
                }
                let foreign = copy.iter().find(|id| !belongs_to(change.tenant, id));
                ensure!(foreign.is_none(), "a consumer has {foreign:?} beside {change:?}");
                last = (change.tenant, change.seq);
            }
            if let Some(Docs { docs, .. }) = due.filter(|_| !more) {
                let lacking = docs.iter().find(|doc| !copy.contains(doc.id.as_str()));
                let stale = copy.iter().find(|id| !belongs_to(self.present.get(), id));
                ensure!(
                    lacking.is_none() && stale.is_none(),
                    "a consumer lacks {lacking:?}, or still has {stale:?}"
                );
                return Ok(count);
            }
            cursor = next;
            sleep(Duration::from_millis(self.below(if more { 50 } else { 1_500 }))).await;
        }
    }

    /// Makes single attempts, which may arrive long after it has gone on. Returns how many were rightly refused.
    async fn straggle(&self) -> Result<u64> {
        let mut refused = 0;
        while !self.is_over.get() {
            sleep(Duration::from_millis(self.below(100))).await;
            let (kind, is_late) = (self.below(4), self.world.rng().random());
            let former = self.former.borrow().choose(&mut *self.world.rng()).copied().filter(|_| is_late);
            let tenant = former.unwrap_or(self.present.get());
            let id = self.fresh_id(tenant);
            let write = Request::new(Method::PUT, format!("{SPACE}/docs/{id}")).body("1").key(&id);
            let request = match kind {
                0 if former.is_some() => self.deletion_of(tenant),
                0 | 1 => as_admin(tenant, write),
                2 => self.as_user(tenant, write),
                _ => self.as_user(tenant, listing()),
            };
            let patience = Duration::from_millis(self.below(1_500));
            let attempt = timeout(patience, self.client.send(self.client.next_node(), &request));
            let Ok(Ok(answer)) = attempt.await else { continue };
            let has_stayed = tenant == self.present.get() && !self.is_leaving.get();
            match (answer.status, request.method.as_str()) {
                (429 | 503, _) | (200 | 202, "DELETE") => {}
                (200, "PUT") if former.is_none() => self.saved.borrow_mut().push(id),
                (200, "GET") if former.is_none() => demand_only_own(tenant, &answer.json()?)?,
                (401 | 404 | 409, _) if !has_stayed => refused += 1,
                _ => anyhow::bail!("{request}, for the tenant {tenant}, got {answer}"),
            }
        }
        Ok(refused)
    }
}
