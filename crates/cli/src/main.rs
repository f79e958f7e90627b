//! The `tidewell` command.

/// These replace the standard macros, which panic once standard error has no reader.
macro_rules! eprint {
    ($($text:tt)+) => { drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($text)+))) };
}
macro_rules! eprintln {
    ($($text:tt)+) => { eprint!("{}\n", format_args!($($text)+)) };
}

mod client;
mod commands;
mod dev;
mod input;
mod interruption;
mod local;
mod output;
mod project;
mod signing;
mod test_engine;

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use crate::commands::{
    backups, deploy, docs, failures, logs, members, post, programs, queue, secrets, spaces, status, token,
    transfer, watch,
};
use crate::project::Project;

#[global_allocator]
static ALLOCATOR: tidewell_node::Allocator = tidewell_node::Allocator;

/// Runs reactive TypeScript programs beside a replicated JSON document store.
#[derive(Parser)]
#[command(
    version,
    after_help = "Start with `tidewell init NAME`, which makes a project for `tidewell dev` to run."
)]
enum Command {
    /// Make a small project: a program, and a live page for it
    Init(project::init::Init),
    /// Run a project on a local cluster, deploy it on each save, and serve its page
    Dev(dev::Dev),
    /// Install a project's programs, or one from a TypeScript or JavaScript file
    Deploy(deploy::Deploy),
    /// Move all of a space's programs that share some code to a new source, in one commit
    Upgrade(deploy::Upgrade),
    /// List the releases of a prefix, with their spaces and failures
    Releases(commands::releases::Releases),
    /// Put an earlier release in force, or give programs the source and config that they had before
    Rollback(commands::rollback::Rollback),
    /// List or remove a space's programs
    Programs(programs::Programs),
    /// Post an event to a stream, and print its handler's result
    Post(post::Post),
    /// Send a program's hook a test delivery, signed as its provider would
    Hook(commands::hook::Options),
    /// Print a document or a derived value
    Get(docs::Get),
    /// Write a document
    Put(docs::Put),
    /// Delete a document
    Delete(docs::Delete),
    /// List the documents under a prefix
    List(docs::List),
    /// Print documents and derived values whenever they change
    Watch(watch::Watch),
    /// Print what a space's programs have logged
    Logs(logs::Logs),
    /// Show all that an event has led to, and where the time went
    Trace(commands::trace::Trace),
    /// List, retry or dismiss failed events and undeliverable effects
    Failures(failures::Failures),
    /// Show what a space has yet to do, or list and cancel its timers and HTTP requests
    Queue(queue::Queue),
    /// Set or delete a secret for a space's HTTP requests
    Secrets(secrets::Secrets),
    /// List the cluster's spaces, or delete one
    Spaces(spaces::Spaces),
    /// Show the runs, failures and CPU time of programs or spaces
    Usage(commands::usage::Usage),
    /// Write documents from JSON Lines of { id, value }
    Import(transfer::Import),
    /// Print a space's documents as JSON Lines of { id, value }
    Export(transfer::Export),
    /// List, add or remove the feeds that carry all changes of many spaces to other systems
    Feeds(commands::change_feeds::ChangeFeeds),
    /// Print a feed's changes as JSON Lines
    Changes(commands::changes::Changes),
    /// Save one state of the whole cluster, while it is in use
    Backup(backups::Backup),
    /// Put a backup into an empty cluster, or one of its spaces into any
    Restore(backups::Restore),
    /// Show the cluster's nodes, or one space
    Status(status::Status),
    /// Sign a token
    Token(token::Token),
    /// List, add or remove the identity providers whose tokens the cluster takes
    Issuers(commands::issuers::Issuers),
    /// Run a cluster on this machine, or change a cluster's members
    #[command(subcommand)]
    Cluster(Cluster),
    /// Run one node of a real cluster
    Node(Box<tidewell_node::Options>),
    /// The throwaway cluster that the npm package's `tidewell/test` starts
    #[command(hide = true)]
    TestEngine(test_engine::Options),
}

