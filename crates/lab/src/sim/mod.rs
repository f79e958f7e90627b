//! A whole cluster on one thread, with a simulated network, disks and clocks. One seed gives one run.
//!
//! The gateway, cores, Raft and sandbox are the production code. The clients and the checker are those
//! of `chaos`, talking HTTP over streams in memory. Only a node's threads and sockets are replaced.
//!
//! A `trial` starts each `machine` in a `world`, and plays `faults` on them. A `batch` runs many.

mod accounts;
mod batch;
mod bulky;
mod calm;
mod churn;
mod confined;
mod crowded;
mod faults;
mod fleet;
mod full;
mod given_up;
mod hooks;
mod last_word;
mod lost_majority;
mod machine;
mod mender;
mod missed_splits;
mod nearly_full;
mod put_back;
mod ready;
mod releases;
mod relief;
mod requests;
mod schedules;
mod served;
mod starved;
mod stays_away;
mod straddled;
mod summary;
mod surge;
mod tenants;
mod timers;
mod timing;
mod trial;
mod troubled_recovery;
mod twins;
mod usage;
mod withdrawals;
mod world;

use std::io::{IsTerminal, stdout};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tracing_subscriber::EnvFilter;

pub use self::accounts::run_accounts;
pub use self::batch::Batch;
pub use self::bulky::run_bulky;
pub use self::calm::{run_calm, run_hasty_restarts};
pub use self::churn::run_churn;
pub use self::confined::run_confined;
pub use self::crowded::run_crowded;
pub use self::faults::lost_source::run_lost_source;
pub use self::fleet::{FleetShape, run_fleet};
pub use self::full::run_full_spaces;
pub use self::given_up::{run_giving_up, run_giving_up_beside_emptied_stores};
pub use self::hooks::run_hooks;
pub use self::last_word::{
    run_disk_loss_at_a_retirement, run_power_loss_at_a_retirement, run_restore_of_a_retired_store,
};
pub use self::lost_majority::{
    run_copies_behind_the_map, run_lost_majority, run_lost_splits, run_newest_state_lost,
    run_prompt_recovery, run_repairs_after_a_recovery,
};
pub use self::mender::run_mender;
pub use self::missed_splits::{run_return_after_missed_splits, run_return_of_a_named_store};
pub use self::nearly_full::run_new_leaders_on_a_nearly_full_disk;
pub use self::put_back::run_put_back;
pub use self::ready::run_readiness;
pub use self::releases::run_releases;
pub use self::relief::{
    run_choked_link, run_import_beside_a_full_engine, run_install_between_compactions,
    run_overload_everywhere,
};
pub use self::requests::run_requests;
pub use self::schedules::{WrongClocks, run_schedules, run_schedules_with};
pub use self::served::{Trouble, run_served};
pub use self::starved::{run_pause_of_a_starved_store, run_removal_beside_starved_stores};
pub use self::stays_away::{run_missed_roll_call, run_store_stays_away};
pub use self::straddled::{run_restore_of_strangers, run_restore_without_a_roll_call, run_straddled_restore};
pub use self::summary::Summary;
pub use self::surge::{run_late_lanes, run_surge};
pub use self::tenants::run_tenants;
pub use self::timers::run_timers;
pub use self::timing::{
    run_missed_suspend, run_restart_among_few, run_suspend_in_a_dispute, run_suspend_that_all_copies_missed,
    run_two_wrong_clocks,
};
pub use self::trial::{
    Passed, run_cold_seed, run_restoring_seed, run_seed, run_seed_with_consumers,
    run_seed_with_one_wrong_clock, run_seed_with_wrong_clocks, run_splitting_seed, run_strained_seed,
};
pub use self::troubled_recovery::run_troubled_recovery;
pub use self::twins::run_twins;
pub use self::usage::{run_usage, run_usage_through_stops};
pub use self::withdrawals::run_withdrawals;

