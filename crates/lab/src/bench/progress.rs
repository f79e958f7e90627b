//! Progress on standard error: a bar on a terminal, otherwise a line every few seconds.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Progress {
    pub fn new(title: impl Into<String>, total: u64) -> Self {
        let style = ProgressStyle::with_template("{msg:32} {wide_bar} {human_pos}/{human_len}, {eta} left");
        let bar = ProgressBar::new(total)
            .with_style(style.expect("the template is valid"))
            .with_message(title.into())
            .with_finish(ProgressFinish::AndClear);
        Self { bar, last_line: Mutex::new(Instant::now()) }
    }

    pub fn advance(&self, steps: u64) {
        self.bar.inc(steps);
        let mut last_line = self.last_line.lock();
        if self.bar.is_hidden() && last_line.elapsed() >= LINE_INTERVAL {
            *last_line = Instant::now();
            let total = self.bar.length().unwrap_or(0);
            eprintln!("{}: {}/{total}", self.bar.message(), self.bar.position().min(total));
        }
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
        eprintln!("{}: done in {:.1} s", self.bar.message(), self.bar.elapsed().as_secs_f64());
    }
}
