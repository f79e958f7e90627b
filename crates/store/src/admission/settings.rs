//! All that admission can be tuned by.

use tidewell_model::Millis;

pub struct Settings {
    /// A delay of this length begins a spell, while a crowd waits. A few slow events cost nothing by waiting.
    pub long_delay: Millis,
    pub long_delay_of_few: Millis,
    pub crowd: u64,
    /// How long the delay must stay long, without the backlog shrinking by a fifth, before anything is refused for it.
    pub standing: Millis,
    /// A space with fewer events waits for its neighbours, and not behind itself.
    pub least_backlog: u64,
    /// Where this many spaces lag, it is the lane that is behind.
    pub many_laggards: u64,
    /// How long a limit lasts once it is not needed.
    pub release: Millis,
    /// Delays are averaged, and limits adjusted, this often.
    pub interval: Millis,
    /// A limited lane's pace is compared over this time, and no longer wait is put down to distance.
    pub trial_period: Millis,
    pub longest_excuse: Millis,

    /// An overloaded lane holds the wait for its queue to this, and also the wait after it.
    pub target: Millis,
    /// It has room for at least this much. So have its limited spaces together, if they finish that in `pace_span`.
    pub least_room: f32,
    /// A limited space has room for what it finishes in this time.
    pub space_target: Millis,
    /// And for this many of its waves, so that a slow network never starves it, unless an overloaded lane has many such.
    pub waves_of_room: f32,
    pub pace_span: Millis,

    /// How long a call may wait in the queue of a lane that is not overloaded.
    pub burst_wait: Millis,
    /// Weights count rows and kilobytes.
    pub queue_weight: usize,
    pub turn_weight: usize,
    pub round_weight: usize,
    /// Lighter waves and deliveries pass the queue.
    pub bulk_weight: usize,
}

pub const SETTINGS: Settings = Settings {
    long_delay: 200,
    long_delay_of_few: 2_000,
    crowd: 256,
    standing: 3_000,
    least_backlog: 4,
    many_laggards: 8,
    release: 1_000,
    interval: 50,
    trial_period: 300,
    longest_excuse: 500,
    target: 50,
    least_room: 64.0,
    space_target: 100,
    waves_of_room: 3.0,
    pace_span: 1_000,
    burst_wait: 2_000,
    queue_weight: 32_768,
    turn_weight: 3,
    round_weight: 256,
    bulk_weight: 128,
};

impl Settings {
    pub fn long_delay(&self, waiting: u64) -> Millis {
        if waiting >= self.crowd { self.long_delay } else { self.long_delay_of_few }
    }
}
