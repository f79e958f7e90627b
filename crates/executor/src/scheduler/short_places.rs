//! The jobs that have passed their `trials` with a load that may prove quick.

use tidewell_model::Millis;

use crate::cache::JobId;
use crate::rare::has_a_blank;

/// Each with when it ends.
#[derive(Default)]
pub struct ShortPlaces(pub(super) Vec<(JobId, Millis)>);

has_a_blank!(ShortPlaces);
