//! What a program is held to, whatever its code says: its rights, its CPU time, and whether it is paused.

mod can;
mod host;

use serde::{Deserialize, Serialize};

pub use self::can::{Access, Can, Lack};
pub use self::host::HostAndPort;
use crate::limits::RUN_CPU_MS;
use crate::{ApiError, ErrorCode};

/// The default holds a program to nothing but the limits of every run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// With it the program is confined.
    pub can: Option<Can>,
    pub cpu_ms: Option<CpuMs>,
    pub is_paused: bool,
}

impl Bounds {
    pub const NONE: &Self = &Self { can: None, cpu_ms: None, is_paused: false };

    /// What both allow.
    pub fn within(&self, other: &Self) -> Self {
        Self {
            can: self.can.iter().chain(&other.can).cloned().reduce(|own, other| own.within(&other)),
            cpu_ms: self.cpu_ms.into_iter().chain(other.cpu_ms).min_by_key(|it| it.get()),
            is_paused: self.is_paused || other.is_paused,
        }
    }

    /// With the other's for each that it lacks.
    pub fn or(self, other: &Self) -> Self {
        Self { can: self.can.or_else(|| other.can.clone()), cpu_ms: self.cpu_ms.or(other.cpu_ms), ..self }
    }

    /// Each of its own that allows no more than the other's, and else the other's.
    pub fn if_within(&self, other: &Self) -> Self {
        let both = self.within(other);
        Self {
            can: if both.can == self.can { both.can } else { other.can.clone() },
            cpu_ms: both.cpu_ms,
            is_paused: self.is_paused,
        }
    }

    /// About what it takes in memory, beyond its own size.
    pub fn bytes(&self) -> usize {
        self.can.as_ref().map_or(0, Can::bytes)
    }
}

/// The CPU time that one run may take. The default is also the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuMs(u16);

impl CpuMs {
    pub fn new(ms: f64) -> Result<Self, ApiError> {
        if ms.fract() != 0.0 || !(1.0..=RUN_CPU_MS as f64).contains(&ms) {
            let message = format!("`cpuMs` must be a whole number from 1 to {RUN_CPU_MS}, not {ms}");
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        Ok(Self(ms as u16))
    }

    pub fn get(self) -> u64 {
        self.0.into()
    }
}

impl Default for CpuMs {
    fn default() -> Self {
        Self(RUN_CPU_MS as u16)
    }
}

/// A program's `limits`, as users write them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "limits such as { \"cpuMs\": 50 }")]
pub struct Limits {
    #[serde(default, deserialize_with = "checked", skip_serializing_if = "Option::is_none")]
    pub cpu_ms: Option<CpuMs>,
}

fn checked<'de, D: serde::Deserializer<'de>>(written: D) -> Result<Option<CpuMs>, D::Error> {
    Option::deserialize(written)?.map(CpuMs::new).transpose().map_err(serde::de::Error::custom)
}

/// What a deploy does to a program's bounds, and who asks. What is `None` stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundsChange {
    pub can: Option<Option<Can>>,
    pub cpu_ms: Option<Option<CpuMs>>,
    pub is_paused: Option<bool>,
    pub by: Deployer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deployer {
    Admin,
    /// Has the right `deploy`, and grants no host.
    #[default]
    Owner,
    /// Has `deploy:PREFIX`, and only replaces the source and config of a confined program.
    Customer,
}

impl BoundsChange {
    pub fn to(Bounds { can, cpu_ms, is_paused }: Bounds, by: Deployer) -> Self {
        Self { can: Some(can), cpu_ms: Some(cpu_ms), is_paused: Some(is_paused), by }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self { by: self.by, ..Self::default() }
    }

    /// `old` is what the program can do so far.
    pub fn check_hosts(&self, old: Option<&Can>) -> Result<(), ApiError> {
        let new = self.can.iter().flatten().next().filter(|_| self.by != Deployer::Admin);
        let Some(host) = new.and_then(|can| can.host_beyond(old)) else { return Ok(()) };
        Err(ApiError::new(ErrorCode::Forbidden, format!("only the admin token grants `request:{host}`")))
    }
}
