//! Single spaces are restored under faults, while releases go on, their owners confine programs, and a feed is read.
//!
//! No program may read what it has been barred from, no timer may be lost, and each space must end with its release's rights.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewell_model::Name;
use tidewell_model::backup::{Cut, Plan, PutBack, RestoreBatch, RowPage, StoredRow};
use tidewell_store::Contents;
use tokio::time::sleep;

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::fault_kinds::Kind;
use super::world::knobs::Knobs;
use crate::chaos::until;
use crate::client::{ChangePage, Client, Method, Request};

const SPACES: [&str; 3] = ["t-a", "t-b", "t-c"];
const FEED: &str = "all";
const SNOOP: &str = "export default { on: { peek: (ctx) => ctx.get('private/plan') } };";
const CLOCK: &str = "export default { on: {
    wind(ctx, id) { ctx.set('wound/' + id, 1); ctx.send('ledger/book/add', id, { delayMs: 3000 }); },
} };";
const BOOK: &str = "export default { on: { add: (ctx, id) => void ctx.set(id, (ctx.get(id) ?? 0) + 1) } };";

pub fn run_put_back(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| {
            let mut knobs = if seed.is_multiple_of(2) { Knobs::splitting(rng) } else { Knobs::draw(rng) };
            // These undo releases, or fail their programs' runs.
            knobs.faults.retain(|(kind, _)| ![Kind::Restore, Kind::LimitSizes].contains(kind));
            Knobs { length: 30_000, ..knobs }
        });
        let (client, mut injector) = launch(&world).await?;
        let (numbered, is_over, counts, wound, confined, mirror, cursor) = Default::default();
        let run =
            Run { world: world.clone(), client, numbered, is_over, counts, wound, confined, mirror, cursor };
        let first_backup = run.begin().await?;
        let faults = async { injector.play(world.knobs.length).await.map(|()| run.is_over.set(true)) };
        tokio::try_join!(
            faults,
            run.keep_releasing(),
            run.keep_restoring(first_backup),
            run.visit(),
            run.follow()
        )?;
        run.check_the_end().await?;
        injector.demand_equal_copies().await?;
        Ok(Passed::of(&world, run.counts.take().into_iter().chain(injector.done).collect()))
    })
}

/// By space, with the library's.
type Backup = BTreeMap<Name, Vec<StoredRow>>;

struct Run {
    world: Arc<World>,
    client: Client,
    numbered: Cell<u64>,
    is_over: Cell<bool>,
    counts: RefCell<BTreeMap<String, u64>>,
    /// The ids of the timers that have been set.
    wound: RefCell<BTreeSet<String>>,
    /// The spaces that have confined `free` for themselves.
    confined: RefCell<BTreeSet<&'static str>>,
    /// What the feed has given, by space and id.
    mirror: RefCell<BTreeMap<(String, String), Value>>,
    cursor: RefCell<String>,
}

impl Run {
    fn below(&self, end: u64) -> u64 {
        self.world.rng().random_range(0..end)
    }