#[derive(Subcommand)]
enum Cluster {
    /// Start the nodes as separate processes on loopback, and stay until Ctrl-C
    Up(local::Up),
    /// Start one more node of a running local cluster, in the background
    Add(local::Add),
    /// Found a real cluster, once, after its seeds have started with empty folders
    Init(members::Init),
    /// Move a node's work to the others, and retire it for good
    Remove(members::Remove),
    /// Show what the cluster has done, and why: new leaders, moves, splits, repairs, restarts and stalls
    History(commands::history::History),
    /// End a rolling upgrade. Afterwards no node can go back to the earlier release
    Finalize(commands::finalize::Finalize),
    /// After a loss of power, go on without a store that does not return
    Resume(commands::resume::Resume),
    /// Bring back groups that have lost most of their copies. This may lose acknowledged writes
    Recover(members::Recover),
    /// Let a fenced store back in, with only the shards that have no other copy
    Salvage(members::Salvage),
    /// Let shards that have no copy left begin again empty. This loses all their spaces
    GiveUp(commands::give_up::GiveUp),
}

fn main() {
    let code = match parse().and_then(run) {
        Ok(()) => 0,
        Err(error) if error.is::<output::ReaderLeft>() => 0,
        Err(error) => {
            eprintln!("error: {}", output::printable(&format!("{error:#}")));
            1
        }
    };
    std::io::Write::flush(&mut std::io::stdout()).ok();
    // SAFETY: It takes no pointer. An ordinary exit would destroy RocksDB's static objects under a store's threads.
    unsafe { libc::_exit(code) }
}

/// Within a project, its space is the default wherever `TIDEWELL_SPACE` would be.
fn parse() -> Result<Command> {
    let project = Project::find();
    let mut syntax = Command::command();
    if let Ok(Some(project)) = &project {
        let space: &str = project.space.to_string().leak();
        let with_default = |option: Arg| match option.get_env().is_some_and(|name| name == "TIDEWELL_SPACE") {
            true => option.default_value(space).required(false),
            false => option,
        };
        syntax = syntax.mut_subcommands(|command| command.mut_args(with_default));
        if let Some(folder) =
            project.folder_above.as_ref().filter(|_| !Path::new(local::DEFAULT_DIR).exists())
        {
            syntax = with_default_dir(syntax, Box::leak(folder.join(local::DEFAULT_DIR).into_boxed_path()));
        }
    }
    match syntax
        .try_get_matches()
        .and_then(with_one_scope)
        .and_then(with_one_cluster)
        .and_then(|matches| Command::from_arg_matches(&matches))
    {
        Ok(command) => Ok(command),
        Err(error) => {
            // A broken project file is the likelier reason for a missing space.
            if error.kind() == ErrorKind::MissingRequiredArgument {
                project?;
            }
            error.exit()
        }
    }
}

/// In a subfolder, the local cluster is the project's.
fn with_default_dir(command: clap::Command, dir: &'static Path) -> clap::Command {
    let with_default = |option: Arg| match option.get_default_values() == [local::DEFAULT_DIR] {
        true => option.default_value(dir.as_os_str()),
        false => option,
    };
    command.mut_args(with_default).mut_subcommands(|inner| with_default_dir(inner, dir))
}

/// A prefix of spaces replaces a default space, but must not widen one that was typed.
fn with_one_scope(matches: ArgMatches) -> Result<ArgMatches, clap::Error> {
    if let Some(("deploy" | "failures" | "rollback" | "secrets" | "usage", options)) = matches.subcommand()
        && ["space", "prefix"].iter().all(|id| options.value_source(id) == Some(ValueSource::CommandLine))
    {
        let message = "--prefix picks spaces, so give it or --space, and not both\n";
        return Err(clap::Error::raw(ErrorKind::ArgumentConflict, message));
    }
    Ok(matches)
}

