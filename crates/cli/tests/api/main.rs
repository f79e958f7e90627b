//! The public interface, as users meet it: HTTP and the command line, against real processes.

mod backlog;
mod bad_input;
mod cluster_up;
mod commands;
mod derived;
mod documents;
mod effects;
mod events;
mod guards;
mod handlers;
mod hops;
mod https;
mod neighbours;
mod operations;
mod outsiders;
mod programs;
mod queue;
mod requests;
mod retries;
mod rights;
mod socket;
mod support;
mod timers;
mod triggers;
mod watches;
