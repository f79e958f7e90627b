//! The flags that set a program's `can` and `limits`.

use anyhow::Result;
use tidewell_model::bounds::{CpuMs, Limits};

use crate::project::Bounds;

#[derive(clap::Args)]
#[group(id = "bounds")]
pub struct BoundsFlags {
    /// Confine it to these rights, separated by commas: read:PREFIX, write:PREFIX, send:PROGRAM/STREAM,
    /// secret:NAME, request:HOST, schedule, hooks; '' for none [default: what it has now]
    #[arg(long, value_name = "RIGHTS")]
    can: Option<String>,
    /// Let it do everything in its space again
    #[arg(long, conflicts_with = "can")]
    unconfined: bool,
    /// The CPU time of each of its runs, from 1 to 1000 [default: what it has now]
    #[arg(long, value_name = "MS")]
    cpu_ms: Option<f64>,
}

/// The items of a flag's list.
pub fn items(list: &str) -> Vec<String> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty()).map(String::from).collect()
}

impl BoundsFlags {
    pub fn bounds(&self) -> Result<Bounds> {
        let can =
            if self.unconfined { Some(None) } else { self.can.as_deref().map(|list| Some(items(list))) };
        let cpu_ms = self.cpu_ms.map(CpuMs::new).transpose()?;
        Bounds::new(can, cpu_ms.map(|_| Limits { cpu_ms }))
    }
}