#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("scenario").conflicts_with_all(["machines", "sum"])))]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u32,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// A seed that uses this much CPU time, or none for this long, is reported as hung, and the others go on
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Runs one seed on a fleet of this many machines, where work takes time
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..), conflicts_with_all = ["seeds", "sum"])]
    machines: Option<u16>,
    #[command(flatten)]
    fleet: FleetShape,
    /// Gives every seed the tightest limits, the slowest links and disks, the most load, and outages
    #[arg(long, group = "scenario")]
    strained: bool,
    /// Has every seed restore all stores from snapshots, again and again, with moves and splits between them
    #[arg(long, group = "scenario")]
    restoring: bool,
    /// Has every seed split its busy shards again and again, with faults at each step
    #[arg(long, group = "scenario")]
    splitting: bool,
    /// Adds a change feed and its consumers, through splits and restores too
    #[arg(long, group = "scenario")]
    feeds: bool,
    /// Checks only that no write, token or change feed crosses from one tenant of a name to another
    #[arg(long, group = "scenario")]
    tenants: bool,
    /// Checks only that an identity provider's withdrawn tokens fail, also at gateways with old settings
    #[arg(long, group = "scenario")]
    withdrawals: bool,
    /// Sends bursts into emptied caches, and cold handlers to other threads
    #[arg(long, group = "scenario")]
    cold: bool,
    /// Has clocks jump and miss suspends in every seed
    #[arg(long, group = "scenario")]
    wrong_clocks: bool,
    /// The same for one store's clock alone
    #[arg(long, group = "scenario")]
    one_wrong_clock: bool,
    /// Has the programs of one space crowd each other, with backlogs, long runs and triggers
    #[arg(long, group = "scenario")]
    crowded: bool,
    /// Disturbs a fleet under load once, and demands a cause for each order and calm within a minute
    #[arg(long, group = "scenario")]
    calm: bool,
    /// Floods the lanes with posts, until they refuse most
    #[arg(long, group = "scenario")]
    surge: bool,
    /// Sends volleys of posts to lanes that are always late, which must keep finishing events
    #[arg(long, group = "scenario")]
    late_lanes: bool,
    /// Checks only that usage is never too high, with programs that each run once
    #[arg(long, group = "scenario")]
    usage: bool,
    /// Checks only that each tick of a schedule runs once, through deploys and pauses
    #[arg(long, group = "scenario")]
    schedules: bool,
    /// Checks only that each delivery of a webhook runs once, however often it is sent
    #[arg(long, group = "scenario")]
    hooks: bool,
    /// Checks only that spaces go from one whole release to another, as an operator releases and rolls back
    #[arg(long, group = "scenario")]
    releases: bool,
    /// Restores single spaces beside releases, confinement and a change feed
    #[arg(long, group = "scenario")]
    put_back: bool,
    /// Checks only requests' retries, limits, cancels and streamed answers
    #[arg(long, group = "scenario")]
    requests: bool,
    /// Checks only that reused names of programs answer as fresh ones do, and cold spaces as warm ones
    #[arg(long, group = "scenario")]
    twins: bool,
    /// Checks only that full spaces stop growing, and take writes again once they are emptied
    #[arg(long, group = "scenario")]
    full: bool,
    /// Checks only that confined programs with full accounts lose no send or reply, and stop nobody else
    #[arg(long, group = "scenario")]
    accounts: bool,
    /// Checks only that a confined program stays within its rights while those change
    #[arg(long, group = "scenario")]
    confined: bool,
    /// Checks only that long timers and their cancels keep to the true time under one wrong clock
    #[arg(long, group = "scenario")]
    timers: bool,
    /// Checks only that the loss of a store stops nothing once all are ready
    #[arg(long, group = "scenario")]
    ready: bool,
    /// Checks only that letters, replies and errors of any size arrive
    #[arg(long, group = "scenario")]
    bulky: bool,
    /// Checks only that events keep running while nodes come under new names, and at each other's addresses
    #[arg(long, group = "scenario")]
    churn: bool,
    /// Starts no more seeds once one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Shows what happens: `info` for faults and elections, `debug` for marks, `trace` for every message
    #[arg(long, value_name = "FILTER", default_value = "off")]
    log: String,
    /// Prints the summary as JSON
    #[arg(long, conflicts_with = "log")]
    json: bool,
    /// Runs nothing, and adds up summaries that `--json` printed
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["seed", "seeds"])]
    sum: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let summary = if args.sum.is_empty() { simulate(args)? } else { add_up(&args.sum)? };
    if args.json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        println!("{summary}");
    }
    ensure!(summary.failed.is_empty(), "these seeds failed: {:?}", Vec::from_iter(summary.failed.keys()));
    Ok(())
}

fn simulate(args: &Args) -> Result<Summary> {
    tracing_subscriber::fmt()
        .with_ansi(stdout().is_terminal())
        .without_time()
        .with_env_filter(EnvFilter::try_new(&args.log)?)
        .init();
    if let Some(machines) = args.machines {
        let mut summary = Summary::of_this_program();
        summary.add(args.seed, run_fleet(args.seed, machines.into(), args.fleet));
        return Ok(summary);
    }
    let end = args.seed.checked_add(args.seeds.into()).context("the last seed is too large")?;
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let run_seed = match (args.strained, args.restoring) {
        (true, _) => run_strained_seed,
        (_, true) => run_restoring_seed,
        _ if args.splitting => run_splitting_seed,
        _ if args.feeds => run_seed_with_consumers,
        _ if args.tenants => run_tenants,
        _ if args.withdrawals => run_withdrawals,
        _ if args.cold => run_cold_seed,
        _ if args.wrong_clocks => run_seed_with_wrong_clocks,
        _ if args.one_wrong_clock => run_seed_with_one_wrong_clock,
        _ if args.crowded => run_crowded,
        _ if args.calm => run_calm,
        _ if args.surge => run_surge,
        _ if args.late_lanes => run_late_lanes,
        _ if args.usage => run_usage,
        _ if args.schedules => run_schedules,
        _ if args.hooks => run_hooks,
        _ if args.releases => run_releases,
        _ if args.put_back => run_put_back,
        _ if args.requests => run_requests,
        _ if args.twins => run_twins,
        _ if args.churn => run_churn,
        _ if args.bulky => run_bulky,
        _ if args.accounts => run_accounts,
        _ if args.confined => run_confined,
        _ if args.full => run_full_spaces,
        _ if args.timers => run_timers,
        _ if args.ready => run_readiness,
        _ => run_seed,
    };
    Ok(Batch { threads, timeout: args.timeout, fail_fast: args.fail_fast }
        .run((args.seed..end).collect(), run_seed))
}

fn add_up(files: &[PathBuf]) -> Result<Summary> {
    let mut sum = Summary::default();
    for file in files {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        sum.merge(read().with_context(|| format!("reading {}", file.display()))?);
    }
    Ok(sum)
}
