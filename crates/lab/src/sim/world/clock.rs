//! Simulated time. The runtime's clock is paused, and jumps to the next timer whenever every task waits.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tidewell_model::Millis;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, Sleep, sleep};

thread_local! {
    static START: Cell<Option<Instant>> = const { Cell::new(None) };
    /// A copy of the runtime's clock, which is much cheaper to read.
    static ELAPSED: Cell<Millis> = const { Cell::new(0) };
}

/// A runtime for one run on this thread.
pub fn start() -> io::Result<Runtime> {
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .on_thread_unpark(|| ELAPSED.set(read_runtime()))
        .build()?;
    START.set(Some(runtime.block_on(async { Instant::now() })));
    ELAPSED.set(0);
    Ok(runtime)
}

fn read_runtime() -> Millis {
    instant(0).elapsed().as_millis() as Millis
}

pub fn elapsed() -> Millis {
    ELAPSED.get()
}

pub fn instant(elapsed: Millis) -> Instant {
    START.get().expect("this thread has a run") + Duration::from_millis(elapsed)
}

/// A timeout for a loop. Moving one timer costs far less than making one for each round.
pub struct Alarm {
    sleep: Pin<Box<Sleep>>,
    set_for: Millis,
}

impl Alarm {
    pub fn new() -> Self {
        Self { sleep: Box::pin(sleep(Duration::ZERO)), set_for: elapsed() }
    }

    /// Waits until that time, or until `poll` is ready.
    pub async fn wait<T>(&mut self, until: Millis, mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) {
        poll_fn(|context| {
            if poll(context).is_ready() || elapsed() >= until {
                return Poll::Ready(());
            }
            if std::mem::replace(&mut self.set_for, until) != until {
                self.sleep.as_mut().reset(instant(until));
            }
            self.sleep.as_mut().poll(context)
        })
        .await;
        debug_assert_eq!(elapsed(), read_runtime());
    }
}
