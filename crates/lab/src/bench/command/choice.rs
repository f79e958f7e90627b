//! The workloads that the command line offers.

#[derive(Clone, Copy, Debug, clap::Subcommand)]
pub enum Choice {
    /// The whole service: counters, inboxes and approval flows in 9,000 spaces
    Tidewell,
    /// Small handlers in 9,000 spaces, 30% of which send an effect
    Counter {
        /// Draws programs by Zipf 0.99 instead of uniformly
        #[arg(long)]
        zipf: bool,
    },
    /// 100 programs and a client write one document
    Hot {
        /// The document's size, such as 50000
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
        doc_bytes: u32,
        /// Handlers read every field instead of two
        #[arg(long)]
        read_all: bool,
    },
    /// An application in 2,000 spaces: large documents, indexes, triggers, timers and replies
    Projects,
    /// A handler that validates, sums and renders with common packages, in 200 spaces
    Packages,
    /// Small edits of large documents, and nothing else
    Edits {
        /// Each document's size
        #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=900_000))]
        doc_bytes: u32,
    },
    /// A burst into a space with nothing cached, while others run `tidewell` at --rate
    Cold {
        /// One event instead of the burst
        #[arg(long)]
        single: bool,
        /// How many of `tidewell`'s spaces the others are, in percent
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(1..=100))]
        others: u8,
    },
}

impl Choice {
    pub fn name(self) -> String {
        match self {
            Self::Tidewell => "tidewell".into(),
            Self::Counter { zipf } => format!("counter ({})", if zipf { "Zipf" } else { "uniform" }),
            Self::Hot { doc_bytes, read_all } => {
                format!("hot ({doc_bytes} B, {})", if read_all { "read whole" } else { "a few fields" })
            }
            Self::Packages => "packages".into(),
            Self::Projects => "projects".into(),
            Self::Edits { doc_bytes } => format!("edits ({doc_bytes} B)"),
            Self::Cold { single, .. } => format!("cold ({})", if single { "one event" } else { "burst" }),
        }
    }

    pub fn target_rate(self) -> f64 {
        match self {
            Self::Tidewell => 25_000.0,
            Self::Counter { .. } => 35_000.0,
            Self::Hot { doc_bytes: ..5_000, .. } => 10_000.0,
            Self::Hot { read_all: false, .. } => 2_000.0,
            Self::Hot { read_all: true, .. } => 800.0,
            Self::Projects | Self::Packages => 3_000.0,
            Self::Edits { .. } => 1_000.0,
            Self::Cold { .. } => 5_000.0,
        }
    }
}
