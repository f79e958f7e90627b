//! Programs as their authors meet them.

mod cold_runs;
mod compiled;
mod compiling;
mod context;
mod differential;
mod frames;
mod globals;
mod isolation;
mod language;
mod limits;
mod packages;
mod spelling;
mod support;
mod values;
mod views;
mod worker;
