//! What must hold between a request's state and the queues.

use super::{Outbound, State};

impl Outbound {
    /// Panics unless each request is in the one queue that its state names, and no queue has any other.
    pub fn check_invariants(&self) {
        let (mut expected, mut count, mut passed) = (Vec::new(), 0, 0);
        let mut queued = Vec::from_iter(self.limits.waiting().map(|(space, key)| (space, key, "limit")));
        queued.extend(self.lines.waiting().map(|(space, key)| (space, key, "line")));
        queued.extend(self.retries.iter().map(|(_, space, key)| (space, *key, "retry")));
        for (space, requests) in &self.spaces {
            queued.extend(requests.dozing.values().flatten().map(|key| (space, *key, "dozing")));
            queued.extend(requests.flying.iter().map(|key| (space, *key, "flying")));
            for (key, (_, state)) in &requests.all {
                let queues: &[_] = match state {
                    State::Dozing(_) => &["dozing"],
                    State::Limited => &["limit"],
                    State::Lined(_) | State::Passed(_) => &["line"],
                    State::Resting(_) => &["retry"],
                    State::Flying(flight) if flight.unstored.is_some() => &["flying", "retry"],
                    State::Flying(_) => &["flying"],
                };
                expected.extend(queues.iter().map(|queue| (space, *key, *queue)));
            }
            let in_windows = requests.all.values().filter(|(_, state)| state.is_in_window()).count();
            assert_eq!(requests.windows.total_size(), in_windows, "the windows of {space}");
            count += requests.all.len();
            passed += requests.all.values().filter(|(_, state)| matches!(state, State::Passed(_))).count();
        }
        queued.sort_unstable();
        assert_eq!((queued, self.count, self.passed), (expected, count - passed, passed));
    }
}
