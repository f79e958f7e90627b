//! Last words for a command that a signal ends halfway.

use std::sync::Mutex;

use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::{Handle, Signals};
use signal_hook::low_level::emulate_default_handler;

/// Runs `work`, which notes its place before each step. A signal prints the `advice` for the last one, and ends
/// the process before another step can begin.
pub fn with_advice<Place: Send, T>(
    advice: impl Fn(&Place) -> String + Sync,
    work: impl FnOnce(&dyn Fn(Place)) -> Result<T>,
) -> Result<T> {
    let (mut signals, place) = (Signals::new([SIGINT, SIGTERM])?, Mutex::new(None));
    let lock = || place.lock().expect("no holder panics");
    std::thread::scope(|threads| {
        let _listening = Listening(signals.handle());
        threads.spawn(|| {
            let Some(signal) = signals.forever().next() else { return };
            let place = lock();
            place.iter().for_each(|place| eprintln!("error: interrupted: {}", advice(place)));
            drop(emulate_default_handler(signal));
        });
        work(&|next| *lock() = Some(next))
    })
}

struct Listening(Handle);

impl Drop for Listening {
    fn drop(&mut self) {
        self.0.close();
    }
}