/// A `TIDEWELL_URL` that is left in a shell must not send a command to another cluster than the one that was typed.
fn with_one_cluster(matches: ArgMatches) -> Result<ArgMatches, clap::Error> {
    let options =
        std::iter::successors(Some(&matches), |it| Some(it.subcommand()?.1)).last().unwrap_or(&matches);
    let comes_from =
        |id, source| options.ids().any(|it| it == id) && options.value_source(id) == Some(source);
    if comes_from("url", ValueSource::EnvVariable)
        && comes_from("dir", ValueSource::CommandLine)
        && let Ok(connection) = commands::connection::Connection::from_arg_matches(options)
        && !connection.is_url_of_dir()
    {
        let message = "TIDEWELL_URL does not name the cluster in --dir: unset it and TIDEWELL_TOKEN, or leave out --dir\n";
        return Err(clap::Error::raw(ErrorKind::ArgumentConflict, message));
    }
    Ok(matches)
}

fn run(command: Command) -> Result<()> {
    if matches!(
        command,
        Command::List(_)
            | Command::Export(_)
            | Command::Watch(_)
            | Command::Logs(_)
            | Command::Changes(_)
            | Command::Dev(_)
    ) {
        output::end_when_reader_leaves();
    }
    match command {
        Command::Init(command) => command.run(),
        Command::Dev(command) => command.run(),
        Command::Deploy(command) => command.run(),
        Command::Upgrade(command) => command.run(),
        Command::Releases(command) => command.run(),
        Command::Rollback(command) => command.run(),
        Command::Programs(command) => command.run(),
        Command::Post(command) => command.run(),
        Command::Hook(command) => command.run(),
        Command::Get(command) => command.run(),
        Command::Put(command) => command.run(),
        Command::Delete(command) => command.run(),
        Command::List(command) => command.run(),
        Command::Watch(command) => command.run(),
        Command::Logs(command) => command.run(),
        Command::Trace(command) => command.run(),
        Command::Failures(command) => command.run(),
        Command::Queue(command) => command.run(),
        Command::Secrets(command) => command.run(),
        Command::Spaces(command) => command.run(),
        Command::Usage(command) => command.run(),
        Command::Import(command) => command.run(),
        Command::Export(command) => command.run(),
        Command::Feeds(command) => command.run(),
        Command::Changes(command) => command.run(),
        Command::Backup(command) => command.run(),
        Command::Restore(command) => command.run(),
        Command::Status(command) => command.run(),
        Command::Token(command) => command.run(),
        Command::Issuers(command) => command.run(),
        Command::Cluster(Cluster::Up(command)) => command.run(),
        Command::Cluster(Cluster::Add(command)) => command.run(),
        Command::Cluster(Cluster::Remove(command)) => command.run(),
        Command::Cluster(Cluster::Init(command)) => command.run(),
        Command::Cluster(Cluster::History(command)) => command.run(),
        Command::Cluster(Cluster::Finalize(command)) => command.run(),
        Command::Cluster(Cluster::Resume(command)) => command.run(),
        Command::Cluster(Cluster::Recover(command)) => command.run(),
        Command::Cluster(Cluster::Salvage(command)) => command.run(),
        Command::Cluster(Cluster::GiveUp(command)) => command.run(),
        Command::Node(options) => {
            start_log();
            tidewell_node::run(*options)
        }
        Command::TestEngine(options) => {
            start_log();
            options.run()
        }
    }
}

fn start_log() {
    // In each start and scrub, raft-engine calls the unused end of a file "corruption". Damage that
    // matters fails the opening, or shows against the marker or the state, and the store reports that itself.
    let default = "warn,tidewell=info,raft_engine::file_pipe_log::pipe_builder=off";
    let filter = EnvFilter::try_from_env("TIDEWELL_LOG").unwrap_or_else(|_| EnvFilter::new(default));
    let colour = io::stderr().is_terminal();
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_ansi(colour);
    // It would report a failed write to the same stream, with a panic.
    log.log_internal_errors(false).init();
}
