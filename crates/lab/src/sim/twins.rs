//! Three spaces get the same requests, which write, read, and remove and deploy programs, and must give the same answers.
//! One gives each new program a name that was never used. One reuses names. One also loses its lease and cache before each step.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::trial::{Passed, launch, run_alone};
use super::world::World;
use super::world::knobs::Knobs;
use crate::chaos::{evict, until};
use crate::client::{Client, Method, Request};

const SOURCE: &str = include_str!("twin.ts");
/// It outlives the programs whose values it reads.
const ONLOOKER: &str = "export default { derive: {
    totals: (ctx) => (ctx.get('names') ?? []).map((name) => ctx.get(`@${name}/total`) ?? 'none'),
} };";
const STEPS: usize = 80;
const PROGRAMS: usize = 2;
/// The fields of answers that say nothing of seqs, times or the names of spaces.
const COMPARED: [&str; 10] =
    ["status", "result", "data", "value", "code", "config", "acceptFrom", "paused", "program", "payload"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Twin {
    Fresh,
    Reusing,
    Cold,
}

/// A program from its first deploy to its removal.
#[derive(Clone, Copy, Debug, Default)]
struct Life {
    place: usize,
    number: usize,
}

#[derive(Debug)]
enum Step {
    Deploy(Life, Value),
    Remove(Life),
    /// Tells the onlooker of the present names.
    Name([Life; PROGRAMS]),
    Post(Life, &'static str, u64),
    Query(Life, u64),
    Describe(Life),
    Commit(Value),
    Get(&'static str),
}

/// Every other seed has no faults and much memory, so that what is warm stays so.
pub fn run_twins(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| match Knobs::sparing_writes(rng) {
            knobs if seed.is_multiple_of(2) => {
                Knobs { faults: Vec::new(), executor_memory: 1 << 28, ..knobs }
            }
            knobs => knobs,
        });
        let steps = draw_steps(&mut *world.rng());
        let (client, mut injector) = launch(&world).await?;
        let [fresh, reusing, cold] =
            [Twin::Fresh, Twin::Reusing, Twin::Cold].map(|it| it.follow(&client, &steps));
        let ((), fresh, reusing, cold) =
            tokio::try_join!(injector.play(world.knobs.length), fresh, reusing, cold)?;
        for (at, ((fresh, reusing), cold)) in fresh.iter().zip(&reusing).zip(&cold).enumerate() {
            let step = format!("step {at}, {:.200}", format!("{:?}", steps[at]));
            ensure!(reusing == fresh, "at {step}, a reused name got {reusing}, and a fresh one {fresh}");
            ensure!(cold == reusing, "at {step}, a cold space got {cold}, and a warm one {reusing}");
        }
        let counts = [
            ("removals of programs", steps.iter().filter(|it| matches!(it, Step::Remove(_))).count()),
            ("surveys of an index", fresh.iter().filter(|it| it.contains("\"all\":[{")).count()),
            (
                "answers with a program's error",
                fresh.iter().filter(|it| it.contains("handler_threw")).count(),
            ),
        ];
        Ok(Passed::of(&world, BTreeMap::from(counts.map(|(what, count)| (what.into(), count as u64)))))
    })
}

