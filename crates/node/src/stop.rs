//! Ends the whole node when any of its threads fails. A node that went on without one would look
//! alive and do nothing.

use tokio::sync::mpsc;

pub(crate) fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !tidewell_replica::disk::is_panic_caught() {
            report(panic);
            std::process::abort();
        }
    }));
}

pub(crate) struct Stop {
    failures: mpsc::UnboundedSender<anyhow::Error>,
}

impl Stop {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<anyhow::Error>) {
        let (failures, failed) = mpsc::unbounded_channel();
        (Self { failures }, failed)
    }

    /// Starts a thread that runs until it fails.
    pub fn spawn<E: Into<anyhow::Error>>(
        &self,
        name: &str,
        body: impl FnOnce() -> Result<(), E> + Send + 'static,
    ) -> std::io::Result<()> {
        let failures = self.failures.clone();
        let run = move || body().map_err(|error| failures.send(error.into())).ok();
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }
}
