//! An identity provider's tokens are let in and withdrawn again and again under faults, while half of the gateways never
//! see the settings in their map. No call that begins after a withdrawal may succeed, and no watch may go on for long.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use rand::Rng;
use serde_json::{Value, json};
use tidewell_model::Millis;
use tokio::time::{sleep, timeout};

use super::machine::EPOCH_MS;
use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use super::world::provider::{Provider, URL};
use crate::client::{Client, Method, Received, Request};

const SPACE: &str = "shop";
/// As the manual promises.
const WATCHES_END_WITHIN: Millis = 5_000;
const PATIENCE: Duration = Duration::from_secs(2);

pub fn run_withdrawals(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = Knobs::sparing_writes(rng);
            knobs.faults.retain(|(kind, _)| *kind != Kind::ClockJump);
            Knobs { length: 60_000, fault_gap_percent: 3 * knobs.fault_gap_percent, ..knobs }
        });
        let provider = world.provider.get_or_init(Provider::default);
        let (admin, mut injector) = launch(&world).await?;
        let (withdrawn_at, counts, is_over) = Default::default();
        let scene = Scene { world: &world, provider, admin, withdrawn_at, counts, is_over };
        let faults = async { injector.play(world.knobs.length).await.map(|()| scene.is_over.set(true)) };
        tokio::select! {
            biased;
            played = async { tokio::try_join!(faults, scene.play()) } => played?,
            () = scene.write_the_time() => unreachable!("it never ends"),
        };
        Ok(Passed::of(&world, scene.counts.take()))
    })
}

struct Scene<'a> {
    world: &'a World,
    provider: &'a Provider,
    admin: Client,
    /// When that of this round's token was confirmed.
    withdrawn_at: Cell<Option<Millis>>,
    counts: RefCell<BTreeMap<String, u64>>,
    is_over: Cell<bool>,
}

impl Scene<'_> {
    fn count(&self, what: &str) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += 1;
    }

    fn below(&self, end: u64) -> u64 {
        self.world.rng().random_range(0..end)
    }

    async fn write_the_time(&self) {
        loop {
            let write = Request::doc(Method::PUT, SPACE, "time").json(&self.world.elapsed().into());
            _ = timeout(PATIENCE, self.admin.send(self.admin.next_node(), &write)).await;
            sleep(Duration::from_millis(300)).await;
        }
    }

    async fn change(&self, request: Request) -> Result<()> {
        self.admin.call::<Value>(&request.key(self.below(u64::MAX).to_string())).await.map(drop)
    }

    async fn add(&self, audience: &str, can: &str) -> Result<()> {
        let terms = json!({ "url": URL, "audience": audience, "space": SPACE, "can": can });
        self.change(Request::new(Method::PUT, "/v1/issuers").json(&terms)).await
    }

    async fn play(&self) -> Result<()> {
        for audience in (0..).map(|round| format!("app{round}")).take_while(|_| !self.is_over.get()) {
            self.withdrawn_at.set(None);
            self.add(&audience, "read,write").await?;
            let claims = json!({ "iss": URL, "aud": audience, "sub": "ada", "exp": 2 * EPOCH_MS / 1_000 });
            let user = self.admin.with_token(&self.provider.sign(&claims))?;
            self.use_and_withdraw(&user, &audience).await?;
        }
        Ok(())
    }

    async fn use_and_withdraw(&self, user: &Client, audience: &str) -> Result<()> {
        self.call_all(user).await?;
        // A change of something else refuses nobody.
        self.add("other", &format!("read:{audience}/")).await?;
        self.call_all(user).await?;
        // Nor do wider terms, though the token is judged again.
        self.add(audience, "read,write,post").await?;
        self.call_all(user).await?;
        let watches = try_join_all((0..user.node_count()).map(|node| self.watch(user, node)));
        tokio::select! {
            biased;
            withdrawn = self.withdraw(user, audience) => withdrawn,
            Err(error) = watches => Err(error),
        }
    }

    async fn withdraw(&self, user: &Client, audience: &str) -> Result<()> {
        sleep(Duration::from_millis(self.below(2_000))).await;
        match self.below(3) {
            0 => {
                let removal = format!("/v1/issuers?url={URL}&audience={audience}");
                self.change(Request::new(Method::DELETE, removal)).await?
            }
            1 => self.add(audience, "query").await?,
            _ => {
                self.provider.replace_key();
                self.add(audience, "read,write,post").await?
            }
        }
        self.withdrawn_at.set(Some(self.world.elapsed()));
        // A call would tell the gateway, so its watches are sometimes left to find out by themselves.
        sleep(Duration::from_millis(self.below(2) * 2 * WATCHES_END_WITHIN)).await;
        self.call_all(user).await
    }

    async fn call_all(&self, user: &Client) -> Result<()> {
        let call = |node| async move {
            let request = match self.below(3) {
                0 => Request::doc(Method::PUT, SPACE, "note").body("1"),
                1 => Request::in_space(Method::GET, SPACE, "docs"),
                _ => Request::in_space(Method::POST, SPACE, "read").json(&json!({ "ids": ["time"] })),
            };
            let Ok(Ok(answer)) = timeout(PATIENCE, user.send(node, &request)).await else { return Ok(()) };
            match (self.withdrawn_at.get(), answer.status) {
                (None, 200) => self.count("calls let in"),
                (Some(_), 401 | 403 | 503) => self.count("calls refused"),
                (_, 429) => {}
                (None, 503) if !answer.to_string().contains("issuer has changed") => {}
                (at, _) => anyhow::bail!("{request} got {answer}, with a token that was withdrawn at {at:?}"),
            }
            Ok(())
        };
        join_all((0..user.node_count()).map(call)).await.into_iter().collect()
    }

    /// Until it fails, which only an update that came too late makes an error.
    async fn watch(&self, user: &Client, node: usize) -> Result<()> {
        if self.below(2) == 0 {
            let request = Request::in_space(Method::GET, SPACE, "watch?id=time");
            let Ok(mut events) = user.events(node, &request).await else { return Ok(()) };
            while let Ok(update @ Received { status: None, .. }) = events.receive().await {
                self.judge(&update)?;
            }
        } else if let Ok(mut socket) = user.connect(node).await {
            _ = socket.send(json!({ "id": 1, "watch": { "space": SPACE, "ids": ["time"] } })).await;
            while let Ok(update) = socket.receive().await {
                self.judge(&update)?;
            }
        }
        Ok(())
    }

    fn judge(&self, update: &Received) -> Result<()> {
        for written_at in update.docs.iter().filter_map(|doc| doc.value.as_u64()) {
            let is_in_time = self.withdrawn_at.get().is_none_or(|at| written_at <= at + WATCHES_END_WITHIN);
            ensure!(is_in_time, "a token that was withdrawn at {:?} saw {update:?}", self.withdrawn_at.get());
            self.count("updates");
        }
        Ok(())
    }
}
