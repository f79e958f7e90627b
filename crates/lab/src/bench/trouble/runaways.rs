//! Programs that take all that they can get, in spaces beside the workload's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use futures_util::future::try_join_all;
use serde_json::json;

use super::Finding;
use crate::bench::{Plan, Run, Stage};
use crate::client::{Client, Method, Request};

const SPACES: usize = 16;
const PROGRAMS: usize = 4;
const POST_INTERVAL: Duration = Duration::from_millis(100);

/// Each has the stream `go`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Runaway {
    /// An endless loop
    Loop,
    /// Allocates without end
    Memory,
    /// Recurses without end
    Recursion,
    /// A derived value with an endless loop, whose input every event changes
    Derived,
    /// Writes a megabyte after another
    Output,
    /// An `onChange` that writes its own document
    Trigger,
    /// A delayed send that sets itself again
    Timer,
    /// Sends itself two events for each one
    FanOut,
}

impl Runaway {
    pub fn source(self) -> String {
        let fields = match self {
            Self::Loop => "on: { go() { for (;;) {} } }",
            Self::Memory => "on: { go() { for (const all = []; ; ) all.push(new Array(10_000).fill(1)); } }",
            Self::Recursion => "on: { go() { const down = (n) => down(n + 1) + 1; return down(0); } }",
            Self::Derived => {
                "on: { go(ctx) { ctx.set(ctx.program, ctx.event.seq); } },
                 derive: { spin(ctx) { while (ctx.get(ctx.program) ?? 0) for (;;) {} return 0; } }"
            }
            Self::Output => "on: { go(ctx) { for (let n = 0; ; n++) ctx.set(`d${n}`, 'x'.repeat(1_000_000)); } }",
            Self::Trigger => {
                "on: { go(ctx) { ctx.set(`echo/${ctx.program}`, ctx.event.seq); } },
                 onChange: { 'echo/'(ctx, { id }) { if (id.endsWith(ctx.program)) ctx.set(id, ctx.event.seq); } }"
            }
            Self::Timer => "on: { go(ctx) { ctx.send(`${ctx.program}/go`, null, { delayMs: 1 }); } }",
            Self::FanOut => "on: { go(ctx) { for (const n of [1, 2]) ctx.send(`${ctx.program}/go`, n); } }",
        };
        format!("import {{ program }} from 'tidewell';\nexport default program({{ {fields} }});")
    }

    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }
}

/// The workload alone, and then beside each kind in turn.
pub async fn beside_runaways(run: &Arc<Run>, plan: Plan, kinds: &[Runaway]) -> Result<Vec<Stage>> {
    let mut stages = vec![run.stage(plan.clone()).await?];
    let alone = stages[0].commit.quantile(0.99);
    let mut spaces: Vec<String> = Vec::new();
    for &kind in kinds {
        try_join_all(spaces.iter().map(|space| run.settle_space(space))).await?;
        spaces = (0..SPACES).map(|_| format!("runaway-{:08x}", rand::random::<u32>())).collect();
        let body = json!({ "source": kind.source() });
        for (space, program) in programs(&spaces) {
            run.client.deploy(space, &program, &body).await?;
        }
        let name = format!("{}, beside {SPACES} runaway spaces: {}", plan.name, kind.name());
        let mut stage = tokio::select! {
            stage = run.stage(Plan { name, ..plan.clone() }) => stage?,
            error = provoke(&run.client, &spaces) => return Err(error),
        };
        for (space, program) in programs(&spaces) {
            let remove = Request::in_space(Method::DELETE, space, format_args!("programs/{program}"));
            run.client.send_retrying(&remove).await?;
        }
        stage.findings = vec![
            Finding::new("p99 alone", alone, " ms"),
            Finding::new("p99 beside them", stage.commit.quantile(0.99), " ms"),
        ];
        stages.push(stage);
    }
    Ok(stages)
}

fn programs(spaces: &[String]) -> impl Iterator<Item = (&String, String)> {
    spaces.iter().flat_map(|space| (0..PROGRAMS).map(move |program| (space, format!("p{program}"))))
}

/// Keeps posting to every program, whether or not it is refused.
async fn provoke(client: &Client, spaces: &[String]) -> anyhow::Error {
    loop {
        let post = async |(space, program): (&String, String)| {
            client.send(client.next_node(), &Request::event(space, &program, "go")).await
        };
        if let Err(error) = try_join_all(programs(spaces).map(post)).await {
            return error.into();
        }
        tokio::time::sleep(POST_INTERVAL).await;
    }
}
