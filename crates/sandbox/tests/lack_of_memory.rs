//! A test binary of its own, because it lowers a limit of the whole process.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "programs/support.rs"]
mod support;

use std::panic::{self, AssertUnwindSafe, catch_unwind};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{Space, program};

fn writable_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// The event is then run by another node. An outcome would have been committed.
#[test]
fn a_system_that_refuses_memory_stops_the_node_and_fails_no_event() {
    let code = program("return new ArrayBuffer(60 << 20).byteLength");
    let usual = getrlimit(Resource::Data);
    // Too little for the machine, for its fiber's stack, and for the run's growth.
    for room in [2 << 20, 7 << 20, 30 << 20] {
        let mut space = Space::new();
        // Printing a backtrace takes memory too.
        panic::set_hook(Box::new(|_| ()));
        setrlimit(Resource::Data, Rlimit { current: Some(writable_bytes() + room), ..usual }).unwrap();
        let ended = catch_unwind(AssertUnwindSafe(|| space.handle(&code).outcome));
        setrlimit(Resource::Data, usual).unwrap();
        drop(panic::take_hook());
        assert!(ended.is_err(), "with {room} bytes: {ended:?}");
    }
    assert!(Space::new().handle(&code).outcome.is_ok());
}
