//! A stand-in for the next release, to test rolling upgrades with. It has only `node`, and is never shipped.
//!
//! It supports one more version, which has another message for beats and another row for documents. Only `control`,
//! `store` and `node` are compiled again for it, and `tidewell` has none of that code.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: next_node::Allocator = next_node::Allocator;

#[derive(Parser)]
enum Command {
    Node(next_node::Options),
}

fn main() -> anyhow::Result<()> {
    let Command::Node(options) = Command::parse();
    let log = tracing_subscriber::fmt().with_env_filter("warn,tidewell=info,next=info");
    log.with_writer(std::io::stderr).with_ansi(false).init();
    next_node::run(options).map_err(|error| anyhow::anyhow!("{error:#}"))
}