    fn any_space(&self) -> &'static str {
        SPACES[self.below(SPACES.len() as u64) as usize]
    }

    async fn pause(&self, longest: u64) -> bool {
        sleep(Duration::from_millis(self.below(longest))).await;
        !self.is_over.get()
    }

    fn count(&self, what: &str) {
        *self.counts.borrow_mut().entry(what.into()).or_default() += 1;
    }

    fn number(&self) -> u64 {
        self.numbered.replace(self.numbered.get() + 1) + 1
    }

    fn keyed(&self, request: Request, body: Value) -> Request {
        request.json(&body).key(self.number().to_string())
    }

    async fn put(&self, space: &str, path: &str, body: Value) -> Result<Value> {
        self.client.call(&self.keyed(Request::in_space(Method::PUT, space, path), body)).await
    }

    async fn release(&self, programs: Value) -> Result<Value> {
        let wish = json!({ "prefix": "t-", "programs": programs });
        self.client.call(&self.keyed(Request::new(Method::POST, "/v1/releases"), wish)).await
    }

    async fn settle(&self) -> Result<()> {
        let request = Request::get("/v1/releases?prefix=t-");
        until("all spaces to have their release", async || {
            let counts: Value = self.client.call(&request).await?;
            ensure!(counts["refused"] == 0, "a space has refused its release: {counts}");
            Ok(counts["moving"] == 0)
        })
        .await
    }

    /// Gives a backup from before the release of `clock`.
    async fn begin(&self) -> Result<Backup> {
        self.client.add_change_feed(FEED, "t-", Duration::from_secs(86_400)).await?;
        self.put("ledger", "programs/book", json!({ "source": BOOK, "acceptFrom": ["*"] })).await?;
        let mut programs = json!({ "bound": { "source": SNOOP, "can": [] }, "free": { "source": SNOOP } });
        self.release(programs.clone()).await?;
        for space in SPACES {
            self.put(space, "docs/private/plan", json!("secret")).await?;
        }
        let backup = self.back_up().await?;
        programs["clock"] = json!({ "source": CLOCK });
        self.release(programs).await?;
        self.settle().await.map(|()| backup)
    }

    /// `bound` has other rights each time, or those that it had, or is left out itself.
    async fn keep_releasing(&self) -> Result<()> {
        while self.pause(4_000).await {
            let free = json!({ "source": SNOOP, "can": ["read", format!("write:{}/", self.below(3))] });
            let mut programs = json!({ "clock": { "source": CLOCK }, "free": free });
            match self.below(4) {
                0 => {}
                1 => programs["bound"] = json!({ "source": SNOOP }),
                _ => {
                    programs["bound"] =
                        json!({ "source": SNOOP, "can": [format!("read:{}/", self.number())] })
                }
            }
            self.release(programs).await?;
            self.count("releases");
        }
        Ok(())
    }

    async fn visit(&self) -> Result<()> {
        while self.pause(300).await {
            let space = self.any_space();
            let post = |program, stream, payload| self.keyed(Request::event(space, program, stream), payload);
            match self.below(30) {
                0 => {
                    self.put(space, "programs/free", json!({ "can": ["read:open/"] })).await?;
                    self.confined.borrow_mut().insert(space);
                }
                1..15 => {
                    let id = self.number().to_string();
                    self.client.post(&post("clock", "wind", json!(id))).await?;
                    self.wound.borrow_mut().insert(id);
                }
                kind => {
                    let program =
                        if kind < 22 && self.confined.borrow().contains(space) { "free" } else { "bound" };
                    let peek = post(program, "peek", Value::Null).wait(Duration::from_secs(5));
                    let answer = self.client.send_retrying(&peek).await?.to_string();
                    ensure!(!answer.contains("secret"), "{peek} got {answer}");
                    answer.contains("forbidden").then(|| self.count("forbidden runs"));
                }
            }
        }
        Ok(())
    }

    async fn fetch<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<Option<T>> {
        let request = Request::new(Method::POST, path).body(postcard::to_stdvec(body)?);
        let answer = self.client.send_retrying(&request).await?;
        let has_ended = answer.status == 404 || answer.to_string().contains("load_failed");
        (!has_ended).then(|| Ok(postcard::from_bytes(&answer.success()?.body)?)).transpose()
    }

    /// As the command does, it begins again if a snapshot ends or its copy is damaged.
    async fn back_up(&self) -> Result<Backup> {
        'anew: loop {
            let (cut, mut backup) = (self.fetch::<Cut>("/v1/backup", &()).await?, Backup::new());
            let Some(Cut { mut cursors, .. }) = cut else { continue };
            while let Some(cursor) = cursors.pop() {
                let Some(RowPage { pieces, next }) = self.fetch("/v1/backup/rows", &cursor).await? else {
                    sleep(Duration::from_secs(1)).await;
                    continue 'anew;
                };
                pieces.into_iter().for_each(|it| backup.entry(it.space).or_default().extend(it.rows));
                cursors.extend(next);
            }
            return Ok(backup);
        }
    }

    async fn keep_restoring(&self, first: Backup) -> Result<()> {
        let mut backups = vec![first];
        while self.pause(4_000).await {
            match self.below(4) {
                0 => backups.push(self.back_up().await?),
                _ => {
                    self.restore(self.any_space(), &backups[self.below(backups.len() as u64) as usize])
                        .await?
                }
            }
        }
        Ok(())
    }

    /// Takes the command's steps.
    async fn restore(&self, space: &str, backup: &Backup) -> Result<()> {
        let (space, run) = (Name::new(space)?, self.number());
        let mut rows = backup[&space].clone();
        if let Some(is_wanted) = Contents::shared_code(&rows) {
            rows.extend(backup[&Name::library()].iter().filter(|row| is_wanted(row)).cloned());
        }
        let Contents { programs, layers, of_former_tenants, documents, .. } = Contents::of(rows)?;
        let mut steps = vec![
            PutBack::Close,
            PutBack::KeepOnly { programs: layers.keys().cloned().collect(), secrets: BTreeSet::new() },
            PutBack::Rows(of_former_tenants),
            PutBack::Documents { after: None, documents: documents.into_iter().collect(), is_last: true },
        ];
        steps.extend(
            programs.into_iter().map(|it| PutBack::Layered(it.clone(), layers[&it.name].clone().into())),
        );
        steps.push(PutBack::Open);
        let seen = self.client.status(&space).await?.seq;
        for step in steps {
            let step = step.under(Some(Plan { seen, needs_vacancy: false, number: self.number() }));
            let batch =
                postcard::to_stdvec(&RestoreBatch { backup: run, steps: vec![(space.clone(), step)] })?;
            let request = Request::new(Method::POST, "/v1/restore").body(batch);
            // Only a step that has more to do answers with no words.
            while self.client.call::<Option<String>>(&request).await?.is_some_and(|it| it.is_empty()) {}
        }
        self.count("restores of one space");
        Ok(())
    }

    /// Whether the feed has more.
    async fn read_page(&self) -> Result<bool> {
        let request = Request::changes(FEED, &self.cursor.borrow(), Duration::ZERO, "");
        let ChangePage { changes, next, more } = self.client.call(&request).await?;
        let mut mirror = self.mirror.borrow_mut();
        for change in changes {
            let key = (change.space.to_string(), change.id.to_string());
            match change.value {
                _ if change.reset => mirror.retain(|(space, _), _| !key.0.is_empty() && *space != key.0),
                Some(value) => drop(mirror.insert(key, value)),
                None => drop(mirror.remove(&key)),
            }
        }
        self.cursor.replace(next);
        Ok(more)
    }

    async fn follow(&self) -> Result<()> {
        while self.pause(1_000).await {
            self.read_page().await?;
        }
        Ok(())
    }

    async fn check_the_end(&self) -> Result<()> {
        let last = json!({ "source": SNOOP, "can": ["read:last/"], "acceptFrom": ["last"] });
        self.release(json!({ "clock": { "source": CLOCK }, "bound": last, "free": last })).await?;
        self.settle().await?;
        let wound = self.wound.take();
        until(
            "all timers to arrive",
            async || Ok(self.client.list("ledger", "").await?.len() >= wound.len()),
        )
        .await?;
        for doc in self.client.list("ledger", "").await? {
            ensure!(doc.value == 1 && wound.contains(doc.id.as_str()), "the ledger has {doc:?}");
            self.count("timers");
        }
        let mut documents = BTreeMap::new();
        for space in SPACES {
            for program in ["bound", "free"] {
                let is_confined = program == "free" && self.confined.borrow().contains(space);
                let expected = json!([[if is_confined { "read:open/" } else { "read:last/" }], ["last"]]);
                let request = Request::in_space(Method::GET, space, format_args!("programs/{program}"));
                let has: Value = self.client.call(&request).await?;
                ensure!(json!([has["can"], has["acceptFrom"]]) == expected, "{space} has {has}");
            }
            let all = self.client.list(space, "").await?;
            documents.extend(all.into_iter().map(|doc| ((space.to_owned(), doc.id.to_string()), doc.value)));
        }
        until("the feed to have no more", async || Ok(!self.read_page().await?)).await?;
        ensure!(
            *self.mirror.borrow() == documents,
            "the feed has given {:?}, not {documents:?}",
            self.mirror
        );
        Ok(())
    }
}