fn draw_steps(rng: &mut impl Rng) -> Vec<Step> {
    let mut lives: [Life; PROGRAMS] = std::array::from_fn(|place| Life { place, number: 0 });
    // The divisors that each life has had. A place among them is the index's version, which the next life uses again.
    let mut divisors = [const { Vec::new() }; PROGRAMS];
    let mut steps = vec![Step::Name(lives)];
    while steps.len() < STEPS {
        let (place, value) = (rng.random_range(0..PROGRAMS), rng.random_range(0..32_u64));
        let (life, had) = (lives[place], &mut divisors[place]);
        let kind = if had.is_empty() && rng.random_ratio(3, 4) { 0 } else { rng.random_range(0..18) };
        steps.push(match kind {
            0 => {
                let divisor = rng.random_range(2..5_u64);
                had.push(divisor);
                let version = had.iter().position(|&it| it == divisor).filter(|_| rng.random_ratio(3, 4));
                let variant = format!("= {}", json!({ "divisor": divisor, "version": version }));
                Step::Deploy(life, json!({ "source": SOURCE.replace("= VARIANT", &variant) }))
            }
            1 | 2 => {
                let changes = [
                    json!({ "config": value }),
                    json!({ "acceptFrom": ["other"] }),
                    json!({ "paused": value < 8 }),
                    json!({ "code": "previous" }),
                ];
                Step::Deploy(life, changes.choose(rng).expect("there are changes").clone())
            }
            3 | 4 => {
                had.clear();
                lives[place].number += 1;
                Step::Remove(life)
            }
            5..9 => {
                let stream = ["put", "put", "regret", "pass", "arm", "arm", "disarm"].choose(rng);
                // No two programs have equal delays, whose order a wrong clock could change.
                Step::Post(life, stream.expect("there are streams"), value / 2 * 2 + place as u64)
            }
            9..12 => Step::Query(life, value),
            12 => Step::Describe(life),
            13 | 14 => Step::Commit(json!({
                "set": { format!("items/{}", value % 8): value },
                "delete": [format!("items/{}", (value + rng.random_range(1..8)) % 8)],
            })),
            _ => {
                let paths = ["docs?prefix=@", "docs?prefix=@", "docs/heard", "timers", "programs"];
                Step::Get(paths.choose(rng).expect("there are paths"))
            }
        });
        if lives[place].number != life.number {
            steps.push(Step::Name(lives));
        }
    }
    steps
}

impl Twin {
    fn name_of(self, Life { place, number }: Life) -> String {
        format!("p{place}-life{:03}", if self == Self::Fresh { number } else { 0 })
    }

    fn request(self, space: &str, step: &Step) -> Request {
        let program = |method, life: &Life, rest: &str| {
            Request::in_space(method, space, format!("programs/{}{rest}", self.name_of(*life)))
        };
        match step {
            Step::Deploy(life, body) => program(Method::PUT, life, "").json(body),
            Step::Remove(life) => program(Method::DELETE, life, ""),
            Step::Name(lives) => {
                Request::doc(Method::PUT, space, "names").json(&json!(lives.map(|it| self.name_of(it))))
            }
            Step::Post(life, stream, value) => Request::event(space, &self.name_of(*life), stream)
                .json(&json!(value))
                .wait(Duration::from_secs(10)),
            Step::Query(life, value) => program(Method::POST, life, "/queries/survey").json(&json!(value)),
            Step::Describe(life) => program(Method::GET, life, ""),
            Step::Commit(body) => Request::in_space(Method::POST, space, "commit").json(body),
            Step::Get(path) => Request::in_space(Method::GET, space, path),
        }
    }

    /// Returns each step's answer.
    async fn follow(self, client: &Client, steps: &[Step]) -> Result<Vec<String>> {
        let (space, mut answers) = (&format!("{self:?}"), Vec::new());
        let onlooker = Request::in_space(Method::PUT, space, "programs/onlooker").key("onlooker");
        client.call::<Value>(&onlooker.json(&json!({ "source": ONLOOKER }))).await?;
        for (at, step) in steps.iter().enumerate() {
            if self == Self::Cold {
                evict(client, space).await?;
            }
            let request = self.request(space, step).key(at.to_string());
            let mut answer = client.send_retrying(&request).await?;
            if matches!(step, Step::Post(..) | Step::Commit(_)) {
                let is_idle =
                    async || client.status(space).await.map(|it| it.pending_events + it.pending_effects == 0);
                until("the step's events to run", is_idle).await.with_context(|| request.to_string())?;
            }
            if answer.status == 202 {
                answer = client.send_retrying(&request).await?;
            }
            let mut gist = format!("{} {}", answer.status, Value::from(gist_of(&answer.json()?)));
            ensure!(!gist.contains("wrongIndex"), "at step {at}, {request} got {gist}");
            for number in 1..STEPS {
                gist = gist.replace(&format!("-life{number:03}"), "-life000");
            }
            tracing::debug!(at, %request, gist);
            answers.push(gist);
        }
        Ok(answers)
    }
}

fn gist_of(answer: &Value) -> Vec<Value> {
    let of_field = |(name, value): (&String, &Value)| match COMPARED.contains(&name.as_str()) {
        true => vec![json!({ name: value })],
        false => gist_of(value),
    };
    match answer {
        Value::Array(items) => items.iter().flat_map(gist_of).collect(),
        Value::Object(fields) => fields.iter().flat_map(of_field).collect(),
        _ => Vec::new(),
    }
}
